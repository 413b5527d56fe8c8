package dev.tallowpay.gateway.bytes;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** A name that every request is searched for. Up to 24 bytes are compared as three words, several times as fast as by a loop. */
public final class Literal {
    private final byte[] bytes;
    private final int length;
    private final long firstWord;
    private final long firstMask;

    private final long middleWord;

    /** It may overlap the others. */
    private final long lastWord;

    public Literal(CharSequence ascii) {
        bytes = ascii.toString().getBytes(US_ASCII);
        length = bytes.length;
        firstWord = Words.at(Arrays.copyOf(bytes, Long.BYTES), 0);
        firstMask = length < Long.BYTES ? (1L << (Byte.SIZE * length)) - 1 : -1;
        middleWord = length > 2 * Long.BYTES ? Words.at(bytes, Long.BYTES) : 0;
        lastWord = length > Long.BYTES ? Words.at(bytes, length - Long.BYTES) : 0;
    }

    public int length() {
        return length;
    }

    /** Whether the text has it at that index. */
    public boolean isAt(byte[] text, int index) {
        if (text.length - index < Math.max(length, Long.BYTES)) {
            return text.length - index >= length && isWhollyAt(text, index);
        }
        if ((Words.at(text, index) & firstMask) != firstWord) {
            return false;
        }
        if (length > 3 * Long.BYTES) {
            return isWhollyAt(text, index);
        }
        if (length > 2 * Long.BYTES && Words.at(text, index + Long.BYTES) != middleWord) {
            return false;
        }
        return length <= Long.BYTES || Words.at(text, index + length - Long.BYTES) == lastWord;
    }

    private boolean isWhollyAt(byte[] text, int index) {
        for (int at = 0; at < length; at++) {
            if (text[index + at] != bytes[at]) {
                return false;
            }
        }
        return true;
    }
}
