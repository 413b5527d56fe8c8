package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.harness.load.http.Ascii;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.function.IntUnaryOperator;

/** Words each kind of request as the public API wants it. Callers are owners, coded as in {@link Names}. */
final class Asks {
    private final Catalog catalog;
    private final IntUnaryOperator cartMerchants;
    private final String skuPrefix;

    Asks(Catalog catalog, IntUnaryOperator cartMerchants, int part) {
        this.catalog = catalog;
        this.cartMerchants = cartMerchants;
        skuPrefix = skuPrefix(part);
    }

    Ask checkout(int shopper, int merchant, int first, int lines, long total) {
        return withBasket(Kind.CHECKOUT, first, lines, record(shopper, merchant).setAmount(total));
    }

    /** Buys one of a product that need not be in the catalog proper. */
    Ask checkoutOfOne(int shopper, int merchant, int product, long price) {
        return checkoutOfOne(shopper, merchant, product, price, "");
    }

    private Ask checkoutOfOne(int shopper, int merchant, int product, long price, String options) {
        String body = "{\"merchant\":\"" + Names.id(merchant) + "\",\"items\":[{\"sku\":\"" + skuPrefix + product
                + "\",\"quantity\":1}]," + options + "\"expected_total\":";
        return ask(
                Kind.CHECKOUT,
                shopper,
                "POST",
                "/v1/checkouts",
                body,
                record(shopper, merchant).setProduct(product).setAmount(price));
    }

    Ask limitedCheckout(int shopper, int merchant) {
        String options = "\"reference\":\"" + Sale.reference(shopper) + "\",\"clear_cart\":true,";
        return checkoutOfOne(shopper, merchant, catalog.limitedProduct(), Sale.PRICE, options);
    }

    /** Puts this machine's limited product on sale. */
    Ask openSale(int merchant) {
        Sale sale = catalog.sale();
        String body = "{\"price\":" + Sale.PRICE + (sale.heldBy(merchant) ? ",\"hold_s\":" + sale.holdS() : "")
                + ",\"stock\":";
        return ask(
                Kind.PRICE_CHANGE,
                merchant,
                "PUT",
                limitedProduct(skuPrefix),
                body,
                record(merchant, merchant).setAmount(sale.stock()));
    }

    Ask restock(int merchant, int units) {
        return ask(
                Kind.RESTOCK,
                merchant,
                "POST",
                limitedProduct(skuPrefix) + "/stock",
                "{\"change\":",
                record(merchant, merchant).setAmount(units));
    }

    /** Of any machine's limited product. */
    Ask stock(int merchant, int part) {
        return ask(Kind.PRODUCTS, merchant, "GET", limitedProduct(skuPrefix(part)), "", record(merchant, merchant));
    }

    Ask capture(Placed order, long amount) {
        return ask(
                Kind.CAPTURE,
                order.merchant(),
                "POST",
                "/v1/orders/" + order.id() + "/capture",
                "{\"amount\":",
                about(order).setAmount(amount));
    }

    Ask voidHold(Placed order) {
        return ask(Kind.VOID, order.merchant(), "POST", "/v1/orders/" + order.id() + "/void", "", about(order));
    }

    /** The record says what the order must hold. */
    Ask order(Placed order, int reader) {
        Request.Builder record = about(order)
                .setAmount(order.total())
                .setProduct(order.product())
                .setLines(order.lines());
        return ask(Kind.ORDER_READ, reader, "GET", "/v1/orders/" + order.id(), "", record);
    }

    Ask payout(int shopper, int operator, long amount) {
        String body = "{\"operator\":\"" + Names.id(operator) + "\",\"amount\":";
        return ask(
                Kind.PAYOUT,
                shopper,
                "POST",
                "/v1/payouts",
                body,
                record(shopper, operator).setAmount(amount));
    }

    Ask quote(int shopper, int merchant, int first, int lines) {
        return withBasket(Kind.QUOTE, first, lines, record(shopper, merchant));
    }

