package dev.tallowpay.rpc.wire;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;

/**
 * Writes one protobuf message after another, with no objects in between. Zeros and empty spans are left out, so fields
 * given in the order of their numbers come out just as the generated classes write them. For one thread.
 */
public final class FieldWriter {
    /** A tag and a number. */
    private static final int MAX_FIELD_HEAD_BYTES = 15;

    private static final int MAX_DEPTH = 8;

    private final int[] starts = new int[MAX_DEPTH];
    private byte[] bytes = new byte[512];
    private int at;
    private int depth;

    /** For an {@code int}, {@code uint}, enum or bool field that is not optional, nor in a oneof. */
    public FieldWriter integer(int field, long value) {
        return value == 0 ? this : presentInteger(field, value);
    }

    /** Writes a zero too. */
    public FieldWriter presentInteger(int field, long value) {
        tag(field, WIRETYPE_VARINT, 0);
        at = putVarint(at, value);
        return this;
    }

    public FieldWriter sint64(int field, long value) {
        return value == 0 ? this : presentSint64(field, value);
    }

    /** Writes a zero too. */
    public FieldWriter presentSint64(int field, long value) {
        return presentInteger(field, CodedOutputStream.encodeZigZag64(value));
    }

    public FieldWriter fixed64(int field, long value) {
        if (value != 0) {
            tag(field, WIRETYPE_FIXED64, 0);
            Puts.LONG.set(bytes, at, value);
            at += Long.BYTES;
        }
        return this;
    }

    /** For a string or bytes field that is not optional, nor in a oneof. */
    public FieldWriter span(int field, Span content) {
        return content.length() == 0 ? this : presentSpan(field, content);
    }

    /** Writes an empty one too, so it also does for a message that is written already. */
    public FieldWriter presentSpan(int field, Span content) {
        tag(field, WIRETYPE_LENGTH_DELIMITED, content.length());
        at = content.copyTo(bytes, putVarint(at, content.length()));
        return this;
    }

    /** Fields that are written already. */
    public FieldWriter fields(Span written) {
        reserve(written.length());
        at = written.copyTo(bytes, at);
        return this;
    }

    /** What is written until {@link #end} is the content of this message field. */
    public FieldWriter begin(int field) {
        tag(field, WIRETYPE_LENGTH_DELIMITED, 0);
        starts[depth++] = ++at;
        return this;
    }

    /** One byte was left for the length, so longer content has to move. */
    public FieldWriter end() {
        int start = starts[--depth];
        int length = at - start;
        int further = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
        if (further > 0) {
            reserve(further);
            System.arraycopy(bytes, start, bytes, start + further, length);
            at += further;
        }
        putVarint(start - 1, length);
        return this;
    }

    /** The bytes that are written so far. */
    public int size() {
        return at;
    }

    /** Returns the message, and is ready for the next. */
    public byte[] finish() {
        return Arrays.copyOf(bytes, takeLength());
    }

    /** The same without a copy, so the next message overwrites it. */
    public Span lend() {
        return new Span(bytes, 0, takeLength());
    }

    private int takeLength() {
        if (depth != 0) {
            throw new IllegalStateException("a message field was not ended");
        }
        int length = at;
        at = 0;
        return length;
    }

    private void tag(int field, int wireType, int contentBytes) {
        reserve(MAX_FIELD_HEAD_BYTES + contentBytes);
        at = putVarint(at, field << 3 | wireType);
    }

    private void reserve(int count) {
        if (count > bytes.length - at) {
            grow(count);
        }
    }

    private void grow(int count) {
        bytes = Arrays.copyOf(bytes, 2 * (at + count));
    }

    /** Returns the index after it. */
    private int putVarint(int index, long value) {
        if ((value & ~0x7FL) != 0) {
            return putLongVarint(index, value);
        }
        bytes[index] = (byte) value;
        return index + 1;
    }

    private int putLongVarint(int index, long value) {
        int next = index;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[next++] = (byte) (rest | 0x80);
        }
        bytes[next] = (byte) rest;
        return next + 1;
    }
}
