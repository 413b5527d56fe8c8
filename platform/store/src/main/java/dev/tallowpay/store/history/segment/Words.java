package dev.tallowpay.store.history.segment;

import static dev.tallowpay.rpc.wire.Puts.LONG;

/** The words of a packed block, with which it reads the names that a {@link WordTable} has packed. */
final class Words {
    private static final int NUMBER = 0;
    private static final int FROM = 1;
    private static final int LENGTH = 2;

    /** The bytes that its digits take. 0 until that is asked. */
    private static final int PACKED = 3;

    private static final int WIDTH = 4;

    private final byte[] bytes;
    private final int[] words;

    Words(PackedInput in) {
        bytes = in.bytes;
        words = new int[WIDTH * (int) in.varint()];
        for (int word = 0; word < words.length; word += WIDTH) {
            words[word + NUMBER] = (int) in.varint();
            words[word + FROM] = in.skipCounted();
            words[word + LENGTH] = in.at - words[word + FROM];
        }
    }

    /** Passes the name that is next, and returns its number. */
    int skip(PackedInput in) {
        int token = (int) in.varint();
        int word = token / 2 * WIDTH;
        if (token % 2 != 0) {
            in.at += words[word + PACKED] != 0 ? words[word + PACKED] : countDigits(word);
        }
        return words[word + NUMBER];
    }

    /** Of the name that is next, which stays so. */
    int numberOf(PackedInput in) {
        int at = in.at;
        int token = (int) in.varint();
        in.at = at;
        return words[token / 2 * WIDTH + NUMBER];
    }

    /** Writes the bytes of the name that is next, and returns its number. It makes room. */
    int unpack(PackedInput in, BlockBuffer out) {
        int token = (int) in.varint();
        int word = token / 2 * WIDTH;
        int from = words[word + FROM];
        int length = words[word + LENGTH];
        out.makeRoom(length);
        int bits = 0;
        for (int done = 0; done < length; done += Long.BYTES) {
            long chunk = Chunks.at(bytes, from + done, length - done);
            long digits = Chunks.digitsIn(chunk) * (token % 2);
            long values = (long) LONG.get(bytes, in.at + bits / Byte.SIZE) >>> (bits % Byte.SIZE);
            LONG.set(out.bytes, out.size + done, Chunks.withValues(chunk, digits, values));
            bits += Chunks.DIGIT_BITS * Long.bitCount(digits);
        }
        in.at += Math.ceilDiv(bits, Byte.SIZE);
        out.size += length;
        return words[word + NUMBER];
    }

    private int countDigits(int word) {
        int digits = 0;
        for (int done = 0; done < words[word + LENGTH]; done += Long.BYTES) {
            digits += Long.bitCount(
                    Chunks.digitsIn(Chunks.at(bytes, words[word + FROM] + done, words[word + LENGTH] - done)));
        }
        words[word + PACKED] = Math.ceilDiv(digits, 2);
        return words[word + PACKED];
    }
}
