package dev.tallowpay.store.history.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.concurrent.locks.StampedLock;

/**
 * A Bloom filter of one run's keys, outside the heap. All of a key's bits are in 32 bytes, so a look is one miss of the
 * processor's cache. Once it is closed, it passes every key.
 */
final class RunFilter implements AutoCloseable {
    /** Held for reading during a look. Closing shared memory interrupts a reader, whose next read of a file would close that. */
    static final StampedLock CLOSING = new StampedLock();

    private static final ValueLayout.OfLong WORD = JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int BUCKET_BYTES = 32;
    private static final int BYTES_PER_KEY = 2;

    /** So that it can be halved four times, to one bit for each key. */
    private static final int STEP_BYTES = 16 * BUCKET_BYTES;

    private static final int VIEW_BITS = 30;
    private static final int VIEW_BYTES = 1 << VIEW_BITS;
    private static final long ODD = 0xD6E8FEB86659FD93L;

    private final Arena arena;
    private final MemorySegment memory;

    /** The same memory, in views that are quicker to read. */
    private final ByteBuffer[] views;

    private final long buckets;
    private boolean closed;

    /** Keeps the compiler from dropping a read that only fills the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    @SuppressWarnings("MustBeClosedChecker") // It is closed with the filter.
    RunFilter(long bytes) {
        arena = Arena.ofShared();
        memory = arena.allocate(bytes, BUCKET_BYTES);
        buckets = bytes / BUCKET_BYTES;
        views = new ByteBuffer[(int) Math.ceilDiv(bytes, VIEW_BYTES)];
        for (int i = 0; i < views.length; i++) {
            long from = (long) i * VIEW_BYTES;
            views[i] = memory.asSlice(from, Math.min(VIEW_BYTES, bytes - from))
                    .asByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN);
        }
    }

    static RunFilter forKeys(long keys, long mostBytes) {
        return new RunFilter((Math.min(keys * BYTES_PER_KEY, mostBytes) / STEP_BYTES + 1) * STEP_BYTES);
    }

    MemorySegment memory() {
        return memory;
    }

    /** Reads the hashes' buckets in so few instructions that their misses of the processor's cache overlap. */
    void touch(long[] hashes, int count) {
        long words = 0;
        for (int i = 0; i < count && !closed; i++) {
            long bucket = bucketOf(hashes[i]);
            words |= views[(int) (bucket >>> VIEW_BITS)].get((int) bucket & (VIEW_BYTES - 1));
        }
        touched = words;
    }

    void addAll(long[] hashes, int count) {
        touch(hashes, count);
        for (int i = 0; i < count; i++) {
            add(hashes[i]);
        }
    }

    private void add(long hash) {
        long bucket = bucketOf(hash);
        ByteBuffer view = views[(int) (bucket >>> VIEW_BITS)];
        int at = (int) bucket & (VIEW_BYTES - 1);
        for (int word = 0; word < BUCKET_BYTES / Long.BYTES; word++, at += Long.BYTES) {
            view.putLong(at, view.getLong(at) | bits(hash, word));
        }
    }

    /** Sets the bit of each hash that it passes. */
    void mark(long[] hashes, BitSet passed) {
        for (int i = 0; i < hashes.length; i++) {
            if (closed || (hasBits(hashes[i], 0) && hasBits(hashes[i], 2))) {
                passed.set(i);
            }
        }
    }

    /** In this word and the next. One word alone passes so many keys that the processor could not guess the outcome. */
    private boolean hasBits(long hash, int word) {
        long bucket = bucketOf(hash);
        ByteBuffer view = views[(int) (bucket >>> VIEW_BITS)];
        int at = ((int) bucket & (VIEW_BYTES - 1)) + word * Long.BYTES;
        return ((~view.getLong(at) & bits(hash, word)) | (~view.getLong(at + Long.BYTES) & bits(hash, word + 1))) == 0;
    }

    boolean canBeHalved() {
        return buckets % 2 == 0;
    }

    /** Joins each two buckets. It passes all that this one does, and more. */
    RunFilter halved() {
        RunFilter half = new RunFilter(memory.byteSize() / 2);
        for (long at = 0; at < half.memory.byteSize(); at += Long.BYTES) {
            long from = 2 * at - at % BUCKET_BYTES;
            half.memory.set(WORD, at, memory.get(WORD, from) | memory.get(WORD, from + BUCKET_BYTES));
        }
        return half;
    }

    @Override
    public void close() {
        long stamp = CLOSING.writeLock();
        closed = true;
        CLOSING.unlockWrite(stamp);
        arena.close();
    }

    private long bucketOf(long hash) {
        return Math.unsignedMultiplyHigh(hash, buckets) * BUCKET_BYTES;
    }

    /** A shift takes only the low six bits of its distance. */
    private static long bits(long hash, int word) {
        long choice = (hash * ODD) >>> (16 + 12 * word);
        return (1L << choice) | (1L << (choice >>> 6));
    }
}
