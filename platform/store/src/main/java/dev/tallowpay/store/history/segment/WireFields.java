package dev.tallowpay.store.history.segment;

import com.google.protobuf.WireFormat;
import dev.tallowpay.rpc.wire.Span;

/** Steps through the fields of a message that this store wrote, in place. They must all be varints or have a length. */
final class WireFields {
    byte[] bytes;
    private int limit;

    int number;
    long varint;

    /** Where the field's contents begin, and where they end. */
    int from;

    int until;

    WireFields(byte[] bytes, int from, int until) {
        this.bytes = bytes;
        this.until = from;
        limit = until;
    }

    /** Begins again, with another message. */
    void reset(byte[] array, int first, int end) {
        bytes = array;
        until = first;
        limit = end;
    }

    /** Fields' numbers are below 16, so a tag is one byte. */
    boolean next() {
        int at = until;
        if (at == limit) {
            return false;
        }
        int tag = bytes[at];
        long value = bytes[at + 1];
        number = tag >> 3;
        from = at + 2;
        varint = value < 0 ? readLongVarint(at + 1) : value;
        until = from + ((tag & WireFormat.WIRETYPE_LENGTH_DELIMITED) >> 1) * (int) varint;
        return true;
    }

    private boolean nextIs(int field) {
        return until != limit && bytes[until] >> 3 == field;
    }

    /** Steps to this field if it is next, and returns its number. Otherwise 0. */
    long numberOf(int field) {
        if (!nextIs(field)) {
            return 0;
        }
        next();
        return varint;
    }

    /** Likewise, and returns where its contents begin. They end at {@link #until}, so a missing field has none. */
    int contentsOf(int field) {
        if (!nextIs(field)) {
            return until;
        }
        next();
        return from;
    }

    WireFields inner() {
        return new WireFields(bytes, from, until);
    }

    /** Of the field's contents. */
    Span span() {
        return new Span(bytes, from, until - from);
    }

    private long readLongVarint(int first) {
        long value = 0;
        for (int at = first, shift = 0; ; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                from = at;
                return value;
            }
        }
    }
}
