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
        if (used + 2 * CHUNKS + length / 4 >= records.length) {
            records = Arrays.copyOf(records, 2 * (records.length + length));
        }
        long[] all = records;
        byte[] into = out.bytes;
        long head = (long) number << Integer.SIZE | length;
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
            hash = (Long.rotateLeft(hash, Integer.SIZE) ^ pattern) * factor;
            values |= Chunks.valuesOf(chunk, digits) << bits;
            bits += Chunks.DIGIT_BITS * Long.bitCount(digits);
            LONG.set(into, at, values);
            at += bits / Byte.SIZE;
            values >>>= bits & -Byte.SIZE;
            bits %= Byte.SIZE;
        }
        at += bits / Chunks.DIGIT_BITS;
        int chain = (int) (hash >>> (Long.SIZE - CHAIN_BITS));
        for (int word = chains[chain]; word != NONE; word = (int) all[word + LINKS]) {
            if (all[word] == head) {
                long otherPattern = 0;
                long otherBytes = 0;
                for (int mine = used + CHUNKS, its = word + CHUNKS; mine < end; mine += 2, its += 2) {
                    otherPattern |= all[mine] ^ all[its];
                    otherBytes |= all[mine + 1] ^ all[its + 1];
                }
                if (otherPattern == 0) {
                    int differs = (int) ((otherBytes | -otherBytes) >>> (Long.SIZE - 1));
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
