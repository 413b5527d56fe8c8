package dev.tallowpay.pricing;

import dev.tallowpay.rpc.wire.Span;

/** A product's name in the store: its merchant's id, a zero byte, which no id contains, and its SKU. */
final class Product {
    private static final char SEPARATOR = '\0';
    private static final Span SEPARATOR_IN_UTF8 = Span.of(String.valueOf(SEPARATOR));

    private Product() {}

    static String name(String merchant, String sku) {
        return merchant + SEPARATOR + sku;
    }

    static Span name(Span merchant, Span sku) {
        return Span.join(merchant, SEPARATOR_IN_UTF8, sku);
    }

    static String merchant(String name) {
        return name.substring(0, name.indexOf(SEPARATOR));
    }

    static String sku(String name) {
        return name.substring(name.indexOf(SEPARATOR) + 1);
    }
}
