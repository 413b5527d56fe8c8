package dev.tallowpay.store.history.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.concurrent.locks.StampedLock;

/**
 * A Bloom filter of one run's keys, outside the heap. All of a key's bits are in 32 bytes, so a look is one miss of the
 * processor's cache. Once it is closed, it passes every key.
 */
final class RunFilter implements AutoCloseable {
    /** Held for reading during a look, so that no filter's memory is freed under it. */
    static final StampedLock CLOSING = new StampedLock();

    private static final ValueLayout.OfLong WORD = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** Read through this, a word costs no check of its arena or bounds. Only {@link #bucketOf} makes addresses. */
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final int BUCKET_BYTES = 32;
    private static final int BYTES_PER_KEY = 2;

    /** A filter is made larger than that only up to this part of the memory for all. */
    private static final int SMALL_SHARE = 32;

    /** So that it can be halved four times, to one bit for each key. */
    private static final int STEP_BYTES = 16 * BUCKET_BYTES;

    private static final int BATCH = 128;
    private static final long ODD = 0xD6E8FEB86659FD93L;

    private final Arena arena;
    private final MemorySegment memory;
    private final long address;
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
        address = memory.address();
    }

    /** Most runs are small. For little memory, their filters pass a thirtieth of the new keys that another does. */
    static long bytesFor(long keys, long mostBytes) {
        long ample = Math.min(2 * keys * BYTES_PER_KEY, mostBytes / SMALL_SHARE);
        return (Math.clamp(keys * BYTES_PER_KEY, ample, mostBytes) / STEP_BYTES + 1) * STEP_BYTES;
    }

    MemorySegment memory() {
        return memory;
    }

    /** Reads the hashes' buckets in so few instructions that their misses of the processor's cache overlap. */
    void touch(long[] hashes, int from, int until) {
        long words = 0;
        for (int i = from; i < until && !closed; i++) {
            words |= ALL.get(WORD, bucketOf(hashes[i]));
        }
        touched = words;
    }

    void addAll(long[] hashes, int count) {
        for (int from = 0; from < count; from += BATCH) {
            int until = Math.min(count, from + BATCH);
            touch(hashes, from, until);
            for (int i = from; i < until; i++) {
                add(hashes[i]);
            }
        }
    }

    private void add(long hash) {
        long bucket = bucketOf(hash);
        for (int word = 0; word < BUCKET_BYTES / Long.BYTES; word++) {
            long at = bucket + (long) word * Long.BYTES;
            ALL.set(WORD, at, ALL.get(WORD, at) | bits(hash, word));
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
        long at = bucketOf(hash) + (long) word * Long.BYTES;
        return ((~ALL.get(WORD, at) & bits(hash, word)) | (~ALL.get(WORD, at + Long.BYTES) & bits(hash, word + 1)))
                == 0;
    }

    static boolean isWhole(long bytes) {
        return bytes > 0 && bytes % BUCKET_BYTES == 0;
    }

    /** Whether half of it would still be the usual size. */
    static boolean isAmple(long bytes, long keys) {
        return bytes >= 2 * keys * BYTES_PER_KEY;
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
        free();
    }

    /** In place of closing one that no other thread has seen, which need not disturb those who look at others. */
    void free() {
        arena.close();
    }

    /** Its address, which must not be read once the filter is closed. */
    private long bucketOf(long hash) {
        return address + Math.unsignedMultiplyHigh(hash, buckets) * BUCKET_BYTES;
    }

    /** A shift takes only the low six bits of its distance. */
    private static long bits(long hash, int word) {
        long choice = (hash * ODD) >>> (16 + 12 * word);
        return (1L << choice) | (1L << (choice >>> 6));
    }
}
