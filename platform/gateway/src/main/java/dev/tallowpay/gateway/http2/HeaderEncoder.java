package dev.tallowpay.gateway.http2;

import io.netty.util.AsciiString;
import java.util.Arrays;

/**
 * Builds header blocks (RFC 7541), one at a time. It adds nothing to the peer's table and does not compress, so it keeps
 * no state between blocks, serves any number of connections, and costs little more than a copy.
 */
public final class HeaderEncoder {
    /** A field's name, encoded once. */
    public static final class Name {
        private final byte[] encoded;

        public Name(CharSequence lowerCase) {
            HeaderEncoder encoder = new HeaderEncoder();
            int index = HeaderTable.staticIndexOf(lowerCase);
            encoder.integer(0x0f, index);
            if (index == 0) {
                encoder.text(lowerCase);
            }
            encoded = encoder.encoded();
        }
    }

    private static final byte EMPTY_THE_TABLE = 0x20;
    private static final int MAX_INTEGER_BYTES = 6;

    byte[] block = new byte[64];
    int length;

    /**
     * Begins a block.
     *
     * @param first whether it is its connection's first. That one gives up the peer's table, after which no limit that
     *     the peer sets on it needs confirming.
     */
    public HeaderEncoder begin(boolean first) {
        length = 0;
        if (first) {
            block[length++] = EMPTY_THE_TABLE;
        }
        return this;
    }

    /** Each char of the value is one byte on the wire. */
    public HeaderEncoder add(Name name, CharSequence value) {
        add(name.encoded).text(value);
        return this;
    }

    /** Adds what {@link #encoded} gave for another block. */
    public HeaderEncoder add(byte[] fields) {
        makeRoom(fields.length);
        System.arraycopy(fields, 0, block, length, fields.length);
        length += fields.length;
        return this;
    }

    public byte[] encoded() {
        return Arrays.copyOf(block, length);
    }

    private void text(CharSequence text) {
        int size = text.length();
        integer(0x7f, size);
        makeRoom(size);
        if (text instanceof AsciiString ascii) {
            System.arraycopy(ascii.array(), ascii.arrayOffset(), block, length, size);
        } else {
            copy(text.toString(), block, length);
        }
        length += size;
    }

    @SuppressWarnings("deprecation") // For dropping each char's high byte, which is what is wanted here.
    private static void copy(String text, byte[] target, int at) {
        text.getBytes(0, text.length(), target, at);
    }

    private void integer(int prefixMask, int value) {
        makeRoom(MAX_INTEGER_BYTES);
        block[length++] = (byte) Math.min(value, prefixMask);
        if (value >= prefixMask) {
            int rest = value - prefixMask;
            for (; rest >= 0x80; rest >>>= 7) {
                block[length++] = (byte) (rest | 0x80);
            }
            block[length++] = (byte) rest;
        }
    }

    private void makeRoom(int bytes) {
        if (length + bytes > block.length) {
            block = Arrays.copyOf(block, 2 * (length + bytes));
        }
    }
}
