package dev.tallowpay.store.state;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes since the last flush, in place of RocksDB's memtable. A skip list pays for order on every
 * insert, in cache misses. Here a put is an append, and order is made only when a scan or the flush asks
 * for it, within one {@link StorageKeys#bucket}, which is small enough to stay in the processor's cache.
 *
 * <p>Its pages are outside the heap and are reused, so the garbage collector has nothing to do. Reading changes nothing, so once
 * writing has stopped two threads may read.
 */
final class WriteBuffer {
    /** A put or a deletion. It is good until the buffer is cleared. */
    record Write(ByteBuffer page, int offset) {
        byte[] key() {
            return copy(offset + HEADER, page.getInt(offset));
        }

        /** Null for a deletion. */
        byte @Nullable [] value() {
            int length = page.getInt(offset + Integer.BYTES);
            return length == DELETED ? null : copy(offset + HEADER + page.getInt(offset), length);
        }

        private byte[] copy(int from, int length) {
            byte[] bytes = new byte[length];
            page.get(from, bytes);
            return bytes;
        }
    }

    private static final int DELETED = -1;
    private static final int HEADER = 2 * Integer.BYTES;
    private static final int PAGE_BYTES = 128 * 1024;
    private static final long[] NO_WRITES = {};

    private final Arena memory;

    /**
     * Writes end to end, each as key length, value length, key and value. One that is longer than a page has an
     * array to itself.
     */
    private final List<ByteBuffer> pages = new ArrayList<>();

    private final List<ByteBuffer> sparePages = new ArrayList<>();
    private int sizeBytes;

    /** Each bucket's writes, oldest first, as half of the key's hash and the address. */
    private final long[][] buckets = new long[StorageKeys.BUCKETS][];

    private final int[] bucketSizes = new int[StorageKeys.BUCKETS];

    /** It takes memory as it fills. */
    WriteBuffer(Arena memory) {
        this.memory = memory;
        Arrays.fill(buckets, NO_WRITES);
    }

    static NavigableMap<byte[], Write> newSortedMap() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    int sizeBytes() {
        return sizeBytes;
    }

    /** A null value deletes. */
    void put(byte[] key, byte @Nullable [] value) {
        int address = append(key, value);
        int bucket = StorageKeys.bucket(key);
        if (bucketSizes[bucket] == buckets[bucket].length) {
            buckets[bucket] = Arrays.copyOf(buckets[bucket], Math.max(16, 2 * bucketSizes[bucket]));
        }
        buckets[bucket][bucketSizes[bucket]++] = StorageKeys.hash(key) << Integer.SIZE | address;
    }

    /** Caches and filters leave few keys to look for, so an index would cost the puts more than it saved here. */
    @Nullable
    Write get(byte[] key) {
        int bucket = StorageKeys.bucket(key);
        int hash = (int) StorageKeys.hash(key);
        long[] writes = buckets[bucket];
        for (int i = bucketSizes[bucket] - 1; i >= 0; i--) {
            if ((int) (writes[i] >>> Integer.SIZE) == hash
                    && Arrays.equals(writeAt(writes[i]).key(), key)) {
                return writeAt(writes[i]);
            }
        }
        return null;
    }

    /** Adds the latest write of each key in a range, keeping the {@code most} lowest. The range must lie in {@code from}'s bucket. */
    void collect(byte[] from, byte[] until, int most, NavigableMap<byte[], Write> into) {
        int bucket = StorageKeys.bucket(from);
        for (int i = 0; i < bucketSizes[bucket]; i++) {
            Write write = writeAt(buckets[bucket][i]);
            byte[] key = write.key();
            boolean lowEnough = into.size() < most
                    ? Arrays.compareUnsigned(key, until) < 0
                    : Arrays.compareUnsigned(key, into.lastKey()) <= 0;
            if (lowEnough && Arrays.compareUnsigned(key, from) >= 0) {
                into.put(key, write);
                if (into.size() > most) {
                    into.pollLastEntry();
                }
            }
        }
    }

    /** The latest write of each key in a bucket. */
    NavigableMap<byte[], Write> sorted(int bucket) {
        NavigableMap<byte[], Write> sorted = newSortedMap();
        for (int i = 0; i < bucketSizes[bucket]; i++) {
            Write write = writeAt(buckets[bucket][i]);
            sorted.put(write.key(), write);
        }
        return sorted;
    }

    void clear() {
        pages.stream().filter(ByteBuffer::isDirect).forEach(sparePages::add);
        pages.clear();
        sizeBytes = 0;
        Arrays.fill(bucketSizes, 0);
        // Bursts come to one bucket after another, so arrays that were kept would add up to far more than one
        // filling's.
        Arrays.fill(buckets, NO_WRITES);
    }

    private int append(byte[] key, byte @Nullable [] value) {
        int bytes = HEADER + key.length + (value == null ? 0 : value.length);
        if (pages.isEmpty() || pages.getLast().remaining() < bytes) {
            pages.add(bytes > PAGE_BYTES ? ByteBuffer.allocate(bytes) : emptyPage());
        }
        ByteBuffer page = pages.getLast();
        int address = (pages.size() - 1) * PAGE_BYTES + page.position();
        page.putInt(key.length).putInt(value == null ? DELETED : value.length).put(key);
        if (value != null) {
            page.put(value);
        }
        sizeBytes += bytes;
        return address;
    }

    private ByteBuffer emptyPage() {
        return sparePages.isEmpty()
                ? memory.allocate(PAGE_BYTES).asByteBuffer()
                : sparePages.removeLast().clear();
    }

    private Write writeAt(long entry) {
        int address = (int) entry;
        return new Write(pages.get(address / PAGE_BYTES), address % PAGE_BYTES);
    }
}