    Ask cartAdd(int shopper, int product, int quantity) {
        int merchant = cartMerchants.applyAsInt(shopper);
        String body =
                "{\"merchant\":\"" + Names.id(merchant) + "\",\"sku\":\"" + skuPrefix + product + "\",\"quantity\":";
        Request.Builder record = record(shopper, merchant).setProduct(product).setAmount(quantity);
        return ask(Kind.CART_ADD, shopper, "POST", "/v1/cart/items", body, record);
    }

    Ask cartRemove(int shopper, int product) {
        return cartLine(Kind.CART_REMOVE, shopper, product, 0);
    }

    Ask cartSet(int shopper, int product, int quantity) {
        return cartLine(Kind.CART_SET, shopper, product, quantity);
    }

    private Ask cartLine(Kind kind, int shopper, int product, int quantity) {
        int merchant = cartMerchants.applyAsInt(shopper);
        String path = "/v1/cart/items/" + Names.id(merchant) + "/" + skuPrefix + product;
        Request.Builder record = record(shopper, merchant).setProduct(product).setAmount(quantity);
        return kind == Kind.CART_SET
                ? ask(kind, shopper, "PUT", path, "{\"quantity\":", record)
                : ask(kind, shopper, "DELETE", path, "", record);
    }

    Ask cart(int shopper) {
        return ask(Kind.CART_READ, shopper, "GET", "/v1/cart", "", record(shopper, cartMerchants.applyAsInt(shopper)));
    }

    Ask balance(int owner) {
        return ask(Kind.BALANCE, owner, "GET", "/v1/account", "", record(owner, owner));
    }

    /** A page of orders, products or events. */
    Ask page(Kind kind, int owner, Cursor after, int size) {
        String from = after.text().isEmpty() ? "" : "&after=" + URLEncoder.encode(after.text(), StandardCharsets.UTF_8);
        String list = switch (kind) {
            case ORDERS -> "/v1/orders?";
            case NEWEST_ORDERS -> "/v1/orders?order=newest&";
            case PRODUCTS -> "/v1/products?";
            case EVENT_WAIT -> "/v1/events?wait_ms=500&";
            default -> "/v1/events?";
        };
        String path = list + "limit=" + size + from;
        return ask(kind, owner, "GET", path, "", record(owner, owner).setAmount(after.sequence()));
    }

    Ask refund(int merchant, int shopper, String orderId, long amount) {
        Request.Builder record =
                record(shopper, merchant).setAbout(Names.hash(orderId)).setAmount(amount);
        return ask(
                Kind.REFUND, merchant, "POST", "/v1/refunds", "{\"order_id\":\"" + orderId + "\",\"amount\":", record);
    }

    Ask topUp(int operator, int shopper, long amount) {
        String body = "{\"shopper\":\"" + Names.id(shopper) + "\",\"amount\":";
        return ask(
                Kind.TOP_UP,
                operator,
                "POST",
                "/v1/top-ups",
                body,
                record(shopper, operator).setAmount(amount));
    }

    Ask price(int merchant, int product, long price) {
        Request.Builder record = record(merchant, merchant).setProduct(product).setAmount(price);
        return ask(Kind.PRICE_CHANGE, merchant, "PUT", "/v1/products/" + skuPrefix + product, "{\"price\":", record);
    }

    /** A step in the life of a product that nobody buys. */
    Ask shortLived(Kind kind, int merchant, int product, long price) {
        String path = "/v1/products/new-" + skuPrefix + product;
        Request.Builder record = record(merchant, merchant).setProduct(product).setAmount(price);
        return kind == Kind.NEW_PRODUCT
                ? ask(kind, merchant, "PUT", path, "{\"price\":", record)
                : ask(kind, merchant, kind.write() ? "DELETE" : "GET", path, "", record);
    }

