package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Cart;
import dev.tallowpay.store.api.v4.CartLine;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.rows.Edits;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Shoppers' carts, by their owners' keys. An edit copies the other lines as they are. */
public final class Carts {
    private static final int MOST_LINES = 100;
    private static final int MOST_OF_A_LINE = 10_000;

    private final FieldWriter lines = new FieldWriter();
    private final FieldWriter writer = new FieldWriter();
    private final Rows rows;

    public Carts(Rows rows) {
        this.rows = rows;
    }

    public Cart read(byte[] shopper) {
        return Records.parse(Cart.parser(), Edits.of(rows.get(rowOf(shopper))).cartOrEmpty());
    }

    Answer add(byte[] shopper, CartLine line) {
        return change(shopper, line, Integer.toUnsignedLong(line.getQuantity()), true);
    }

    Answer set(byte[] shopper, CartLine line) {
        return change(shopper, line, Integer.toUnsignedLong(line.getQuantity()), false);
    }

    Answer remove(byte[] shopper, CartLine line) {
        change(shopper, line, 0, false);
        return Answers.applied(Applied.newBuilder().setCart(read(shopper)));
    }

    void clear(byte[] shopper) {
        byte[] row = rowOf(shopper);
        Edits edits = Edits.of(rows.get(row));
        if (edits.cartOrEmpty().length() > 0) {
            store(row, edits, Span.EMPTY);
        }
    }

    /** A line keeps the units that it has beyond those that were bought. */
    void takeBought(byte[] shopper, Checkout paid) {
        Map<String, Long> bought = new HashMap<>();
        paid.getLinesList().forEach(line -> bought.merge(line.getSku(), (long) line.getQuantity(), Long::sum));
        byte[] row = rowOf(shopper);
        Edits edits = Edits.of(rows.get(row));
        Span merchant = Span.of(paid.getMerchant());
        boolean changed = false;
        for (FieldReader in = new FieldReader(edits.cartOrEmpty()); in.next(); ) {
            Span line = in.span();
            Span sku = FieldReader.spanOf(line, CartLine.SKU_FIELD_NUMBER);
            Long units =
                    FieldReader.spanOf(line, CartLine.MERCHANT_FIELD_NUMBER).hasBytesOf(merchant)
                            ? bought.get(sku.text())
                            : null;
            if (units == null) {
                lines.presentSpan(Cart.LINES_FIELD_NUMBER, line);
            } else {
                changed = true;
                writeLine(merchant, sku, FieldReader.integerOf(line, CartLine.QUANTITY_FIELD_NUMBER) - units);
            }
        }
        Span left = lines.lend();
        if (changed) {
            store(row, edits, left);
        }
    }

    public void put(byte[] shopper, Cart cart) {
        byte[] row = rowOf(shopper);
        store(row, Edits.of(rows.get(row)), Span.of(cart.toByteArray()));
    }

    private Answer change(byte[] shopper, CartLine line, long units, boolean adds) {
        byte[] row = rowOf(shopper);
        Edits edits = Edits.of(rows.get(row));
        Span cart = edits.cartOrEmpty();
        Span merchant = Span.of(line.getMerchant());
        Span sku = Span.of(line.getSku());
        Place place = placeOf(cart, merchant, sku);
        long quantity = Math.max(0, units + (adds ? place.quantity() : 0));
        if (quantity == 0 && place.isNew()) {
            return Answers.APPLIED;
        }
        if (quantity > MOST_OF_A_LINE || (place.isNew() && place.lines() >= MOST_LINES)) {
            return Answers.declined(Decline.Reason.CART_FULL);
        }
        lines.fields(cart.first(place.from()));
        writeLine(merchant, sku, quantity);
        store(row, edits, lines.fields(cart.skip(place.to())).lend());
        return Answers.APPLIED;
    }

    /** Unless it has no units. */
    private void writeLine(Span merchant, Span sku, long quantity) {
        if (quantity > 0) {
            lines.begin(Cart.LINES_FIELD_NUMBER)
                    .span(CartLine.MERCHANT_FIELD_NUMBER, merchant)
                    .span(CartLine.SKU_FIELD_NUMBER, sku)
                    .integer(CartLine.QUANTITY_FIELD_NUMBER, quantity)
                    .end();
        }
    }

    /** The bytes that a line has in a cart of so many, or where it belongs. */
    private record Place(int from, int to, long quantity, int lines) {
        boolean isNew() {
            return from == to;
        }
    }

    private static Place placeOf(Span cart, Span merchant, Span sku) {
        int from = 0;
        int to = 0;
        long quantity = 0;
        int count = 0;
        int order = -1;
        for (FieldReader in = new FieldReader(cart); in.next(); count++) {
            if (order < 0) {
                Span line = in.span();
                int end = line.offset() + line.length() - cart.offset();
                order = compare(FieldReader.spanOf(line, CartLine.MERCHANT_FIELD_NUMBER), merchant);
                order = order != 0 ? order : compare(FieldReader.spanOf(line, CartLine.SKU_FIELD_NUMBER), sku);
                from = order < 0 ? end : from;
                to = order <= 0 ? end : from;
                quantity = order == 0 ? FieldReader.integerOf(line, CartLine.QUANTITY_FIELD_NUMBER) : 0;
            }
        }
        return new Place(from, to, quantity, count);
    }

    private static int compare(Span one, Span other) {
        return Arrays.compareUnsigned(
                one.array(),
                one.offset(),
                one.offset() + one.length(),
                other.array(),
                other.offset(),
                other.offset() + other.length());
    }

    private void store(byte[] row, Edits edits, Span cart) {
        rows.put(row, new Edits(cart, edits.keyFilter()).toRow(writer));
    }

    private static byte[] rowOf(byte[] shopper) {
        return StorageKeys.row(shopper, RowKind.EDITS);
    }
}
