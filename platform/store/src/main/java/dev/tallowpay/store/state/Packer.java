package dev.tallowpay.store.state;

import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;

/** Writes numbers and bytes end to end into an array that it reuses. {@link Unpacker} reads them. */
final class Packer {
    private static final int LONGEST_NUMBER = 10;

    private byte[] bytes = new byte[512];
    private int size;

    /** Valid up to {@link #size}, and until the next write. */
    byte[] array() {
        return bytes;
    }

    int size() {
        return size;
    }

    Packer clear() {
        size = 0;
        return this;
    }

    /** Seven bits to a byte, lowest first. */
    Packer unsigned(long number) {
        makeRoom(LONGEST_NUMBER);
        long left = number;
        for (; (left & ~0x7FL) != 0; left >>>= 7) {
            bytes[size++] = (byte) (left | 0x80);
        }
        bytes[size++] = (byte) left;
        return this;
    }

    Packer signed(long number) {
        return unsigned(CodedOutputStream.encodeZigZag64(number));
    }

    /** The lowest bytes of a number, highest first. */
    Packer fixed(long number, int width) {
        makeRoom(width);
        for (int shift = (width - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            bytes[size++] = (byte) (number >>> shift);
        }
        return this;
    }

    Packer raw(byte[] source, int from, int until) {
        makeRoom(until - from);
        System.arraycopy(source, from, bytes, size, until - from);
        size += until - from;
        return this;
    }

    Packer counted(byte[] source) {
        return unsigned(source.length).raw(source, 0, source.length);
    }

    Packer counted(Packer source) {
        return unsigned(source.size).raw(source.bytes, 0, source.size);
    }

    private void makeRoom(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (size + more));
        }
    }
}