    /** Looks up, or closes, the key of an earlier request. */
    Ask key(Written write, boolean close) {
        String path = "/v1/keys/" + Names.key(write.id(), write.offerId()) + (close ? "/close" : "");
        Request.Builder record = record(write.shopper(), write.caller()).setAbout(write.id());
        return ask(Kind.KEY_POLL, write.caller(), close ? "POST" : "GET", path, "", record);
    }

    /** Of one part of the marketplace's feed. */
    Ask shopFeed(String after, int part, int parts) {
        String path = "/v1/feed?wait_ms=500&part=" + part + "&parts=" + parts + "&after=" + after;
        return ask(Kind.EVENTS, Names.MARKETPLACE, "GET", path, "", record(Names.MARKETPLACE, Names.MARKETPLACE));
    }

    String sku(int product) {
        return skuPrefix + product;
    }

    /** Parsing the times of events costs the generator too much for other runs. */
    boolean readsTimes() {
        return catalog.sale().on();
    }

    /** The product that a SKU names, or -1. */
    int product(String sku) {
        return sku.startsWith(skuPrefix) ? Names.number(sku, skuPrefix.length()) : -1;
    }

    void writeBasket(Request.Builder record, Ascii text) {
        text.add("{\"merchant\":\"").add(Names.id(record.getCounterpart())).add("\",\"items\":[");
        for (int line = 0; line < record.getLines(); line++) {
            int product = catalog.product(record.getProduct(), line);
            text.add(line == 0 ? "{\"sku\":\"" : ",{\"sku\":\"").add(skuPrefix).decimal(product);
            text.add("\",\"quantity\":").decimal(Catalog.quantity(product)).add('}');
        }
        text.add(']');
    }

    private static Ask withBasket(Kind kind, int first, int lines, Request.Builder record) {
        return withBasket(record.setKind(kind.ordinal()).setProduct(first).setLines(lines));
    }

    /** The record of a checkout or a quote says all that there is to say. */
    static Ask withBasket(Request.Builder record) {
        return record.getKind() == Kind.QUOTE.ordinal()
                ? new Ask(Kind.QUOTE, record.getShopper(), "POST", "/v1/quotes", true, "}", record)
                : new Ask(
                        Kind.CHECKOUT,
                        record.getShopper(),
                        "POST",
                        "/v1/checkouts",
                        true,
                        ",\"expected_total\":",
                        record);
    }

    private static String skuPrefix(int part) {
        return "p" + part + "-";
    }

    private String limitedProduct(String prefix) {
        return "/v1/products/" + prefix + catalog.limitedProduct();
    }

    static Request.Builder about(Placed order) {
        return record(order.write().shopper(), order.merchant()).setAbout(Names.hash(order.id()));
    }

    static Request.Builder record(int shopper, int counterpart) {
        return Request.newBuilder().setShopper(shopper).setCounterpart(counterpart);
    }

    static Ask ask(Kind kind, int caller, String method, String path, String body, Request.Builder record) {
        return new Ask(kind, caller, method, path, false, body, record.setKind(kind.ordinal()));
    }

    /** A place in a list, and the sequence number of the event before it. */
    record Cursor(String text, long sequence) {
        static final Cursor START = new Cursor("", 0);
    }

    /** An order, with its basket as in the history. */
    record Placed(Written write, int merchant, String id, long total, int product, int lines) {
        static Placed by(Ask checkout, Body receipt) {
            Request.Builder record = checkout.record();
            return new Placed(
                    Written.by(checkout),
                    record.getCounterpart(),
                    receipt.orderId,
                    record.getAmount(),
                    record.getProduct(),
                    record.getLines());
        }
    }

    /** Enough of an earlier write to ask about its key. */
    record Written(long id, String offerId, int caller, int shopper) {
        static Written by(Ask ask) {
            Request.Builder record = ask.record();
            return new Written(record.getId(), record.getOfferId(), ask.caller(), record.getShopper());
        }
    }
}
