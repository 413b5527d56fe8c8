package dev.tallowpay.raft.snapshot;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.log.Blocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The SHA-256 of blocks of files. It remembers them while a file is unchanged, so that a round costs what has changed
 * since the last, and not a reading of the whole state.
 */
final class BlockDigests {
    private static final int READ_BYTES = 256 << 10;

    private record Block(long offset, int bytes) {}

    private record Known(FileVersion version, Map<Block, ByteString> digests) {}

    private final Map<String, Known> known = new ConcurrentHashMap<>();

    ByteString of(Path file, long offset, int bytes) throws IOException {
        Optional<FileVersion> version = FileVersion.of(file);
        Block block = new Block(offset, bytes);
        if (version.isEmpty()) {
            return read(file, block);
        }
        String name = file.getFileName().toString();
        Known ofFile = known.get(name);
        if (ofFile == null || !ofFile.version().equals(version.get())) {
            ofFile = new Known(version.get(), new HashMap<>());
            known.put(name, ofFile);
        }
        ByteString digest = ofFile.digests().get(block);
        if (digest == null) {
            digest = read(file, block);
            ofFile.digests().put(block, digest);
        }
        return digest;
    }

    /** The one method that a second thread may call. */
    void forget(String name) {
        known.remove(name);
    }

    void keepOnly(Set<String> names) {
        known.keySet().retainAll(names);
    }

    private static ByteString read(Path file, Block block) throws IOException {
        MessageDigest sha256 = sha256();
        try (FileChannel channel = FileChannel.open(file)) {
            for (int done = 0; done < block.bytes(); done += READ_BYTES) {
                ByteBuffer bytes = ByteBuffer.allocate(Math.min(READ_BYTES, block.bytes() - done));
                int _ = Blocks.readOrZero(channel::read, block.offset() + done, bytes);
                sha256.update(bytes);
            }
        }
        return ByteString.copyFrom(sha256.digest());
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
