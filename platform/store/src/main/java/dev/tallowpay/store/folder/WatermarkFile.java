package dev.tallowpay.store.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.log.Disk;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's identity, the group's number, the {@link Contents}, and a CRC-32C. It is overwritten in place, and synced
 * in the background, so a write costs microseconds and outlasts the process at once. For one thread at a time.
 */
public final class WatermarkFile implements PositionFile {
    private static final int BYTES = 5 * Long.BYTES + 6 * Integer.BYTES;

    /** Format 3 had only the latest write's index and term. */
    private static final int FORMAT_3_BYTES = 3 * Long.BYTES + Integer.BYTES;

    private static final Duration BETWEEN_SYNCS = Duration.ofSeconds(5);
    private static final System.Logger LOG = System.getLogger(WatermarkFile.class.getName());
    private static final ScheduledExecutorService SYNCS = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("watermark").daemon().factory());

    private final AtomicBoolean syncDue = new AtomicBoolean();
    private final Path path;
    private final long cluster;
    private final int group;
    private @Nullable FileChannel channel;

    public WatermarkFile(Path path, long cluster, int group) {
        this.path = path;
        this.cluster = cluster;
        this.group = group;
    }

    /** The origin if nothing has been written for this group. A node's name can pass to another. */
    @Override
    public Contents read() throws IOException {
        if (Files.notExists(path)) {
            return new Contents(EntryId.ORIGIN);
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
        int body = bytes.limit() - Integer.BYTES;
        if ((bytes.limit() != BYTES && bytes.limit() != FORMAT_3_BYTES)
                || bytes.getInt(body) != checksum(bytes.slice(0, body))
                || bytes.getLong() != cluster) {
            throw new IOException(path + " is damaged, or another cluster's");
        }
        if (bytes.limit() == FORMAT_3_BYTES) {
            return new Contents(new EntryId(bytes.getLong(), bytes.getLong(), 0, 0));
        }
        return bytes.getInt() != group
                ? new Contents(EntryId.ORIGIN)
                : new Contents(get(bytes), Optional.of(get(bytes)).filter(write -> write.index() > 0));
    }

    @Override
    public void write(Contents contents) throws IOException {
        boolean first = channel == null;
        if (channel == null) {
            Folders.create(path.resolveSibling(".").normalize());
            channel = FileChannel.open(path, CREATE, WRITE);
        }
        for (ByteBuffer bytes = encode(contents); bytes.hasRemaining(); ) {
            channel.write(bytes, bytes.position());
        }
        if (!syncDue.getAndSet(true)) {
            var _ = SYNCS.schedule(
                    () -> syncByName(first), first ? 0 : BETWEEN_SYNCS.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private void syncByName(boolean withFolder) {
        syncDue.set(false);
        try {
            Folders.sync(path);
            if (withFolder) {
                Folders.sync(path.resolveSibling("."));
            }
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "Cannot sync the watermark, and will try again: {0}", e.toString());
        }
    }

    private ByteBuffer encode(Contents contents) {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(cluster).putInt(group);
        put(bytes, contents.latest());
        put(bytes, contents.missing().orElse(EntryId.ORIGIN));
        return bytes.putInt(checksum(bytes.slice(0, bytes.position()))).flip();
    }

    private static EntryId get(ByteBuffer bytes) {
        return new EntryId(bytes.getLong(), bytes.getLong(), bytes.getInt(), bytes.getInt());
    }

    private static void put(ByteBuffer bytes, EntryId entry) {
        bytes.putLong(entry.index())
                .putLong(entry.term())
                .putInt(entry.opening())
                .putInt(entry.checksum());
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    @Override
    public void sync(Disk disk) throws IOException {
        if (channel != null) {
            disk.sync(path, channel, BYTES);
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
