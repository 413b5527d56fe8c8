package dev.tallowpay.store.history.segment;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static dev.tallowpay.rpc.wire.Puts.LONG;

/**
 * Reads a field of a message that this store wrote, by the place of its tag, which so stays in a register. It is for what a
 * seal does to every entry, where {@link WireFields} takes twice as long. The array must go on for {@link #SPARE_BYTES}.
 */
final class Wire {
    static final int SPARE_BYTES = 16;

    private static final long FOLLOWED = 0x8080808080808080L;
    private static final int VARINT_BITS = 7;

    private Wire() {}

    static boolean hasNumber(byte[] bytes, int at, int until, int field) {
        return at < until && bytes[at] == field << 3;
    }

    static boolean hasContents(byte[] bytes, int at, int until, int field) {
        return at < until && bytes[at] == ((field << 3) | WIRETYPE_LENGTH_DELIMITED);
    }

    /** Or the length of its contents. */
    static long number(byte[] bytes, int at) {
        long word = (long) LONG.get(bytes, at + 1);
        long ends = ~word & FOLLOWED;
        return ends == 0 ? longNumber(bytes, at) : Long.compress(word & (ends ^ (ends - 1)), ~FOLLOWED);
    }

    static int afterNumber(byte[] bytes, int at) {
        long ends = ~(long) LONG.get(bytes, at + 1) & FOLLOWED;
        return ends == 0 ? afterLongNumber(bytes, at) : at + 2 + (Long.numberOfTrailingZeros(ends) >>> 3);
    }

    /** Where they begin. */
    static int contents(byte[] bytes, int at) {
        return bytes[at + 1] >= 0 ? at + 2 : afterLongNumber(bytes, at);
    }

    static int afterContents(byte[] bytes, int at) {
        int length = bytes[at + 1];
        return length >= 0 ? at + 2 + length : afterLongContents(bytes, at);
    }

    static int afterAny(byte[] bytes, int at) {
        return (bytes[at] & WIRETYPE_LENGTH_DELIMITED) == 0 ? afterNumber(bytes, at) : afterContents(bytes, at);
    }

    private static int afterLongContents(byte[] bytes, int at) {
        return afterLongNumber(bytes, at) + (int) longNumber(bytes, at);
    }

    private static long longNumber(byte[] bytes, int at) {
        long value = 0;
        for (int last = afterLongNumber(bytes, at) - 1; last > at; last--) {
            value = (value << VARINT_BITS) | (bytes[last] & Byte.MAX_VALUE);
        }
        return value;
    }

    private static int afterLongNumber(byte[] bytes, int at) {
        int last = at + 1;
        while (bytes[last] < 0) {
            last++;
        }
        return last + 1;
    }
}
