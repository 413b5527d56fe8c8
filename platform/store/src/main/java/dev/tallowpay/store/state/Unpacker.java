package dev.tallowpay.store.state;

import com.google.protobuf.CodedInputStream;
import java.util.Arrays;

/** Reads what a {@link Packer} wrote. */
final class Unpacker {
    private final byte[] bytes;
    private int at;

    Unpacker(byte[] bytes) {
        this.bytes = bytes;
    }

    int position() {
        return at;
    }

    long unsigned() {
        long number = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = bytes[at++];
            number |= (next & 0x7FL) << shift;
            if (next >= 0) {
                break;
            }
        }
        return number;
    }

    long signed() {
        return CodedInputStream.decodeZigZag64(unsigned());
    }

    long fixed(int width) {
        long number = 0;
        for (int i = 0; i < width; i++) {
            number = (number << Byte.SIZE) | (bytes[at++] & 0xFF);
        }
        return number;
    }

    byte[] raw(int length) {
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    byte[] counted() {
        return raw((int) unsigned());
    }
}
