package dev.tallowpay.store.rows;

import dev.tallowpay.store.table.HugePages;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recently used rows, as bytes, in bounded memory. A hit costs two or three cache misses where
 * RocksDB's own caches cost dozens, and the garbage collector has nothing here to trace or move.
 *
 * <p>Cells lie end to end in a ring, and are rewritten in place while the value fits. When the ring
 * comes round it overwrites the oldest. The index may forget a cell, but never has two for one key.
 */
final class RowCache implements Cache {

    private static final int WAYS = 8;

    /** A large cache takes its memory in whole huge pages. Both are multiples of every grain. */
    private static final int SMALL_SEGMENT_BYTES = 192 << 10;

    private static final int LARGE_SEGMENT_BYTES = 6 << 20;

    /** A cell begins with three shorts: its own size, the key's length and the value's. */
    private static final int HEADER = 3 * Short.BYTES;

    private static final int LARGEST_CELL = 16 * 1024;
    /** The index is one buffer, and is all made at the start. */
    private static final long MOST_CELLS = 1 << 25;

    private static final int TAG_BITS = 16;

    /** Cells are multiples of this, and so are segments. */
    private final int grain;

    private final Arena memory;

    /** Allocated as the ring first reaches them. */
    private final ByteBuffer[] segments;

    /** Each entry is a cell's address in grains and some bits of its key's hash, or 0. */
    private final LongBuffer index;

    private final int segmentBytes;
    private final long ringBytes;

    /** Addresses only grow. They start high, so that an empty entry looks overwritten. */
    private long nextAddress;

    /** The very array that was last looked for, unless something was stored since. A row is mostly read and then put. */
    private byte @Nullable [] lastKey;

    private long lastHash;
    private int lastEntry;
    private byte[] scratch = {};
    private long misses;

    /** While offers are taken: a bit for each key that has been put meanwhile, which it shares with others. */
    private @Nullable BitSet putMeanwhile;

    /** Keeps the compiler from dropping a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    RowCache(long budgetBytes, int grain, Arena memory) {
        this.grain = grain;
        this.memory = memory;
        segmentBytes = budgetBytes < 16L * LARGE_SEGMENT_BYTES ? SMALL_SEGMENT_BYTES : LARGE_SEGMENT_BYTES;
        segments = new ByteBuffer[(int) Math.max(1, Math.min(budgetBytes, MOST_CELLS * grain) / segmentBytes)];
        ringBytes = (long) segments.length * segmentBytes;
        index = HugePages.allocate(memory, mostCells() * 3L / 2 * Long.BYTES)
                .asByteBuffer()
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
        nextAddress = 2 * ringBytes;
    }

    byte @Nullable [] get(byte[] key) {
        lastKey = key;
        lastHash = StorageKeys.hash(key);
        int entry = find(key, lastHash);
        lastEntry = entry;
        if (entry < 0) {
            return null;
        }
        long address = addressAt(entry);
        ByteBuffer segment = segment(address);
        int at = offset(address);
        byte[] value = new byte[segment.getShort(at + 2 * Short.BYTES)];
        segment.get(at + HEADER + key.length, value);
        return value;
    }

    /**
     * For any thread, and only a hint: it compares a part of the key's hash, in an index that may be changing.
     *
     * @throws IllegalStateException once the cache's memory has been closed
     */
    boolean mayHave(long hash) {
        return candidate(bucket(hash), hash) >= 0;
    }

