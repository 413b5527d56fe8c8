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
    private static final int[] NO_ADDRESSES = {};

    private final Arena memory;

    /**
     * Writes end to end, each as key length, value length, key and value. One that is longer than a page has an
     * array to itself. Addresses count pages from 1, so none is 0.
     */
    private final List<ByteBuffer> pages = new ArrayList<>();

    private final List<ByteBuffer> sparePages = new ArrayList<>();
    private int sizeBytes;

    /** Open addressing. An entry is half of a key's hash and the address of its latest write, or 0. */
    private long[] index = new long[1024];

    private int keys;

    /** The addresses of each bucket's writes, oldest first. */
    private final int[][] buckets = new int[StorageKeys.BUCKETS][];

    private final int[] bucketSizes = new int[StorageKeys.BUCKETS];

    /** It takes memory as it fills. */
    WriteBuffer(Arena memory) {
        this.memory = memory;
        Arrays.fill(buckets, NO_ADDRESSES);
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
        buckets[bucket][bucketSizes[bucket]++] = address;

        int hash = (int) StorageKeys.hash(key);
        int entry = entryFor(key, hash);
        keys += index[entry] == 0 ? 1 : 0;
        index[entry] = ((long) hash << Integer.SIZE) | address;
        if (keys > index.length / 2) {
            growIndex();
        }
    }

    @Nullable
    Write get(byte[] key) {
        int address = (int) index[entryFor(key, (int) StorageKeys.hash(key))];
        return address == 0 ? null : writeAt(address);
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
        keys = 0;
        Arrays.fill(index, 0);
        Arrays.fill(bucketSizes, 0);
    }

    private int append(byte[] key, byte @Nullable [] value) {
        int bytes = HEADER + key.length + (value == null ? 0 : value.length);
        if (pages.isEmpty() || pages.getLast().remaining() < bytes) {
            pages.add(bytes > PAGE_BYTES ? ByteBuffer.allocate(bytes) : emptyPage());
        }
        ByteBuffer page = pages.getLast();
        int address = pages.size() * PAGE_BYTES + page.position();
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

    /** The key's entry in the index, or the empty one where it belongs. */
    private int entryFor(byte[] key, int hash) {
        int entry = hash & (index.length - 1);
        while (index[entry] != 0
                && (hashIn(index[entry]) != hash
                        || !Arrays.equals(writeAt((int) index[entry]).key(), key))) {
            entry = (entry + 1) & (index.length - 1);
        }
        return entry;
    }

    private void growIndex() {
        long[] old = index;
        index = new long[2 * old.length];
        for (long moved : old) {
            if (moved != 0) {
                int entry = hashIn(moved) & (index.length - 1);
                while (index[entry] != 0) {
                    entry = (entry + 1) & (index.length - 1);
                }
                index[entry] = moved;
            }
        }
    }

    private Write writeAt(int address) {
        return new Write(pages.get(address / PAGE_BYTES - 1), address % PAGE_BYTES);
    }

    private static int hashIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
