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
 * <p>The file is an array of longs: the first bucket's number, room for a few late starts, and then one
 * entry for each bucket and series that has a count (28 bits of bucket, 8 of series, 28 of count). The first
 * zero ends it.
 */
final class WorkFile {
    static final String SUFFIX = ".work";

    private static final int SAMPLES_OF_EACH_KIND = 8;
    private static final int SAMPLE_LONGS = 5;
    private static final int FIRST_ENTRY = 1 + 2 * SAMPLES_OF_EACH_KIND * SAMPLE_LONGS;
    private static final int INITIAL_LONGS = 1 << 15;
    private static final int COUNT_MASK = (1 << 28) - 1;

    private final Path path;
    private final long firstBucket;
    private final int[] entryOf = new int[Series.COUNT];
    private final int[] samples = new int[2];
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
        if (end == longs.capacity()) {
            longs = map(2 * end);
        }
        entryOf[series] = end;
        longs.put(end++, bucket << 36 | (long) series << 28 | amount);
    }

    /** Keeps the first few of each kind, so that excused starts cannot crowd out the others. */
    void sample(Work work, long at, long serial, long lateNanos, long sinceCheckNanos, boolean inPause) {
        int kind = inPause ? 1 : 0;
        if (samples[kind] < SAMPLES_OF_EACH_KIND) {
            int index = 1 + (kind * SAMPLES_OF_EACH_KIND + samples[kind]++) * SAMPLE_LONGS;
            longs.put(index, new long[] {work.ordinal(), serial, lateNanos, sinceCheckNanos, at});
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
        for (int sample = 0; sample < 2 * SAMPLES_OF_EACH_KIND; sample++) {
            long[] fields = new long[SAMPLE_LONGS];
            longs.get(1 + sample * SAMPLE_LONGS, fields);
            if (fields[4] != 0) {
                Work work = Work.values()[(int) fields[0]];
                boolean inPause = sample >= SAMPLES_OF_EACH_KIND;
                lateStarts.accept(
                        new LateStart(nodeOf(file), work, fields[4], fields[1], fields[2], fields[3], inPause));
            }
        }
        for (int index = FIRST_ENTRY; index < longs.capacity() && longs.get(index) != 0; index++) {
            long entry = longs.get(index);
            long bucketStart = (longs.get(0) + (entry >>> 36)) * WorkLog.BUCKET_NANOS;
            counts.add((int) (entry >>> 28) & 0xff, bucketStart, (int) entry & COUNT_MASK);
        }
    }
}
