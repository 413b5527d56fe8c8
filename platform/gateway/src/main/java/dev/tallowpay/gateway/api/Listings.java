package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.ProductList;
import dev.tallowpay.domain.SetPrice;
import dev.tallowpay.gateway.json.JsonWriter;
import dev.tallowpay.store.api.v4.Offer;
import dev.tallowpay.store.api.v4.Product;

/** The JSON of a merchant's products. */
final class Listings {
    private Listings() {}

    /** Only what was given, so that a replay of a key from before there was stock has its first body. */
    static void set(JsonWriter json, SetPrice product) {
        json.member("sku", product.getSku()).member("price", product.getPrice());
        if (product.hasStock()) {
            json.member("stock", product.getStock());
        }
        if (product.hasHoldS()) {
            json.member("hold_s", product.getHoldS());
        }
    }

    static void product(JsonWriter json, Product product) {
        json.member("sku", product.getSku()).member("price", product.getPrice());
        if (product.hasStock()) {
            json.member("stock", product.getStock());
        } else {
            json.nullMember("stock");
        }
        if (product.getHoldS() > 0) {
            json.member("hold_s", product.getHoldS());
        }
    }

    static void page(JsonWriter json, ProductList page) {
        json.beginArray("products");
        for (Product product : page.getFound().getProductsList()) {
            product(json.beginObject(), product);
            json.endObject();
        }
        json.endArray();
        json.member("next", Paging.cursorAfter(page.getNext()));
        json.member("more", page.getFound().getMore());
    }

    /** For anybody, so without the stock. */
    static void shown(JsonWriter json, Offer product) {
        json.member("merchant", product.getMerchant())
                .member("sku", product.getSku())
                .member("price", product.getPrice())
                .member("sold_out", product.getSoldOut());
        if (product.getHoldS() > 0) {
            json.member("hold_s", product.getHoldS());
        }
    }
}
