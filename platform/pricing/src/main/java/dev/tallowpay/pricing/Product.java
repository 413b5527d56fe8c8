package dev.tallowpay.pricing;

import dev.tallowpay.rpc.wire.Span;

/** A product's name in the store: its merchant's id, a zero byte, which no id contains, and its SKU. */
final class Product {
    private static final byte SEPARATOR = 0;
    private static final Span BETWEEN = Span.of(new byte[] {SEPARATOR});

    private Product() {}

    static Span name(Span merchant, Span sku) {
        return Span.join(merchant, BETWEEN, sku);
    }

    static String name(String merchant, String sku) {
        return name(Span.of(merchant), Span.of(sku)).text();
    }

    static Span merchant(Span name) {
        return name.first(name.indexOf(SEPARATOR));
    }

    static Span sku(Span name) {
        return name.skip(name.indexOf(SEPARATOR) + 1);
    }
}
