package dev.tallowpay.store.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes since the last flush, in place of RocksDB's memtable. A skip list pays for order on every
 * insert, in cache misses. Here a put is an append, and order is made only when a scan or the flush asks
 * for it, within one {@link StorageKeys#bucket}, which is small enough to stay in the processor's cache.
 *
 * <p>Its arrays are reused, so the garbage collector has nothing to do. Reading changes nothing, so once
 * writing has stopped two threads may read.
 */
final class WriteBuffer {
    /** A put or a deletion. It is good until the buffer is cleared. */
    record Write(byte[] log, int start, int length) {
        /** Null for a deletion. */
        byte @Nullable [] value() {
            return length == DELETED ? null : Arrays.copyOfRange(log, start, start + length);
        }
    }

    private static final int DELETED = -1;
    private static final int HEADER = 2 * Integer.BYTES;
    private static final int[] NO_OFFSETS = {};
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    /** Writes end to end, each as key length, value length, key and value. None starts at offset 0. */
    private byte[] log = new byte[64 * 1024];

    private int end = 1;

    /** Open addressing. An entry is half of a key's hash and the offset of its latest write, or 0. */
    private long[] index = new long[1024];

    private int keys;
    private final int usualBytes;

    /** The offsets of each bucket's writes, oldest first. */
    private final int[][] buckets = new int[StorageKeys.BUCKETS][];

    private final int[] bucketSizes = new int[StorageKeys.BUCKETS];

    /** It takes memory as it fills, and goes past the usual size if it must. */
    WriteBuffer(int usualBytes) {
        this.usualBytes = usualBytes;
        Arrays.fill(buckets, NO_OFFSETS);
    }

    static NavigableMap<byte[], Write> newSortedMap() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    int sizeBytes() {
        return end;
    }

    /** A null value deletes. */
    void put(byte[] key, byte @Nullable [] value) {
        int offset = append(key, value);
        int bucket = StorageKeys.bucket(key);
        if (bucketSizes[bucket] == buckets[bucket].length) {
            buckets[bucket] = Arrays.copyOf(buckets[bucket], Math.max(16, 2 * bucketSizes[bucket]));
        }
        buckets[bucket][bucketSizes[bucket]++] = offset;

        int hash = (int) StorageKeys.hash(key);
        int entry = entryFor(key, hash);
        keys += index[entry] == 0 ? 1 : 0;
        index[entry] = ((long) hash << Integer.SIZE) | offset;
        if (keys > index.length / 2) {
            growIndex();
        }
    }

    @Nullable
    Write get(byte[] key) {
        int offset = (int) index[entryFor(key, (int) StorageKeys.hash(key))];
        return offset == 0 ? null : writeAt(offset);
    }

    /** Adds the latest write of each key in a range, keeping the {@code most} lowest. The range must lie in {@code from}'s bucket. */
    void collect(byte[] from, byte[] until, int most, NavigableMap<byte[], Write> into) {
        int bucket = StorageKeys.bucket(from);
        for (int i = 0; i < bucketSizes[bucket]; i++) {
            int offset = buckets[bucket][i];
            boolean lowEnough =
                    into.size() < most ? compareKeyAt(offset, until) < 0 : compareKeyAt(offset, into.lastKey()) <= 0;
            if (lowEnough && compareKeyAt(offset, from) >= 0) {
                into.put(keyAt(offset), writeAt(offset));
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
            sorted.put(keyAt(buckets[bucket][i]), writeAt(buckets[bucket][i]));
        }
        return sorted;
    }

    void clear() {
        end = 1;
        keys = 0;
        Arrays.fill(index, 0);
        Arrays.fill(bucketSizes, 0);
    }

    private int append(byte[] key, byte @Nullable [] value) {
        int offset = end;
        end += HEADER + key.length + (value == null ? 0 : value.length);
        if (end > log.length) {
            int wanted = Math.max(end, (int) Math.min(8L * log.length, usualBytes));
            log = Arrays.copyOf(log, wanted + wanted / 8);
        }
        INT.set(log, offset, key.length);
        INT.set(log, offset + Integer.BYTES, value == null ? DELETED : value.length);
        System.arraycopy(key, 0, log, offset + HEADER, key.length);
        if (value != null) {
            System.arraycopy(value, 0, log, offset + HEADER + key.length, value.length);
        }
        return offset;
    }

    /** The key's entry in the index, or the empty one where it belongs. */
    private int entryFor(byte[] key, int hash) {
        int entry = hash & (index.length - 1);
        while (index[entry] != 0 && (hashIn(index[entry]) != hash || compareKeyAt((int) index[entry], key) != 0)) {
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

    private int compareKeyAt(int offset, byte[] key) {
        return Arrays.compareUnsigned(log, offset + HEADER, keyEnd(offset), key, 0, key.length);
    }

    private byte[] keyAt(int offset) {
        return Arrays.copyOfRange(log, offset + HEADER, keyEnd(offset));
    }

    private Write writeAt(int offset) {
        return new Write(log, keyEnd(offset), (int) INT.get(log, offset + Integer.BYTES));
    }

    private int keyEnd(int offset) {
        return offset + HEADER + (int) INT.get(log, offset);
    }

    private static int hashIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
