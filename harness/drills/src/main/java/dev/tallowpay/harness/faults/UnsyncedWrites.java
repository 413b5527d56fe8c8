package dev.tallowpay.harness.faults;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Turns the files of a killed node into what its disk would hold after a power loss, from the undo
 * records of the shim. Creating, renaming, truncating and deleting a file count as durable at once.
 */
final class UnsyncedWrites {
    private static final int HEADER_BYTES = 8 * Long.BYTES;
    private static final long SYNCED = 2;

    /** Inode numbers are reused as soon as a file is deleted, so the birth time is part of the key. */
    private record FileKey(long inode, long bornNanos) {}

    private record Write(long atNanos, long offset, long length, long oldSize, byte[] replaced) {}

    private final Map<FileKey, Deque<Write>> unsynced = new HashMap<>();

    private UnsyncedWrites() {}

    /**
     * Undoes every write that no finished sync covers. Of each file's first such write, which is
     * the last to have reached the disk, a random part stays.
     *
     * @return the number of bytes lost
     */
    static long drop(Path undoFolder, Path dataDir, RandomGenerator random) throws IOException {
        UnsyncedWrites writes = new UnsyncedWrites();
        for (Path records : files(undoFolder)) {
            writes.read(records);
            Files.delete(records);
        }
        long lostBytes = 0;
        for (Path file : files(dataDir)) {
            Deque<Write> pending = writes.unsynced.get(keyOf(file));
            if (pending != null && !pending.isEmpty()) {
                lostBytes += undo(file, pending, random);
            }
        }
        return lostBytes;
    }

    private void read(Path records) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(records))) {
            byte[] header = new byte[HEADER_BYTES];
            while (in.readNBytes(header, 0, HEADER_BYTES) == HEADER_BYTES) {
                ByteBuffer fields = ByteBuffer.wrap(header).order(ByteOrder.nativeOrder());
                long kind = fields.getLong();
                Deque<Write> pending = unsynced.computeIfAbsent(
                        new FileKey(fields.getLong(), fields.getLong()), _ -> new ArrayDeque<>());
                long atNanos = fields.getLong();
                long offset = fields.getLong();
                long length = fields.getLong();
                long oldSize = fields.getLong();
                int savedBytes = Math.toIntExact(fields.getLong());
                byte[] replaced = in.readNBytes(savedBytes);
                if (kind == SYNCED) {
                    pending.removeIf(write -> write.atNanos() <= atNanos);
                } else if (replaced.length == savedBytes) {
                    // A record that the kill cut short belongs to a write that never started.
                    pending.add(new Write(atNanos, offset, length, oldSize, replaced));
                }
            }
        }
    }

    private static long undo(Path file, Deque<Write> writes, RandomGenerator random) throws IOException {
        long lostBytes = 0;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            while (!writes.isEmpty()) {
                Write write = writes.removeLast();
                long kept = writes.isEmpty() && write.length() > 0 ? random.nextLong(write.length()) : 0;
                long size = Math.min(channel.size(), Math.max(write.oldSize(), kept > 0 ? write.offset() + kept : 0));
                ByteBuffer replaced = ByteBuffer.wrap(write.replaced());
                replaced.position((int) Math.min(kept, replaced.limit()));
                while (replaced.hasRemaining()) {
                    channel.write(replaced, write.offset() + replaced.position());
                }
                channel.truncate(size);
                lostBytes += write.length() - kept;
            }
        }
        return lostBytes;
    }

    private static FileKey keyOf(Path file) throws IOException {
        FileTime born = (FileTime) Files.getAttribute(file, "creationTime");
        return new FileKey((Long) Files.getAttribute(file, "unix:ino"), born.to(TimeUnit.NANOSECONDS));
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
