package dev.tallowpay.cluster.change;

import com.google.protobuf.ByteString;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.KeyRing;
import java.nio.file.Files;
import java.nio.file.Path;

/** Replaces a key in the whole cluster while it runs. Each step may be interrupted and repeated. */
public record Rotation(Cluster cluster, Key key) {
    public enum Key {
        TOKEN,
        LINK
    }

    /**
     * Brings the key in the {@code .next} file into use. It makes one if there is none, so that a repeat has the same.
     *
     * @return false if this only finished a rotation that had begun before
     */
    public boolean rotate() {
        Folder folder = cluster.folder();
        Path next = Path.of((key == Key.TOKEN ? folder.tokenKey() : folder.linkSecret()) + ".next");
        try (Watch watch = new Watch(cluster, _ -> {})) {
            KeyRing ring = Keys.ring(watch.requireLeader().getState(), kind());
            ByteString secret = folder.locked(() -> {
                if (!Files.exists(next) || isOfEndedRotation(next, ring)) {
                    if (Keys.accepted(ring).size() > 1) {
                        throw new InputException(
                                "the last rotation's old key is still accepted; end that one with --retire first");
                    }
                    if (key == Key.TOKEN) {
                        // With another wrapping key than the gateways', the new key would lock every caller out.
                        var _ = Secrets.tokenKey(folder, ring);
                    }
                    folder.write(next, Secrets.random());
                }
                Privacy.enforce(folder);
                return asInRing(next);
            });
            int known = Keys.versionOf(ring, secret);
            if (known != 0 && known < Keys.newest(ring)) {
                throw new InputException(next + " holds a key that has been used before; delete it");
            }
            watch.run(admin -> admin.rotate(kind(), secret));
            folder.view().keep(cluster.view());
            folder.delete(next);
            return known == 0;
        }
    }

    /** An interrupted command leaves such a file, and so does a key that was put on several hosts. */
    private boolean isOfEndedRotation(Path next, KeyRing ring) {
        return Keys.accepted(ring).size() == 1 && Keys.versionOf(ring, asInRing(next)) == Keys.newest(ring);
    }

    private ByteString asInRing(Path file) {
        ByteString plain = Secrets.read(cluster.folder(), file);
        return key == Key.TOKEN ? Secrets.wrap(cluster.folder(), plain) : plain;
    }

    /** Returns when the old key is refused: a token key by every store group, whatever gateways have heard. */
    public void retire() {
        try (Watch watch = new Watch(cluster, _ -> {})) {
            watch.requireLeader();
            watch.run(admin -> admin.retire(kind()));
        }
    }

    private KeyKind kind() {
        return KeyKind.valueOf(key.name());
    }
}
