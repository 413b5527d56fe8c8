package dev.tallowpay.store.requests;

import static dev.tallowpay.rpc.wire.Puts.INT;

import dev.tallowpay.rpc.wire.Span;

/** What a {@link ColumnWriter} has written. */
record ColumnReader(Fields text, Fields noise) {
    /** Throws {@link InvalidRequest} if they are malformed. */
    static ColumnReader of(Span columns) {
        Fields.check(columns.length() >= ColumnWriter.HEAD_BYTES);
        int textBytes = (int) INT.get(columns.array(), columns.offset());
        int storedBytes = (int) INT.get(columns.array(), columns.offset() + Integer.BYTES);
        Span body = columns.skip(ColumnWriter.HEAD_BYTES);
        Fields.check(storedBytes >= 0
                && storedBytes <= body.length()
                && storedBytes <= textBytes
                && textBytes <= (long) storedBytes * ColumnWriter.MOST_EXPANSION);
        Span stored = body.first(storedBytes);
        return new ColumnReader(
                new Fields(storedBytes == textBytes ? stored : Compression.expand(stored, textBytes)),
                new Fields(body.skip(storedBytes)));
    }
}
