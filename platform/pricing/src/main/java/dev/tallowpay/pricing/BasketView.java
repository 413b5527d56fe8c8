package dev.tallowpay.pricing;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Item;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Offer;
import java.util.ArrayList;
import java.util.List;

/** A {@link Basket} where it lies. */
record BasketView(Span merchant, List<Line> lines) {
    /** Most baskets have no more. */
    private static final int USUAL_LINES = 4;

    record Line(Span sku, long quantity) {}

    static BasketView of(Span basket) {
        Span merchant = Span.EMPTY;
        List<Line> lines = new ArrayList<>(USUAL_LINES);
        for (var field = new FieldReader(basket); field.next(); ) {
            switch (field.number()) {
                case Basket.MERCHANT_FIELD_NUMBER -> merchant = field.span();
                case Basket.ITEMS_FIELD_NUMBER -> lines.add(line(field));
                default -> {}
            }
        }
        return new BasketView(merchant, lines);
    }

    private static Line line(FieldReader field) {
        Span sku = Span.EMPTY;
        long quantity = 0;
        int outer = field.enter();
        while (field.next()) {
            switch (field.number()) {
                case Item.SKU_FIELD_NUMBER -> sku = field.span();
                case Item.QUANTITY_FIELD_NUMBER -> quantity = field.integer();
                default -> {}
            }
        }
        field.leave(outer);
        return new Line(sku, quantity);
    }

    /** The basket of one {@link CartLine}. */
    static BasketView ofCartLine(Span line) {
        return new BasketView(
                FieldReader.spanOf(line, CartLine.MERCHANT_FIELD_NUMBER),
                List.of(new Line(
                        FieldReader.spanOf(line, CartLine.SKU_FIELD_NUMBER),
                        FieldReader.integerOf(line, CartLine.QUANTITY_FIELD_NUMBER))));
    }

    /** A line's {@link ProductName}. */
    Span product(int line) {
        return ProductName.of(merchant, lines.get(line).sku);
    }

    /** As the store is asked for them. */
    List<Offer> products() {
        Offer.Builder product = Offer.newBuilder().setMerchant(merchant.text());
        return lines.stream()
                .map(line -> product.setSku(line.sku.text()).build())
                .toList();
    }

    /** The limits on lines, quantities and prices keep this within a long. */
    long total(Lookup.Prices prices) {
        long total = 0;
        for (int line = 0; line < lines.size(); line++) {
            total += prices.each()[line] * lines.get(line).quantity;
        }
        return total;
    }
}
