package dev.tallowpay.pricing;

import java.util.ArrayList;
import java.util.List;

/** A product's name in the store: its merchant's id, a zero byte, which no id contains, and its SKU. */
final class Product {
    private static final char SEPARATOR = '\0';

    private Product() {}

    static String name(String merchant, String sku) {
        return merchant + SEPARATOR + sku;
    }

    static List<String> names(String merchant, List<String> skus) {
        List<String> names = new ArrayList<>(skus.size());
        for (String sku : skus) {
            names.add(name(merchant, sku));
        }
        return names;
    }

    static String merchant(String name) {
        return name.substring(0, name.indexOf(SEPARATOR));
    }

    static String sku(String name) {
        return name.substring(name.indexOf(SEPARATOR) + 1);
    }
}
