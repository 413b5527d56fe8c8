package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderLine;
import java.util.Arrays;

/**
 * An order's amount, and the fields of its {@link Entry} after the serial, as {@linkplain ColumnWriter columns}. An object
 * reads them back, one order at a time.
 *
 * <pre>
 *            text                                        noise
 * details    line* 0 amount-less-the-lines other-fields
 * line       1+sku_bytes sku quantity                    price
 * </pre>
 */
final class PackedDetails {
    private static final int NO_MORE_LINES = 0;

    /** Of a line and its three fields. */
    private static final int HEADS_BYTES = 4 * Puts.HEAD_BYTES;

    private byte[] bytes = new byte[256];
    private int at;

    /** The details must have been checked. */
    static void write(ColumnWriter out, Span details, long amount) {
        Fields in = new Fields(details);
        long rest = amount;
        while (in.has(Entry.LINES_FIELD_NUMBER)) {
            int outer = in.enter();
            Span sku = in.has(OrderLine.SKU_FIELD_NUMBER) ? in.bytes() : Span.EMPTY;
            long quantity = in.number(OrderLine.QUANTITY_FIELD_NUMBER);
            long price = in.number(OrderLine.PRICE_FIELD_NUMBER);
            in.leave(outer);
            out.text.number(1L + sku.length());
            out.text.put(sku);
            out.text.number(quantity);
            out.noise.number(price);
            rest -= quantity * price;
        }
        out.text.number(NO_MORE_LINES);
        out.text.signed(rest);
        out.text.withLength(in.rest());
    }

    /** Returns the amount. */
    long read(ColumnReader in) {
        Fields text = in.text();
        long amount = 0;
        at = 0;
        for (int head = (int) text.number(); head != NO_MORE_LINES; head = (int) text.number()) {
            Span sku = text.next(head - 1);
            long quantity = text.number();
            long price = in.noise().number();
            putLine(sku, quantity, price);
            amount += quantity * price;
        }
        amount += text.signed();
        Span others = text.bytes();
        if (others.length() > 0) {
            room(others.length());
            at = others.copyTo(bytes, at);
        }
        return amount;
    }

    /** Those that were last read. */
    Span details() {
        return new Span(bytes, 0, at);
    }

    private void putLine(Span sku, long quantity, long price) {
        room(sku.length());
        int length = fieldBytes(sku.length()) + sku.length() + fieldBytes(quantity) + fieldBytes(price);
        int next = Puts.begin(bytes, at, Entry.LINES_FIELD_NUMBER, length);
        next = Puts.span(bytes, next, OrderLine.SKU_FIELD_NUMBER, sku);
        next = Puts.number(bytes, next, OrderLine.QUANTITY_FIELD_NUMBER, quantity);
        at = Puts.number(bytes, next, OrderLine.PRICE_FIELD_NUMBER, price);
    }

    private static int fieldBytes(long varint) {
        return varint == 0 ? 0 : Puts.headBytes(varint);
    }

    private void room(int contentBytes) {
        if (contentBytes + HEADS_BYTES > bytes.length - at) {
            bytes = Arrays.copyOf(bytes, 2 * (at + contentBytes + HEADS_BYTES));
        }
    }
}
