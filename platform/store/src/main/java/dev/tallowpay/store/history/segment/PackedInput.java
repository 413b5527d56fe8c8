package dev.tallowpay.store.history.segment;

/** A place in a packed block. */
final class PackedInput {
    final byte[] bytes;
    int at;

    PackedInput(byte[] bytes, int at) {
        this.bytes = bytes;
        this.at = at;
    }

    int unsignedByte() {
        return Byte.toUnsignedInt(bytes[at++]);
    }

    long varint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** Passes so many bytes, and returns where they began. */
    int skip(int count) {
        at += count;
        return at - count;
    }

    /** The same, for bytes that follow their length. */
    int skipCounted() {
        return skip((int) varint());
    }
}
