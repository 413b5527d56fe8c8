package dev.tallowpay.store.history.segment;

import static dev.tallowpay.rpc.wire.Puts.LONG;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Packs the names of one block. A name is some bytes and a number, such as an id and its role, or a SKU and its quantity.
 * It is held against the block's latest word of the same number and length whose first and last eight bytes differ from
 * its own only in {@linkplain Chunks digits}. If all the rest does too, it is given as twice that word's place; plus one
 * and followed by its own digits, two to a byte, unless they are the word's. Otherwise it becomes a word itself.
 */
final class WordTable {
    private static final int CHAIN_BITS = 10;
    private static final int NONE = 0;

    /** A word's record begins with its number and length. Then come the patterns of its first chunk and, if it has more, its last. */
    private static final int FIRST = 1;

    private static final int LAST = 2;

    /** Its only chunk, or else where its bytes are. */
    private static final int BYTES = 3;

    /** Its place, and the next of its chain. */
    private static final int LINKS = 4;

    private static final int WIDTH = 5;

    /** Callers choose the names, so they must not know these. Nothing that is written depends on them. */
    private final long headFactor = ThreadLocalRandom.current().nextLong() | 1;

    private final long firstFactor = ThreadLocalRandom.current().nextLong() | 1;
    private final long lastFactor = ThreadLocalRandom.current().nextLong() | 1;

    private final int[] chains = new int[1 << CHAIN_BITS];
    private final BlockBuffer words = new BlockBuffer(1 << 10);
    private long[] records = new long[64 * WIDTH];
    private int count;

    /** The buffer must have room for the name's own bytes. */
    void pack(byte[] name, int from, int length, int number, BlockBuffer out) {
        long head = (long) number << Integer.SIZE | length;
        if (length > Long.BYTES) {
            packLong(name, from, head, out);
        } else if (!packAsLately(name, from, head, out)) {
            packShort(name, from, head, out);
        }
    }

    /** A shortcut without a loop. It does only what {@link #packShort} would. */
    private boolean packAsLately(byte[] name, int from, long head, BlockBuffer out) {
        int length = (int) head;
        if (from > name.length - Long.BYTES || length == 0) {
            return false;
        }
        long chunk = (long) LONG.get(name, from) & (-1L >>> (-Byte.SIZE * length));
        long digits = Chunks.digitsIn(chunk);
        long pattern = Chunks.patternOf(chunk, digits);
        int word = chains[chainOf(head, pattern, 0)];
        long[] all = records;
        long token = 2 * (all[word + LINKS] >>> Integer.SIZE);
        if (((all[word] ^ head) | (all[word + FIRST] ^ pattern) | (token & ~Byte.MAX_VALUE)) != 0) {
            return false;
        }
        int differs = oneUnlessZero(all[word + BYTES] ^ chunk);
        LONG.set(out.bytes, out.size, token + differs + (Chunks.valuesOf(chunk, digits) << Byte.SIZE));
        out.size += 1 + (-differs & ((Long.bitCount(digits) + 1) >>> 1));
        return true;
    }

    private void packShort(byte[] name, int from, long head, BlockBuffer out) {
        long chunk = (int) head == 0 ? 0 : Chunks.at(name, from, (int) head);
        long digits = Chunks.digitsIn(chunk);
        long pattern = Chunks.patternOf(chunk, digits);
        int word = find(head, pattern, 0);
        if (word == NONE) {
            word = add(name, from, head, pattern, 0, out);
            records[word + BYTES] = chunk;
            return;
        }
        int differs = oneUnlessZero(records[word + BYTES] ^ chunk);
        out.varint(tokenOf(word) + differs);
        LONG.set(out.bytes, out.size, Chunks.valuesOf(chunk, digits));
        out.size += -differs & ((Long.bitCount(digits) + 1) >>> 1);
    }

    private void packLong(byte[] name, int from, long head, BlockBuffer out) {
        long first = Chunks.patternOf((long) LONG.get(name, from));
        long last = Chunks.patternOf((long) LONG.get(name, from + (int) head - Long.BYTES));
        int word = find(head, first, last);
        if (word == NONE || !packLike(word, name, from, (int) head, out)) {
            word = add(name, from, head, first, last, out);
            records[word + BYTES] = (long) words.size - (int) head;
        }
    }

    /** False if they differ in more than their digits. */
    private boolean packLike(int word, byte[] name, int from, int length, BlockBuffer out) {
        byte[] known = words.bytes;
        int knownAt = (int) records[word + BYTES];
        long token = tokenOf(word);
        int tokenAt = out.size;
        out.varint(token);
        if (Arrays.equals(name, from, from + length, known, knownAt, knownAt + length)) {
            return true;
        }
        byte[] into = out.bytes;
        int at = out.size;
        long unlike = 0;
        long values = 0;
        int bits = 0;
        for (int done = 0; done < length; done += Long.BYTES) {
            long chunk = Chunks.at(name, from + done, length - done);
            long its = Chunks.at(known, knownAt + done, length - done);
            long digits = Chunks.digitsIn(chunk);
            unlike |= (digits ^ Chunks.digitsIn(its)) | ((chunk ^ its) & ~(digits * 0xFF));
            values |= Chunks.valuesOf(chunk, digits) << bits;
            bits += Chunks.DIGIT_BITS * Long.bitCount(digits);
            LONG.set(into, at, values);
            at += bits >>> 3;
            values >>>= bits & -Byte.SIZE;
            bits &= Byte.SIZE - 1;
        }
        into[tokenAt]++;
        out.size = unlike == 0 ? at + bits / Chunks.DIGIT_BITS : tokenAt;
        return unlike == 0;
    }

    private int find(long head, long first, long last) {
        long[] all = records;
        int word = chains[chainOf(head, first, last)];
        while (((all[word] ^ head) | (all[word + FIRST] ^ first) | (all[word + LAST] ^ last)) != 0 && word != NONE) {
            word = (int) all[word + LINKS];
        }
        return word;
    }

    /** Gives the name as a new word, and returns its record. */
    private int add(byte[] name, int from, long head, long first, long last, BlockBuffer out) {
        int word = WIDTH * (count + 1);
        if (word == records.length) {
            records = Arrays.copyOf(records, 2 * word);
        }
        int chain = chainOf(head, first, last);
        records[word] = head;
        records[word + FIRST] = first;
        records[word + LAST] = last;
        records[word + LINKS] = (long) count++ << Integer.SIZE | chains[chain];
        chains[chain] = word;
        out.varint(tokenOf(word));
        words.makeRoom((int) head);
        words.varint(head >>> Integer.SIZE);
        words.copyCounted(name, from, from + (int) head);
        return word;
    }

    /** Writes the words, and is ready for the next block. */
    void finish(BlockBuffer out) {
        out.makeRoom(words.size);
        out.varint(count);
        out.copy(words.bytes, 0, words.size);
        for (; count > 0; count--) {
            int word = WIDTH * count;
            chains[chainOf(records[word], records[word + FIRST], records[word + LAST])] = NONE;
        }
        words.size = 0;
    }

    private long tokenOf(int word) {
        return 2 * (records[word + LINKS] >>> Integer.SIZE);
    }

    private int chainOf(long head, long first, long last) {
        long mixed = head * headFactor + first * firstFactor + last * lastFactor;
        return (int) (mixed >>> (Long.SIZE - CHAIN_BITS));
    }

    private static int oneUnlessZero(long bits) {
        return (int) ((bits | -bits) >>> (Long.SIZE - 1));
    }
}
