package dev.tallowpay.store.history.segment;

import static dev.tallowpay.rpc.wire.Puts.LONG;
import static dev.tallowpay.store.history.segment.Wire.afterVarint;
import static dev.tallowpay.store.history.segment.Wire.varint;

/** The words of a packed block, with which it reads the names that a {@link WordTable} has packed. A name is given by its place. */
final class Words {
    private static final int NUMBER = 0;
    private static final int FROM = 1;
    private static final int LENGTH = 2;

    /** The bytes that its digits take. 0 until that is asked. */
    private static final int PACKED = 3;

    private static final int WIDTH = 4;

    private final byte[] bytes;
    private final int[] words;

    Words(byte[] bytes, int countAt) {
        this.bytes = bytes;
        words = new int[WIDTH * (int) varint(bytes, countAt)];
        int at = afterVarint(bytes, countAt);
        for (int word = 0; word < words.length; word += WIDTH) {
            words[word + NUMBER] = (int) varint(bytes, at);
            at = afterVarint(bytes, at);
            words[word + LENGTH] = (int) varint(bytes, at);
            words[word + FROM] = afterVarint(bytes, at);
            at = words[word + FROM] + words[word + LENGTH];
        }
    }

    /** Where whatever follows the name begins. */
    int after(int at) {
        int token = bytes[at];
        int packed = token >= 0 ? words[wordOf(token) + PACKED] : 0;
        return packed > 0 ? at + 1 + (packed & -(token & 1)) : afterUnusual(at);
    }

    private int afterUnusual(int at) {
        int token = tokenAt(at);
        int word = wordOf(token);
        if ((token & 1) != 0 && words[word + PACKED] == 0) {
            int digits = 0;
            for (int done = 0; done < words[word + LENGTH]; done += Long.BYTES) {
                digits += Long.bitCount(
                        Chunks.digitsIn(Chunks.at(bytes, words[word + FROM] + done, words[word + LENGTH] - done)));
            }
            words[word + PACKED] = Math.ceilDiv(digits, 2);
        }
        return afterVarint(bytes, at) + (token & 1) * words[word + PACKED];
    }

    int numberOf(int at) {
        return words[wordOf(tokenAt(at)) + NUMBER];
    }

    int lengthOf(int at) {
        return words[wordOf(tokenAt(at)) + LENGTH];
    }

    /** Writes its bytes there, and returns where they end. It may overwrite the next seven. */
    int unpack(int at, byte[] into, int to) {
        int token = tokenAt(at);
        int from = words[wordOf(token) + FROM];
        int length = words[wordOf(token) + LENGTH];
        if (length > Long.BYTES && (token & 1) == 0) {
            System.arraycopy(bytes, from, into, to, length);
            return to + length;
        }
        int valuesAt = afterVarint(bytes, at);
        for (int done = 0, bits = 0; done < length; done += Long.BYTES) {
            long chunk = (long) LONG.get(bytes, from + done);
            long digits = Chunks.digitsIn(chunk) & -(token & 1L);
            long values = (long) LONG.get(bytes, valuesAt + (bits >>> 3)) >>> (bits & (Byte.SIZE - 1));
            LONG.set(into, to + done, Chunks.withValues(chunk, digits, values));
            bits += Chunks.DIGIT_BITS * Long.bitCount(digits);
        }
        return to + length;
    }

    private int tokenAt(int at) {
        return bytes[at] >= 0 ? bytes[at] : (int) varint(bytes, at);
    }

    private static int wordOf(int token) {
        return (token >>> 1) * WIDTH;
    }
}
