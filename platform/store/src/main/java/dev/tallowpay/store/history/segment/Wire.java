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

    static long number(byte[] bytes, int at) {
        return varint(bytes, at + 1);
    }

    static int afterNumber(byte[] bytes, int at) {
        return afterVarint(bytes, at + 1);
    }

    /** Where they begin. */
    static int contents(byte[] bytes, int at) {
        return bytes[at + 1] >= 0 ? at + 2 : afterNumber(bytes, at);
    }

    static int afterContents(byte[] bytes, int at) {
        int length = bytes[at + 1];
        return length >= 0 ? at + 2 + length : afterCounted(bytes, at + 1);
    }

    static int afterAny(byte[] bytes, int at) {
        return (bytes[at] & WIRETYPE_LENGTH_DELIMITED) == 0 ? afterNumber(bytes, at) : afterContents(bytes, at);
    }

    /** These three are given the place of a varint that has no tag. The array must go on for eight bytes. */
    static long varint(byte[] bytes, int at) {
        long word = (long) LONG.get(bytes, at);
        long ends = ~word & FOLLOWED;
        return ends == 0 ? longVarint(bytes, at) : Long.compress(word & (ends ^ (ends - 1)), ~FOLLOWED);
    }

    static int afterVarint(byte[] bytes, int at) {
        long ends = ~(long) LONG.get(bytes, at) & FOLLOWED;
        return ends == 0 ? afterVarint(bytes, at + Long.BYTES) : at + 1 + (Long.numberOfTrailingZeros(ends) >>> 3);
    }

    /** Of bytes that follow their length. */
    static int afterCounted(byte[] bytes, int at) {
        return afterVarint(bytes, at) + (int) varint(bytes, at);
    }

    private static long longVarint(byte[] bytes, int at) {
        return (varint(bytes, at + Long.BYTES) << (Long.BYTES * VARINT_BITS))
                | Long.compress((long) LONG.get(bytes, at), ~FOLLOWED);
    }
}
