package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderLine;

/**
 * An order's amount, and the fields of its {@link Entry} after the serial, as {@linkplain ColumnWriter columns}.
 *
 * <pre>
 *            text                                        noise
 * details    line* 0 amount-less-the-lines other-fields
 * line       1+sku_bytes sku quantity                    price
 * </pre>
 */
final class PackedDetails {
    private static final int NO_MORE_LINES = 0;

    private PackedDetails() {}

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

    /** Adds the fields to the message that is being written, and returns the amount. */
    static long read(ColumnReader in, Chunks out) {
        Fields text = in.text();
        long amount = 0;
        for (int head = (int) text.number(); head != NO_MORE_LINES; head = (int) text.number()) {
            Span sku = text.next(head - 1);
            long quantity = text.number();
            long price = in.noise().number();
            putLine(out, sku, quantity, price);
            amount += quantity * price;
        }
        amount += text.signed();
        int others = (int) text.number();
        if (others != 0) {
            Span fields = text.next(others);
            out.room(others);
            out.at = fields.copyTo(out.bytes, out.at);
        }
        return amount;
    }

    private static void putLine(Chunks out, Span sku, long quantity, long price) {
        out.room(sku.length());
        byte[] bytes = out.bytes;
        int length = fieldBytes(sku.length()) + sku.length() + fieldBytes(quantity) + fieldBytes(price);
        int at = Puts.begin(bytes, out.at, Entry.LINES_FIELD_NUMBER, length);
        at = Puts.span(bytes, at, OrderLine.SKU_FIELD_NUMBER, sku);
        at = Puts.number(bytes, at, OrderLine.QUANTITY_FIELD_NUMBER, quantity);
        out.at = Puts.number(bytes, at, OrderLine.PRICE_FIELD_NUMBER, price);
    }

    private static int fieldBytes(long varint) {
        return varint == 0 ? 0 : Puts.headBytes(varint);
    }
}
