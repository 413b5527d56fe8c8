package dev.tallowpay.store.history.segment;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static dev.tallowpay.rpc.wire.Puts.LONG;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import java.util.Arrays;

/** Bytes that are being written. Only the methods that say so make room themselves. Fields' numbers are below 16. */
final class BlockBuffer {
    /** For the heads of some fields, a frame's checksum, and writes of whole words. */
    private static final int SPARE_BYTES = 128;

    private static final long FOLLOWED = 0x8080808080808080L;
    private static final int VARINT_BITS = 7;

    byte[] bytes;
    int size;

    BlockBuffer(int capacity) {
        bytes = new byte[capacity];
    }

    void makeRoom(int more) {
        if (size + more + SPARE_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (size + more + SPARE_BYTES));
        }
    }

    /** Good until the next change. */
    Span span() {
        return new Span(bytes, 0, size);
    }

    void put(int value) {
        bytes[size++] = (byte) value;
    }

    void copy(byte[] source, int from, int until) {
        System.arraycopy(source, from, bytes, size, until - from);
        size += until - from;
    }

    /** At most 16 bytes, though the source must have all 16. */
    void copyShort(byte[] source, int from, int length) {
        LONG.set(bytes, size, (long) LONG.get(source, from));
        LONG.set(bytes, size + Long.BYTES, (long) LONG.get(source, from + Long.BYTES));
        size += length;
    }

    /** Its length, and then the bytes. */
    void copyCounted(byte[] source, int from, int until) {
        varint(until - from);
        copy(source, from, until);
    }

    /** Without a branch on its length, which prices and times would mispredict. */
    void varint(long value) {
        if (value >>> (Long.BYTES * VARINT_BITS) != 0) {
            longestVarint(value);
            return;
        }
        long spread = Long.expand(value, ~FOLLOWED);
        long followed = FOLLOWED & (Long.MAX_VALUE >>> Long.numberOfLeadingZeros(spread | 1));
        LONG.set(bytes, size, spread | followed);
        size += 1 + Long.bitCount(followed);
    }

    private void longestVarint(long value) {
        put((int) value | 1 << VARINT_BITS);
        varint(value >>> VARINT_BITS);
    }

    /** Puts a varint in the one byte that was left for it there. What follows is moved if it needs more. */
    void fill(int at, int value) {
        if (value >>> VARINT_BITS == 0) {
            bytes[at] = (byte) value;
        } else {
            fillAndMove(at, value);
        }
    }

    private void fillAndMove(int at, int value) {
        int further = Puts.headBytes(value) - 2;
        System.arraycopy(bytes, at + 1, bytes, at + 1 + further, size - at - 1);
        size += further;
        for (int i = 0; i <= further; i++) {
            bytes[at + i] =
                    (byte) (((value >>> (i * VARINT_BITS)) & Byte.MAX_VALUE) | (i < further ? Byte.MIN_VALUE : 0));
        }
    }

    /** Leaves a byte for the length of what is written until {@link #end} is given the result. */
    int begin() {
        return size++;
    }

    /** The same, for a field. */
    int begin(int field) {
        put((field << 3) | WIRETYPE_LENGTH_DELIMITED);
        return begin();
    }

    void end(int begun) {
        fill(begun, size - begun - 1);
    }

    /** It makes room. */
    void field(int field, byte[] contents, int from, int until) {
        makeRoom(until - from);
        put((field << 3) | WIRETYPE_LENGTH_DELIMITED);
        copyCounted(contents, from, until);
    }

    /** Leaves out a zero. */
    void number(int field, long value) {
        if (value != 0) {
            put((field << 3) | WIRETYPE_VARINT);
            varint(value);
        }
    }
}
