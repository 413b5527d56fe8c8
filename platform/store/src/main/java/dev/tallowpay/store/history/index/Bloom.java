package dev.tallowpay.store.history.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A Bloom filter outside the heap. A key has two bits in each word of one bucket, so a look is one miss of the processor's cache.
 * Only one thread at a time may add to it, and none may use it once it is freed.
 */
final class Bloom {
    static final int MOST_WORDS = 4;
    static final int BUCKET_BYTES = MOST_WORDS * Long.BYTES;

    private static final ValueLayout.OfLong WORD = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** Read through this, a word costs no check of its arena or bounds. Only {@link #bucketOf} makes addresses. */
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final int BATCH = 64;
    private static final int STEP_BYTES = 128 << 10;
    private static final long ODD = 0xD6E8FEB86659FD93L;

    interface Sink {
        void write(byte[] step, int count) throws IOException;
    }

    private final Arena arena;
    private final MemorySegment memory;
    private final int words;
    private final long address;
    private final long buckets;

    /** Keeps the compiler from dropping a read that only fills the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /**
     * @param bytes a multiple of {@link #BUCKET_BYTES}
     * @param words in a bucket: 1, 2 or 4
     */
    @SuppressWarnings("MustBeClosedChecker") // It is closed with the filter.
    Bloom(long bytes, int words) {
        this.words = words;
        arena = Arena.ofShared();
        memory = arena.allocate(bytes, BUCKET_BYTES);
        buckets = bytes / Long.BYTES / words;
        address = memory.address();
    }

    /** With which it passes the fewest other keys. */
    static int wordsFor(long bytes, long keys) {
        return bytes > keys ? MOST_WORDS : 2 * bytes > keys ? 2 : 1;
    }

    long bytes() {
        return memory.byteSize();
    }

    int words() {
        return words;
    }

    /** Reads the hash's bucket in so few instructions that the misses of many calls overlap. */
    long touch(long hash) {
        return ALL.get(WORD, bucketOf(hash));
    }

    boolean mayHave(long hash) {
        long bucket = bucketOf(hash);
        long lacking = 0;
        for (int word = 0; word < words; word++) {
            lacking |= ~ALL.get(WORD, bucket + (long) word * Long.BYTES) & bits(hash, word);
        }
        return lacking == 0;
    }

    /** Returns how many of them it did not pass before. */
    int addAll(long[] hashes, int count) {
        int added = 0;
        for (int from = 0; from < count; from += BATCH) {
            int until = Math.min(count, from + BATCH);
            long read = 0;
            for (int i = from; i < until; i++) {
                read |= touch(hashes[i]);
            }
            touched = read;
            for (int i = from; i < until; i++) {
                added += add(hashes[i]);
            }
        }
        return added;
    }

    private int add(long hash) {
        long bucket = bucketOf(hash);
        long lacking = 0;
        for (int word = 0; word < words; word++) {
            long at = bucket + (long) word * Long.BYTES;
            long before = ALL.get(WORD, at);
            long bits = bits(hash, word);
            lacking |= ~before & bits;
            ALL.set(WORD, at, before | bits);
        }
        return 1 + (int) IndexPage.onesIfZero(lacking);
    }

    /** Adds the keys of a stretch of another filter's bytes, which has the same shape. */
    void addAll(long offset, byte[] stored, int count) {
        for (int at = 0; at < count; at += Long.BYTES) {
            memory.set(WORD, offset + at, memory.get(WORD, offset + at) | (long) IndexPage.WORD.get(stored, at));
        }
    }

    /** Keys may be added meanwhile, and are then written whole, in part or not at all. */
    void writeTo(Sink out) throws IOException {
        byte[] step = new byte[(int) Math.min(STEP_BYTES, bytes())];
        for (long at = 0; at < bytes(); at += step.length) {
            int count = (int) Math.min(step.length, bytes() - at);
            MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, at, step, 0, count);
            out.write(step, count);
        }
    }

    void free() {
        arena.close();
    }

    private long bucketOf(long hash) {
        return address + Math.unsignedMultiplyHigh(hash, buckets) * words * Long.BYTES;
    }

    /** A shift takes only the low six bits of its distance. */
    private static long bits(long hash, int word) {
        long choice = (hash * ODD) >>> (16 + 12 * word);
        return (1L << choice) | (1L << (choice >>> 6));
    }
}
