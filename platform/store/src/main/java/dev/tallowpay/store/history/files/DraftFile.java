package dev.tallowpay.store.history.files;

import com.google.protobuf.ByteString;
import dev.tallowpay.files.Sha256;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.UUID;

/** A file that gets its name only once it is whole and synced. Closing it before that deletes it. */
public final class DraftFile implements AutoCloseable {
    public static final String SUFFIX = ".unfinished";

    /** Dirty pages that piled up would delay the log's own syncs. */
    private static final int SYNC_EVERY_BYTES = 2 << 20;

    private static final int BUFFER_BYTES = 256 << 10;

    private final Path path;
    private final FileChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final MessageDigest digest = Sha256.digest();
    private long size;

    public DraftFile(Path folder) throws IOException {
        path = folder.resolve(UUID.randomUUID() + SUFFIX);
        channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    public static String nameOf(ByteString sha256, String suffix) {
        return HexFormat.of().formatHex(sha256.toByteArray()) + suffix;
    }

    public long size() {
        return size;
    }

    public void write(byte[] bytes) throws IOException {
        write(bytes, 0, bytes.length);
    }

    public void write(byte[] bytes, int from, int length) throws IOException {
        for (int at = 0; at < length; ) {
            int count = Math.min(buffer.remaining(), length - at);
            buffer.put(bytes, from + at, count);
            at += count;
            size += count;
            if (!buffer.hasRemaining()) {
                drain(size % SYNC_EVERY_BYTES == 0);
            }
        }
    }

    /** Names the file by its SHA-256, which it returns. The name is durable once the folder is synced. */
    public ByteString finish(String suffix) throws IOException {
        drain(true);
        ByteString sha256 = ByteString.copyFrom(digest.digest());
        Files.move(path, path.resolveSibling(nameOf(sha256, suffix)), StandardCopyOption.ATOMIC_MOVE);
        return sha256;
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            Files.deleteIfExists(path);
        }
    }

    private void drain(boolean sync) throws IOException {
        digest.update(buffer.array(), 0, buffer.position());
        for (buffer.flip(); buffer.hasRemaining(); ) {
            channel.write(buffer);
        }
        buffer.clear();
        if (sync) {
            channel.force(false);
        }
    }
}
