package dev.tallowpay.store.history.segment;

import static dev.tallowpay.rpc.wire.Puts.LONG;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Packs the names of one block. A name is some bytes and a number, such as an id and its role, or a SKU and its quantity.
 * The first of those that differ only in their {@linkplain Chunks digits} becomes one of the block's words. Any other is
 * given as that word's place, and its own digits at two to a byte. {@link Words} reads them.
 */
final class WordTable {
    private static final int CHAIN_BITS = 10;
    private static final int NONE = 0;

    /** A word's record has its length and number, its place and the next of its chain, and then each chunk's pattern and bytes. */
    private static final int LINKS = 1;

    private static final int CHUNKS = 2;

    /** Callers choose the names, so they must not know this. Nothing that is written depends on it. */
    private final long factor = ThreadLocalRandom.current().nextLong() | 1;

    private final int[] chains = new int[1 << CHAIN_BITS];
    private final BlockBuffer words = new BlockBuffer(1 << 10);
    private long[] records = new long[1 << 10];
    private int used = NONE + 1;
    private int count;

    /** The buffer must have room for the name's own bytes. */
    void pack(byte[] name, int from, int length, int number, BlockBuffer out) {
        if (length == 0
                || length > Long.BYTES
                || !packShort(Chunks.at(name, from, length), headOf(length, number), out)) {
            packAny(name, from, length, number, out);
        }
    }

    /** A shortcut for one chunk, if its word heads its chain and has a place of one byte. */
    private boolean packShort(long chunk, long head, BlockBuffer out) {
        long[] all = records;
        long digits = Chunks.digitsIn(chunk);
        long pattern = Chunks.patternOf(chunk, digits);
        int word = chains[chainOf(mix(head * factor, pattern))];
        long token = 2 * (all[word + LINKS] >>> Integer.SIZE);
        if (((all[word] ^ head) | (all[word + CHUNKS] ^ pattern) | (token & ~Byte.MAX_VALUE)) != 0) {
            return false;
        }
        int differs = oneUnlessZero(all[word + CHUNKS + 1] ^ chunk);
        LONG.set(out.bytes, out.size, token + differs + (Chunks.valuesOf(chunk, digits) << Byte.SIZE));
        out.size += 1 + (-differs & ((Long.bitCount(digits) + 1) >>> 1));
        return true;
    }

    private static long headOf(int length, int number) {
        return (long) number << Integer.SIZE | length;
    }

    private long mix(long hash, long pattern) {
        return (Long.rotateLeft(hash, Integer.SIZE) ^ pattern) * factor;
    }

    private static int chainOf(long hash) {
        return (int) (hash >>> (Long.SIZE - CHAIN_BITS));
    }

    private static int oneUnlessZero(long bits) {
        return (int) ((bits | -bits) >>> (Long.SIZE - 1));
    }

    private void packAny(byte[] name, int from, int length, int number, BlockBuffer out) {
        if (used + 2 * CHUNKS + length / 4 >= records.length) {
            records = Arrays.copyOf(records, 2 * (records.length + length));
        }
        long[] all = records;
        byte[] into = out.bytes;
        long head = headOf(length, number);
        long hash = head * factor;
        int end = used + CHUNKS;
        int at = out.size + 1;
        long values = 0;
        int bits = 0;
        for (int done = 0; done < length; done += Long.BYTES) {
            long chunk = Chunks.at(name, from + done, length - done);
            long digits = Chunks.digitsIn(chunk);
            long pattern = Chunks.patternOf(chunk, digits);
            all[end++] = pattern;
            all[end++] = chunk;
            hash = mix(hash, pattern);
            values |= Chunks.valuesOf(chunk, digits) << bits;
            bits += Chunks.DIGIT_BITS * Long.bitCount(digits);
            LONG.set(into, at, values);
            at += bits >>> 3;
            values >>>= bits & -Byte.SIZE;
            bits &= Byte.SIZE - 1;
        }
        at += bits / Chunks.DIGIT_BITS;
        int chain = chainOf(hash);
        for (int word = chains[chain]; word != NONE; word = (int) all[word + LINKS]) {
            if (all[word] == head) {
                long otherPattern = 0;
                long otherBytes = 0;
                for (int mine = used + CHUNKS, its = word + CHUNKS; mine < end; mine += 2, its += 2) {
                    otherPattern |= all[mine] ^ all[its];
                    otherBytes |= all[mine + 1] ^ all[its + 1];
                }
                if (otherPattern == 0) {
                    int differs = oneUnlessZero(otherBytes);
                    int token = out.begin();
                    out.size += differs * (at - out.size);
                    out.fill(token, 2 * (int) (all[word + LINKS] >>> Integer.SIZE) + differs);
                    return;
                }
            }
        }
        all[used] = head;
        out.varint(2L * count);
        add(chain, end, name, from);
    }

    private void add(int chain, int end, byte[] name, int from) {
        int length = (int) records[used];
        words.makeRoom(length);
        words.varint(records[used] >>> Integer.SIZE);
        words.copyCounted(name, from, from + length);
        records[used + LINKS] = (long) count++ << Integer.SIZE | chains[chain];
        chains[chain] = used;
        used = end;
    }

    /** Writes the words, and is ready for the next block. */
    void finish(BlockBuffer out) {
        out.makeRoom(words.size);
        out.varint(count);
        out.copy(words.bytes, 0, words.size);
        Arrays.fill(chains, NONE);
        words.size = 0;
        used = NONE + 1;
        count = 0;
    }
}
