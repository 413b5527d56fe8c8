package dev.tallowpay.pricing;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Offer;

/** A product's name in a copy: its merchant's id, a zero byte, which no id contains, and its SKU. */
final class ProductName {

    private ProductName() {}

    static Span of(Span merchant, Span sku) {
        byte[] name = new byte[merchant.length() + 1 + sku.length()];
        sku.copyTo(name, merchant.copyTo(name, 0) + 1);
        return Span.of(name);
    }

    static Span of(Offer offer) {
        return of(Span.of(offer.getMerchant()), Span.of(offer.getSku()));
    }
}
