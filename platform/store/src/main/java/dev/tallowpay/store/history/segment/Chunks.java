package dev.tallowpay.store.history.segment;

import static dev.tallowpay.rpc.wire.Puts.LONG;

import java.util.Arrays;

/** Arithmetic on eight bytes at once, the first of them lowest. A digit is one of 0 to 9 and a to f, in ASCII. */
final class Chunks {
    static final int DIGIT_BITS = 4;

    private static final long ONES = 0x0101010101010101L;
    private static final long TOPS = ONES << 7;

    private Chunks() {}

    /** Of so many bytes, of which there is at least one, only the first eight. It is filled up with zeros. */
    static long at(byte[] bytes, int at, int count) {
        long chunk = at <= bytes.length - Long.BYTES ? (long) LONG.get(bytes, at) : nearTheEnd(bytes, at);
        return chunk & (-1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - count)));
    }

    private static long nearTheEnd(byte[] bytes, int at) {
        return (long) LONG.get(Arrays.copyOfRange(bytes, at, at + Long.BYTES), 0);
    }

    /** 1 in each byte that is a digit. */
    static long digitsIn(long chunk) {
        long ascii = chunk & ~TOPS;
        long decimal = (ascii + (0x80 - '0') * ONES) ^ (ascii + (0x7F - '9') * ONES);
        long letter = (ascii + (0x80 - 'a') * ONES) ^ (ascii + (0x7F - 'f') * ONES);
        return ((decimal | letter) & ~chunk & TOPS) >>> 7;
    }

    /** With a '0' for each digit. */
    static long patternOf(long chunk) {
        return patternOf(chunk, digitsIn(chunk));
    }

    static long patternOf(long chunk, long digits) {
        return (chunk & ~(digits * 0xFF)) | (digits * '0');
    }

    /** The digits' values, side by side. */
    static long valuesOf(long chunk, long digits) {
        return Long.compress(chunk + ((chunk >>> 6) & digits) * 9, digits * 0x0F);
    }

    /** The chunk with the first of these values in place of its own digits. */
    static long withValues(long chunk, long digits, long values) {
        long spread = Long.expand(values, digits * 0x0F);
        long letters = ((spread + 6 * ONES) >>> DIGIT_BITS) & ONES;
        return patternOf(chunk, digits) + spread + letters * ('a' - '0' - 10);
    }
}
