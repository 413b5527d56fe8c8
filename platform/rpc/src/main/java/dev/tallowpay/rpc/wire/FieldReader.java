package dev.tallowpay.rpc.wire;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;

/**
 * Walks the fields of a protobuf message where it lies, for the few messages that every request pays for. It is for what
 * a node of this cluster wrote: text is not checked, and a malformed message is a bug and throws.
 */
public final class FieldReader {
    private static final int NEITHER_VARINT_NOR_LENGTH = 0b101;
    private static final int NO_SHORT_TAG = 0x80 | NEITHER_VARINT_NOR_LENGTH;

    private final byte[] bytes;
    private int end;
    private int at;
    private int tag;

    /** The field's number value, or else its length. */
    private long value;

    public FieldReader(Span message) {
        bytes = message.array();
        at = message.offset();
        end = at + message.length();
    }

    /** The content of the first string, bytes or message field of this number; empty if there is none. */
    public static Span spanOf(Span message, int number) {
        byte[] bytes = message.array();
        int found = find(bytes, message.offset(), message.offset() + message.length(), number);
        if (found < 0) {
            return Span.EMPTY;
        }
        int lengthAt = afterVarint(bytes, found);
        return new Span(bytes, afterVarint(bytes, lengthAt), (int) varintAt(bytes, lengthAt));
    }

    /** The {@link #integer} of the first field of this number, or 0. */
    public static long integerOf(Span message, int number) {
        byte[] bytes = message.array();
        int found = find(bytes, message.offset(), message.offset() + message.length(), number);
        return found < 0 ? 0 : valueAt(bytes, afterVarint(bytes, found), bytes[found]);
    }

    public static boolean has(byte[] message, int number) {
        return find(message, 0, message.length, number) >= 0;
    }

    /** Where the first field of this number begins, or -1. Unlike a reader, it leaves nothing on the heap. */
    private static int find(byte[] bytes, int start, int end, int number) {
        for (int at = start; at < end; ) {
            int tag = (int) varintAt(bytes, at);
            int next = afterValue(bytes, afterVarint(bytes, at), tag);
            check(next <= end);
            if (WireFormat.getTagFieldNumber(tag) == number) {
                return at;
            }
            at = next;
        }
        return -1;
    }

    public static long sint64Of(Span message, int number) {
        return CodedInputStream.decodeZigZag64(integerOf(message, number));
    }

    /** Moves to the next field of this number, and returns false if there is none. */
    public boolean seek(int wanted) {
        while (next()) {
            if (number() == wanted) {
                return true;
            }
        }
        return false;
    }

    /** Moves to the next field, and returns false if there is none. */
    public boolean next() {
        if (at == end) {
            return false;
        }
        // Most fields have a tag of one byte, and a length or a number of one byte.
        int first = bytes[at];
        return ((first & NO_SHORT_TAG) == 0 && bytes[at + 1] >= 0) ? readShort(first) : readAny();
    }

    private boolean readShort(int shortTag) {
        int second = bytes[at + 1];
        tag = shortTag;
        value = second;
        at += 2 + ((shortTag & WIRETYPE_LENGTH_DELIMITED) >> 1) * second;
        check(at <= end);
        return true;
    }

    private boolean readAny() {
        tag = (int) readVarint();
        if ((tag & NEITHER_VARINT_NOR_LENGTH) != 0) {
            int start = at;
            at += fixedBytes(WireFormat.getTagWireType(tag));
            value = valueAt(bytes, start, tag);
        } else {
            value = readVarint();
            if ((tag & WIRETYPE_LENGTH_DELIMITED) != 0) {
                check(value >= 0 && value <= end - at);
                at += (int) value;
            }
        }
        check(at <= end);
        return true;
    }

    private long readVarint() {
        int next = at;
        long result = 0;
        for (int shift = 0; ; shift += 7) {
            byte part = bytes[next++];
            result |= (part & 0x7FL) << shift;
            if (part >= 0) {
                at = next;
                return result;
            }
        }
    }

    public int number() {
        return WireFormat.getTagFieldNumber(tag);
    }

    /** The field's number and wire type, for a reader that must not take one type for another. */
    public int tag() {
        return tag;
    }

    /** The value of any integer, enum or bool field, except a {@code sint}. */
    public long integer() {
        return value;
    }

    public long sint64() {
        return CodedInputStream.decodeZigZag64(value);
    }

    /** The content of a string, bytes or message field. */
    public Span span() {
        return new Span(bytes, at - (int) value, (int) value);
    }

    /** Goes into this message field, until {@link #leave} is given the result. */
    public int enter() {
        int outerEnd = end;
        end = at;
        at -= (int) value;
        return outerEnd;
    }

    /** Only {@link #next} may follow. */
    public void leave(int outerEnd) {
        at = end;
        end = outerEnd;
    }

    /** Of a string or bytes field. */
    public boolean isAscii() {
        int all = 0;
        for (int i = at - (int) value; i < at; i++) {
            all |= bytes[i];
        }
        return all >= 0;
    }

    /** A number, or else a length. Of the tag only the first byte is needed. */
    private static long valueAt(byte[] bytes, int at, int tag) {
        return switch (WireFormat.getTagWireType(tag)) {
            case WIRETYPE_FIXED64 -> (long) Puts.LONG.get(bytes, at);
            case WIRETYPE_FIXED32 -> Integer.toUnsignedLong((int) Puts.INT.get(bytes, at));
            default -> varintAt(bytes, at);
        };
    }

    private static int afterValue(byte[] bytes, int at, int tag) {
        int type = WireFormat.getTagWireType(tag);
        if (type == WIRETYPE_LENGTH_DELIMITED) {
            return bytes[at] >= 0 ? at + 1 + bytes[at] : afterLongContent(bytes, at);
        }
        return type == WIRETYPE_VARINT ? afterVarint(bytes, at) : at + fixedBytes(type);
    }

    private static int afterLongContent(byte[] bytes, int at) {
        long length = longVarintAt(bytes, at);
        check(length >= 0 && length <= bytes.length - at);
        return afterVarint(bytes, at) + (int) length;
    }

    private static int fixedBytes(int type) {
        check(type == WIRETYPE_FIXED64 || type == WIRETYPE_FIXED32);
        return type == WIRETYPE_FIXED64 ? Long.BYTES : Integer.BYTES;
    }

    private static long varintAt(byte[] bytes, int at) {
        return bytes[at] >= 0 ? bytes[at] : longVarintAt(bytes, at);
    }

    private static long longVarintAt(byte[] bytes, int start) {
        long result = 0;
        for (int at = start, shift = 0; ; at++, shift += 7) {
            result |= (bytes[at] & 0x7FL) << shift;
            if (bytes[at] >= 0) {
                return result;
            }
        }
    }

    private static int afterVarint(byte[] bytes, int start) {
        int at = start;
        while (bytes[at] < 0) {
            at++;
        }
        return at + 1;
    }

    private static void check(boolean wellFormed) {
        if (!wellFormed) {
            throw new IllegalStateException("malformed message");
        }
    }
}
