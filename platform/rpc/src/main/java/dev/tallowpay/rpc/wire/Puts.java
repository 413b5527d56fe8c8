package dev.tallowpay.rpc.wire;

import com.google.protobuf.WireFormat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Writes protobuf fields, whose numbers are below 16, into an array that has room. Each takes a place and returns the next,
 * which so stays in a register. It is for the messages that every replica writes for every payment, where a {@link FieldWriter} takes half as long again.
 */
public final class Puts {
    /** For all of a field but its contents. What follows the field may be overwritten within that. */
    public static final int HEAD_BYTES = 11;

    /** For little-endian numbers at fixed places. */
    public static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    public static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long FOLLOWED = 0x8080808080808080L;
    private static final int TAG = 8;
    private static final int VARINT_BITS = 7;
    private static final int MORE = 1 << VARINT_BITS;

    private Puts() {}

    /** Leaves out a zero, as do the next three, or an empty span. */
    public static int number(byte[] out, int at, int field, long value) {
        return value == 0 ? at : head(out, at, field * TAG + WireFormat.WIRETYPE_VARINT, value);
    }

    public static int signed(byte[] out, int at, int field, long value) {
        return number(out, at, field, (value << 1) ^ (value >> (Long.SIZE - 1)));
    }

    public static int fixed(byte[] out, int at, int field, long value) {
        if (value == 0) {
            return at;
        }
        out[at] = (byte) (field * TAG + WireFormat.WIRETYPE_FIXED64);
        LONG.set(out, at + 1, value);
        return at + 1 + Long.BYTES;
    }

    public static int span(byte[] out, int at, int field, Span contents) {
        return contents.length() == 0 ? at : contents.copyTo(out, begin(out, at, field, contents.length()));
    }

    /** So many bytes of contents must follow. */
    public static int begin(byte[] out, int at, int field, int length) {
        return head(out, at, field * TAG + WireFormat.WIRETYPE_LENGTH_DELIMITED, length);
    }

    /** Of a field's tag, with this number or length. */
    public static int headBytes(long varint) {
        return 2 + (Long.SIZE - 1 - Long.numberOfLeadingZeros(varint | 1)) / VARINT_BITS;
    }

    private static int head(byte[] out, int at, int tag, long varint) {
        out[at] = (byte) tag;
        if ((varint & -MORE) != 0) {
            return longVarint(out, at + 1, varint);
        }
        out[at + 1] = (byte) varint;
        return at + 2;
    }

    private static int longVarint(byte[] out, int from, long varint) {
        int at = from;
        long rest = varint;
        for (; rest >>> (Long.BYTES * VARINT_BITS) != 0; rest >>>= VARINT_BITS) {
            out[at++] = (byte) (rest | MORE);
        }
        long spread = Long.expand(rest, ~FOLLOWED);
        long belowTheHighest = Long.MAX_VALUE >>> Long.numberOfLeadingZeros(spread);
        LONG.set(out, at, spread | (FOLLOWED & belowTheHighest));
        return at + 1 + Long.bitCount(FOLLOWED & belowTheHighest);
    }
}
