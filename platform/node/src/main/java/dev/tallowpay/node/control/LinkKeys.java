package dev.tallowpay.node.control;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.RotatingKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The link keys of one process: those of its view, and the one that it was given to join with. */
public record LinkKeys(ByteString given) {
    public static LinkKeys read(Path file) throws IOException {
        byte[] key = Files.readAllBytes(file);
        if (key.length < RotatingKey.MIN_BYTES) {
            throw new IOException(
                    "%s has %s bytes, and a key needs %s".formatted(file, key.length, RotatingKey.MIN_BYTES));
        }
        return new LinkKeys(ByteString.copyFrom(key));
    }

    public static List<byte[]> held(ClusterState view, Path file) throws IOException {
        return read(file).held(view);
    }

    /** The view's alone. */
    static List<byte[]> accepted(ClusterState view) {
        return Keys.accepted(view.getLinkKeys()).stream()
                .map(key -> key.getSecret().toByteArray())
                .toList();
    }

    public List<byte[]> held(ClusterState view) {
        return Keys.held(view, given).stream().map(ByteString::toByteArray).toList();
    }
}
