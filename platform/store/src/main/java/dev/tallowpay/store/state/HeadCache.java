package dev.tallowpay.store.state;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recently used heads or accounts, as bytes, in bounded memory. A hit costs two or three cache misses where
 * RocksDB's own caches cost dozens, and the garbage collector has nothing here to trace or move.
 *
 * <p>Cells lie end to end in a ring, and are rewritten in place while the value fits. When the ring
 * comes round it overwrites the oldest. The index may forget a cell, but never has two for one key.
 */
final class HeadCache {

    private static final int WAYS = 8;

    /** It fits a typical head at its fullest, so few ever need a second cell. */
    static final int HEAD_GRAIN = 400;

    private static final int SEGMENT_BYTES = 512 * HEAD_GRAIN;

    /** A cell begins with three shorts: its own size, the key's length and the value's. */
    private static final int HEADER = 3 * Short.BYTES;

    private static final int LARGEST_CELL = 16 * 1024;
    private static final int LINE_BYTES = 64;
    private static final int TAG_BITS = 16;

    /** Cells are multiples of this, and so are segments. */
    private final int grain;

    private final Arena memory;

    /** Allocated as the ring first reaches them. */
    private final ByteBuffer[] segments;

    /** Each entry is a cell's address in grains and some bits of its key's hash, or 0. */
    private final long[] index;

    private final long ringBytes;

    /** Addresses only grow. They start high, so that an empty entry looks overwritten. */
    private long nextAddress;

    /** Keeps the compiler from dropping a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    HeadCache(long budgetBytes, int grain, Arena memory) {
        this.grain = grain;
        this.memory = memory;
        segments = new ByteBuffer[(int) Math.max(1, budgetBytes / SEGMENT_BYTES)];
        ringBytes = (long) segments.length * SEGMENT_BYTES;
        index = new long[(int) (2 * ringBytes / grain)];
        nextAddress = 2 * ringBytes;
    }

    byte @Nullable [] get(byte[] key) {
        int entry = find(key, StorageKeys.hash(key));
        if (entry < 0) {
            return null;
        }
        long address = addressAt(entry);
        byte[] value = new byte[segment(address).getShort(offset(address) + 2 * Short.BYTES)];
        segment(address).get(offset(address) + HEADER + key.length, value);
        return value;
    }

    /** Reads where these keys are, a step at a time for all of them, so that the misses of the processor's cache overlap. */
    void prefetch(List<byte[]> keys) {
        long[] places = new long[keys.size()];
        Arrays.setAll(places, i -> StorageKeys.hash(keys.get(i)));
        long sum = 0;
        for (long hash : places) {
            sum += index[bucket(hash)] + index[bucket(hash) + WAYS - 1];
        }
        int found = 0;
        for (long hash : places) {
            int entry = candidate(bucket(hash), hash);
            if (entry >= 0) {
                places[found++] = addressAt(entry);
            }
        }
        for (int i = 0; i < found; i++) {
            sum += segment(places[i]).get(offset(places[i]));
        }
        prefetched = sum;
    }

    void put(byte[] key, byte[] value) {
        long hash = StorageKeys.hash(key);
        int needed = HEADER + key.length + value.length;
        int entry = find(key, hash);
        if (entry >= 0) {
            long address = addressAt(entry);
            if (needed <= segment(address).getShort(offset(address))) {
                writeValue(address, key, value);
                return;
            }
            index[entry] = 0;
        }
        if (needed <= LARGEST_CELL) {
            long address = allocate(Math.ceilDiv(needed, grain) * grain, key);
            writeValue(address, key, value);
            index[oldestIn(bucket(hash))] = (address / grain) << TAG_BITS | (char) hash;
        }
    }

    private int find(byte[] key, long hash) {
        for (int entry = candidate(bucket(hash), hash); entry >= 0; entry = candidate(entry + 1, hash)) {
            long address = addressAt(entry);
            ByteBuffer segment = segment(address);
            byte[] held = new byte[segment.getShort(offset(address) + Short.BYTES)];
            segment.get(offset(address) + HEADER, held);
            if (Arrays.equals(held, key)) {
                return entry;
            }
        }
        return -1;
    }

    /** The first entry from here to the end of the hash's bucket that may be for it. */
    private int candidate(int from, long hash) {
        int end = bucket(hash) + WAYS;
        for (int entry = from; entry < end; entry++) {
            if ((char) index[entry] == (char) hash && addressAt(entry) >= nextAddress - ringBytes) {
                return entry;
            }
        }
        return -1;
    }

    private long allocate(int cellBytes, byte[] key) {
        if (offset(nextAddress) + cellBytes > SEGMENT_BYTES) {
            nextAddress += SEGMENT_BYTES - offset(nextAddress);
        }
        long address = nextAddress;
        nextAddress += cellBytes;
        if (segments[segmentNumber(address)] == null) {
            segments[segmentNumber(address)] =
                    memory.allocate(SEGMENT_BYTES, LINE_BYTES).asByteBuffer();
        }
        segment(address)
                .putShort(offset(address), (short) cellBytes)
                .putShort(offset(address) + Short.BYTES, (short) key.length)
                .put(offset(address) + HEADER, key);
        return address;
    }

    private void writeValue(long address, byte[] key, byte[] value) {
        segment(address)
                .putShort(offset(address) + 2 * Short.BYTES, (short) value.length)
                .put(offset(address) + HEADER + key.length, value);
    }

    private int oldestIn(int bucket) {
        int oldest = bucket;
        for (int entry = bucket + 1; entry < bucket + WAYS; entry++) {
            if (addressAt(entry) < addressAt(oldest)) {
                oldest = entry;
            }
        }
        return oldest;
    }

    private int bucket(long hash) {
        return (int) (((hash >>> Integer.SIZE) * (index.length / WAYS)) >>> Integer.SIZE) * WAYS;
    }

    private long addressAt(int entry) {
        return (index[entry] >>> TAG_BITS) * grain;
    }

    private ByteBuffer segment(long address) {
        return segments[segmentNumber(address)];
    }

    private int segmentNumber(long address) {
        return (int) (address / SEGMENT_BYTES % segments.length);
    }

    private static int offset(long address) {
        return (int) (address % SEGMENT_BYTES);
    }
}
