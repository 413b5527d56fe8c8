package dev.tallowpay.store.requests;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads a command's message where it lies. Its user asks for each field that it knows, in the order of their numbers, as
 * protobuf writes them; one that is left over is malformed. Protobuf would merge two with one number, and so read another
 * message than this does. A command must never stop a replica, so what is malformed is an {@link InvalidRequest}.
 */
public final class Fields {
    static final int NUMBER = WireFormat.WIRETYPE_VARINT;
    static final int FIXED = WireFormat.WIRETYPE_FIXED64;
    static final int BYTES = WireFormat.WIRETYPE_LENGTH_DELIMITED;

    /** A tag is a field's number times this, plus one of the above. */
    static final int TAG = 8;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int VARINT_BITS = 7;
    private static final int MORE = 1 << VARINT_BITS;

    private final byte[] bytes;
    private int at;
    private int end;

    Fields(Span message) {
        bytes = message.array();
        at = message.offset();
        end = at + message.length();
    }

    public static InvalidRequest malformed() {
        return new InvalidRequest("the request is malformed");
    }

    /** For all the other messages of a request. */
    public static <M> M parse(Parser<M> parser, byte[] message) {
        try {
            return parser.parseFrom(message);
        } catch (InvalidProtocolBufferException e) {
            throw malformed();
        }
    }

    /** Whether this string, bytes or message field is next. If so, its content must be read next. */
    boolean has(int field) {
        return takes(field * TAG + BYTES);
    }

    /** The same for one whose number is over 15. */
    boolean hasHigh(int field) {
        return takesLong(field * TAG + BYTES);
    }

    /** Likewise for a number, which {@link #number()} then reads. */
    boolean hasNumber(int field) {
        return takes(field * TAG + NUMBER);
    }

    /** 0 unless it is next. */
    long number(int field) {
        return hasNumber(field) ? number() : 0;
    }

    long signed(int field) {
        return CodedInputStream.decodeZigZag64(number(field));
    }

    long signed() {
        return CodedInputStream.decodeZigZag64(number());
    }

    /** Four bytes without a tag, little-endian. */
    int word() {
        return (int) Puts.INT.get(bytes, next(Integer.BYTES).offset());
    }

    /** So many bytes without a tag or a length. */
    Span next(int length) {
        check(length >= 0 && length <= end - at);
        at += length;
        return new Span(bytes, at - length, length);
    }

    long fixed(int field) {
        int tag = field * TAG + FIXED;
        if (!(tag < MORE ? takes(tag) : takesLong(tag))) {
            return 0;
        }
        check(end - at >= Long.BYTES);
        at += Long.BYTES;
        return (long) WORD.get(bytes, at - Long.BYTES);
    }

    long number() {
        return at < end && bytes[at] >= 0 ? bytes[at++] : longNumber();
    }

    Span bytes() {
        int length = length();
        at += length;
        return new Span(bytes, at - length, length);
    }

    /** Returns its length. */
    int skip() {
        int length = length();
        at += length;
        return length;
    }

    Span text() {
        int length = skipText();
        return new Span(bytes, at - length, length);
    }

    /** Returns its length. */
    int skipText() {
        int length = length();
        check(isAscii(length) || isUtf8(length));
        at += length;
        return length;
    }

    /** A word at a time, so that the processor need not guess the length of a short text. It may say no near the array's end. */
    private boolean isAscii(int length) {
        int last = at + (length & -Long.BYTES);
        if (last > bytes.length - Long.BYTES) {
            return false;
        }
        long all = (long) WORD.get(bytes, last) & ~(-1L << (Byte.SIZE * (length % Long.BYTES)));
        for (int i = at; i < last; i += Long.BYTES) {
            all |= (long) WORD.get(bytes, i);
        }
        return (all & HIGH_BITS) == 0;
    }

    /** Goes into this message field, until {@link #leave} is given the result. */
    int enter() {
        int outer = end;
        int length = length();
        end = at + length;
        return outer;
    }

    void leave(int outer) {
        finish();
        end = outer;
    }

    /** What has not been read of the present message. */
    Span rest() {
        return new Span(bytes, at, end - at);
    }

    int restBytes() {
        return end - at;
    }

    boolean isAtEnd() {
        return at == end;
    }

    void finish() {
        check(isAtEnd());
    }

    static void check(boolean wellFormed) {
        if (!wellFormed) {
            throw malformed();
        }
    }

    private boolean takes(int tag) {
        if (at < end && bytes[at] == tag) {
            at++;
            return true;
        }
        return false;
    }

    /** A tag of two bytes. */
    private boolean takesLong(int tag) {
        if (end - at >= 2 && bytes[at] == (byte) (tag | MORE) && bytes[at + 1] == tag >>> VARINT_BITS) {
            at += 2;
            return true;
        }
        return false;
    }

    private int length() {
        long length = number();
        check(length >= 0 && length <= end - at);
        return (int) length;
    }

    private long longNumber() {
        long number = 0;
        for (int shift = 0, i = at; shift < Long.SIZE && i < end; shift += VARINT_BITS) {
            byte next = bytes[i++];
            number |= (long) (next & (MORE - 1)) << shift;
            if (next >= 0) {
                at = i;
                return number;
            }
        }
        throw malformed();
    }

    private boolean isUtf8(int length) {
        return UnsafeByteOperations.unsafeWrap(bytes, at, length).isValidUtf8();
    }
}