    /** Reads where these keys are, a step at a time for all of them, so that the misses of the processor's cache overlap. */
    private void prefetch(List<byte[]> keys) {
        long[] places = new long[keys.size()];
        Arrays.setAll(places, i -> StorageKeys.hash(keys.get(i)));
        long sum = 0;
        for (long hash : places) {
            sum += index.get(bucket(hash));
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

    /** A row had to be sought in the table. */
    void missed() {
        misses++;
    }

    @Override
    public long misses() {
        return misses;
    }

    private int mostCells() {
        return (int) (ringBytes / grain);
    }

    /** Returns whether it had a value for the key that was not empty. */
    boolean put(byte[] key, byte[] value) {
        long hash = isLast(key) ? lastHash : StorageKeys.hash(key);
        if (putMeanwhile != null) {
            putMeanwhile.set(bitOf(hash));
        }
        return store(key, hash, value);
    }

    @Override
    public void beginOffers() {
        putMeanwhile = new BitSet(index.capacity());
    }

    @Override
    public boolean offer(List<byte[]> keys, List<byte[]> values) {
        BitSet replaced = putMeanwhile;
        // The ring's first round ends here.
        if (replaced == null || nextAddress >= 3 * ringBytes) {
            return false;
        }
        prefetch(keys);
        long[] hashes = new long[keys.size()];
        Arrays.setAll(hashes, i -> StorageKeys.hash(keys.get(i)));
        // In a loop of their own, these misses of the processor's cache overlap.
        boolean[] stale = new boolean[hashes.length];
        for (int i = 0; i < hashes.length; i++) {
            stale[i] = replaced.get(bitOf(hashes[i]));
        }
        for (int i = 0; i < hashes.length; i++) {
            if (!stale[i]) {
                store(keys.get(i), hashes[i], values.get(i));
            }
        }
        return true;
    }

    @Override
    public void endOffers() {
        putMeanwhile = null;
    }

    @SuppressWarnings("ReferenceEquality") // An equal key is merely looked for again.
    private boolean isLast(byte[] key) {
        return key == lastKey;
    }

    private int bitOf(long hash) {
        return bucket(hash) + (int) (hash & (WAYS - 1));
    }

    private boolean store(byte[] key, long hash, byte[] value) {
        int needed = HEADER + key.length + value.length;
        int entry = isLast(key) ? lastEntry : find(key, hash);
        lastKey = null;
        boolean had = false;
        if (entry >= 0) {
            long address = addressAt(entry);
            ByteBuffer segment = segment(address);
            int at = offset(address);
            had = segment.getShort(at + 2 * Short.BYTES) > 0;
            if (needed <= segment.getShort(at)) {
                writeValue(segment, at, key, value);
                return had;
            }
            index.put(entry, 0);
        }
        if (needed <= LARGEST_CELL) {
            long address = allocate(Math.ceilDiv(needed, grain) * grain, key);
            writeValue(segment(address), offset(address), key, value);
            index.put(oldestIn(bucket(hash)), (address / grain) << TAG_BITS | (char) hash);
        }
        return had;
    }

    private int find(byte[] key, long hash) {
        for (int entry = candidate(bucket(hash), hash); entry >= 0; entry = candidate(entry + 1, hash)) {
            long address = addressAt(entry);
            ByteBuffer segment = segment(address);
            int at = offset(address);
            int length = segment.getShort(at + Short.BYTES);
            scratch = scratch.length < length ? new byte[length] : scratch;
            segment.get(at + HEADER, scratch, 0, length);
            if (Arrays.equals(scratch, 0, length, key, 0, key.length)) {
                return entry;
            }
        }
        return -1;
    }

    /** The first entry from here to the end of the hash's bucket that may be for it. */
    private int candidate(int from, long hash) {
        int end = bucket(hash) + WAYS;
        for (int entry = from; entry < end; entry++) {
            if ((char) index.get(entry) == (char) hash && addressAt(entry) >= nextAddress - ringBytes) {
                return entry;
            }
        }
        return -1;
    }

    private long allocate(int cellBytes, byte[] key) {
        if (offset(nextAddress) + cellBytes > segmentBytes) {
            nextAddress += segmentBytes - offset(nextAddress);
        }
        long address = nextAddress;
        nextAddress += cellBytes;
        if (segments[segmentNumber(address)] == null) {
            segments[segmentNumber(address)] =
                    HugePages.allocate(memory, segmentBytes).asByteBuffer();
        }
        segment(address)
                .putShort(offset(address), (short) cellBytes)
                .putShort(offset(address) + Short.BYTES, (short) key.length)
                .put(offset(address) + HEADER, key);
        return address;
    }

    private static void writeValue(ByteBuffer segment, int at, byte[] key, byte[] value) {
        segment.putShort(at + 2 * Short.BYTES, (short) value.length).put(at + HEADER + key.length, value);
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
        return (int) (((hash >>> Integer.SIZE) * (index.capacity() / WAYS)) >>> Integer.SIZE) * WAYS;
    }

    private long addressAt(int entry) {
        return (index.get(entry) >>> TAG_BITS) * grain;
    }

    private ByteBuffer segment(long address) {
        return segments[segmentNumber(address)];
    }

    private int segmentNumber(long address) {
        return (int) (address / segmentBytes % segments.length);
    }

    private int offset(long address) {
        return (int) (address % segmentBytes);
    }
}
