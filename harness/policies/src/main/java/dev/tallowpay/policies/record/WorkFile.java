package dev.tallowpay.policies.record;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.rpc.WorkObserver.Work;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * What one run of one node did, in a memory-mapped file: every count is in the page cache as soon as it is
 * made, so {@code kill -9} loses none and counting needs no system call. One thread writes.
 *
 * <p>The file is an array of longs: the first bucket's number, and then one entry for each bucket and series that
 * has a count (28 bits of bucket, 8 of series, 28 of count). Late starts lie among them, each after a mark. The
 * first zero ends it.
 */
final class WorkFile {
    static final String SUFFIX = ".work";

    private static final int PAUSED_STARTS_KEPT = 8;

    /** The checker can excuse only a start that it sees. Any beyond these count as breaches. */
    private static final int LATE_STARTS_KEPT = 200_000;

    private static final long LATE_START_MARK = -1;
    private static final int LATE_START_LONGS = 6;
    private static final int FIRST_ENTRY = 1;
    private static final int INITIAL_LONGS = 1 << 15;
    private static final int COUNT_MASK = (1 << 28) - 1;

    private final Path path;
    private final long firstBucket;
    private final int[] entryOf = new int[Series.COUNT];
    private int pausedStarts;
    private int lateStarts;
    private LongBuffer longs;
    private int end = FIRST_ENTRY;
    private long bucket = -1;

    WorkFile(Path dir, String node, long now) throws IOException {
        path = Files.createDirectories(dir).resolve(node + "." + now + SUFFIX);
        FileChannel.open(path, CREATE_NEW, WRITE).close();
        firstBucket = now / WorkLog.BUCKET_NANOS;
        longs = map(INITIAL_LONGS).put(0, firstBucket);
    }

    void add(int series, long now, int amount) {
        long current = now / WorkLog.BUCKET_NANOS - firstBucket;
        if (current != bucket) {
            bucket = current;
            Arrays.fill(entryOf, 0);
        }
        int entry = entryOf[series];
        if (entry != 0) {
            longs.put(entry, longs.get(entry) + amount);
            return;
        }
        makeRoom(1);
        entryOf[series] = end;
        longs.put(end++, bucket << 36 | (long) series << 28 | amount);
    }

    void sample(Work work, long at, long serial, long lateNanos, long sinceCheckNanos, boolean inPause) {
        if (inPause ? pausedStarts++ < PAUSED_STARTS_KEPT : lateStarts++ < LATE_STARTS_KEPT) {
            makeRoom(1 + LATE_START_LONGS);
            // The mark goes in last, so that a kill leaves no half of an entry.
            longs.put(end + 1, new long[] {work.ordinal(), at, serial, lateNanos, sinceCheckNanos, inPause ? 1 : 0});
            longs.put(end, LATE_START_MARK);
            end += 1 + LATE_START_LONGS;
        }
    }

    private void makeRoom(int moreLongs) {
        if (end + moreLongs > longs.capacity()) {
            longs = map(2 * longs.capacity());
        }
    }

    private LongBuffer map(int capacity) {
        try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
            return asLongs(channel, MapMode.READ_WRITE, (long) capacity * Long.BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static LongBuffer asLongs(FileChannel channel, MapMode mode, long bytes) throws IOException {
        return channel.map(mode, 0, bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }

    interface Counts {
        void add(int series, long bucketStart, int count);
    }

    static String nodeOf(Path file) {
        String name = file.getFileName().toString();
        return name.substring(0, name.indexOf('.'));
    }

    static void read(Path file, Counts counts, Consumer<LateStart> lateStarts) throws IOException {
        LongBuffer longs;
        try (FileChannel channel = FileChannel.open(file, READ)) {
            longs = asLongs(channel, MapMode.READ_ONLY, channel.size());
        }
        if (longs.capacity() < FIRST_ENTRY) {
            return; // The node was killed as it made the file.
        }
        String node = nodeOf(file);
        for (int index = FIRST_ENTRY; index < longs.capacity() && longs.get(index) != 0; index++) {
            long entry = longs.get(index);
            if (entry == LATE_START_MARK) {
                long[] fields = new long[LATE_START_LONGS];
                longs.get(index + 1, fields);
                index += LATE_START_LONGS;
                Work work = Work.values()[(int) fields[0]];
                lateStarts.accept(
                        new LateStart(node, work, fields[1], fields[2], fields[3], fields[4], fields[5] != 0));
                continue;
            }
            long bucketStart = (longs.get(0) + (entry >>> 36)) * WorkLog.BUCKET_NANOS;
            counts.add((int) (entry >>> 28) & 0xff, bucketStart, (int) entry & COUNT_MASK);
        }
    }
}
