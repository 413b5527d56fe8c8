package dev.tallowpay.pricing;

import dev.tallowpay.domain.PricedCheckout;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.OrderLine;

/** Writes the store's {@link Checkout} into a {@link PricedCheckout}, so that the ledger need only pass it on. */
final class OrderWriter {
    private OrderWriter() {}

    static FieldWriter merchantOnly(FieldWriter out, BasketView basket) {
        return begin(out, basket).end();
    }

    static FieldWriter whole(
            FieldWriter out,
            BasketView basket,
            Lookup.Prices prices,
            Span reference,
            long clearCart,
            long clearBought,
            Span terms) {
        return lines(begin(out, basket), Checkout.LINES_FIELD_NUMBER, basket, prices)
                .span(Checkout.REFERENCE_FIELD_NUMBER, reference)
                .integer(Checkout.HOLD_S_FIELD_NUMBER, prices.terms().holdSeconds())
                .integer(Checkout.CLEAR_CART_FIELD_NUMBER, clearCart)
                .span(Checkout.TERMS_FIELD_NUMBER, terms)
                .integer(Checkout.CLEAR_BOUGHT_FIELD_NUMBER, clearBought)
                .end();
    }

    /** A quote has the same lines. */
    static FieldWriter lines(FieldWriter out, int field, BasketView basket, Lookup.Prices prices) {
        for (int i = 0; i < basket.lines().size(); i++) {
            BasketView.Line line = basket.lines().get(i);
            out.begin(field)
                    .span(OrderLine.SKU_FIELD_NUMBER, line.sku())
                    .integer(OrderLine.QUANTITY_FIELD_NUMBER, line.quantity())
                    .integer(OrderLine.PRICE_FIELD_NUMBER, prices.each()[i])
                    .end();
        }
        return out;
    }

    private static FieldWriter begin(FieldWriter out, BasketView basket) {
        return out.begin(PricedCheckout.ORDER_FIELD_NUMBER).span(Checkout.MERCHANT_FIELD_NUMBER, basket.merchant());
    }
}
