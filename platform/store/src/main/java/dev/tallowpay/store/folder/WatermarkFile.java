package dev.tallowpay.store.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.log.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's identity, an entry's index and term, and a CRC-32C. It is overwritten in place and seldom
 * synced, so a write costs microseconds and outlasts the process at once. For one thread at a time.
 */
public final class WatermarkFile implements Closeable {
    private static final int BODY_BYTES = 3 * Long.BYTES;

    private final Path path;
    private final long cluster;
    private @Nullable FileChannel channel;

    public WatermarkFile(Path path, long cluster) {
        this.path = path;
        this.cluster = cluster;
    }

    /** The origin if nothing has been written. */
    public Position read() throws IOException {
        if (Files.notExists(path)) {
            return Position.ORIGIN;
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
        if (bytes.limit() >= BODY_BYTES + Integer.BYTES) {
            Position entry = new Position(bytes.getLong(Long.BYTES), bytes.getLong(2 * Long.BYTES));
            if (bytes.limit(BODY_BYTES + Integer.BYTES).equals(encode(entry))) {
                return entry;
            }
        }
        throw new IOException(path + " is damaged, or another cluster's");
    }

    public void write(Position entry) throws IOException {
        if (channel == null) {
            Folders.create(path.resolveSibling(".").normalize());
            channel = FileChannel.open(path, CREATE, WRITE);
        }
        for (ByteBuffer bytes = encode(entry); bytes.hasRemaining(); ) {
            channel.write(bytes, bytes.position());
        }
    }

    private ByteBuffer encode(Position entry) {
        ByteBuffer bytes = ByteBuffer.allocate(BODY_BYTES + Integer.BYTES)
                .putLong(cluster)
                .putLong(entry.index())
                .putLong(entry.term());
        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), 0, BODY_BYTES);
        return bytes.putInt((int) crc.getValue()).flip();
    }

    public void sync(Disk disk) throws IOException {
        if (channel != null) {
            disk.sync(path, channel, BODY_BYTES + Integer.BYTES);
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            try (FileChannel open = channel) {
                open.force(true);
            }
        }
    }
}
