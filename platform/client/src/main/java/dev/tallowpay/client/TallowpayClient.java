package dev.tallowpay.client;

import dev.tallowpay.client.Messages.Account;
import dev.tallowpay.client.Messages.AccountId;
import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Capture;
import dev.tallowpay.client.Messages.Cart;
import dev.tallowpay.client.Messages.CartAddition;
import dev.tallowpay.client.Messages.CartLine;
import dev.tallowpay.client.Messages.Checkout;
import dev.tallowpay.client.Messages.Events;
import dev.tallowpay.client.Messages.FeedPage;
import dev.tallowpay.client.Messages.Funded;
import dev.tallowpay.client.Messages.KeyState;
import dev.tallowpay.client.Messages.Offer;
import dev.tallowpay.client.Messages.OfferTerms;
import dev.tallowpay.client.Messages.OfferedCheckout;
import dev.tallowpay.client.Messages.Order;
import dev.tallowpay.client.Messages.Orders;
import dev.tallowpay.client.Messages.Payout;
import dev.tallowpay.client.Messages.Price;
import dev.tallowpay.client.Messages.Product;
import dev.tallowpay.client.Messages.Products;
import dev.tallowpay.client.Messages.Quote;
import dev.tallowpay.client.Messages.Receipt;
import dev.tallowpay.client.Messages.Refund;
import dev.tallowpay.client.Messages.Revoked;
import dev.tallowpay.client.Messages.ShownProduct;
import dev.tallowpay.client.Messages.Stock;
import dev.tallowpay.client.Messages.TopUp;
import dev.tallowpay.client.Messages.Voided;
import dev.tallowpay.overload.CallDates;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The whole API, for one caller. Each method only prepares a {@link Call}, or a {@link Write} with a new key.
 * Thread-safe; keep one for the life of the program.
 */
public final class TallowpayClient {
    /** A gateway refuses a longer {@code wait_ms}. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

    /** The cursor of a list's first page. */
    public static final String FROM_START = "";

    private final Gateways gateways;

    public TallowpayClient(ClientSettings settings) {
        this(new Gateways(settings));
    }

    TallowpayClient(Gateways gateways) {
        this.gateways = gateways;
    }

    /** Makes the product an unlimited one without a hold, whatever it was. */
    public Write<Price> setPrice(String sku, long price) {
        return putProduct(new Product(sku, price));
    }

    /** Replaces all of the product. While it is being sold, use {@link #changePrice} and {@link #changeStock}. */
    public Write<Price> putProduct(Product product) {
        record Body(
                long price, @Nullable Long stock, @Nullable Long holdS) {}
        return write(
                "PUT",
                productAt(product.sku()),
                Json.write(new Body(product.price(), product.stock(), product.holdS())),
                Price.class);
    }

    /** Leaves the stock and the hold as they are. The product must exist. */
    public Write<Price> changePrice(String sku, long price) {
        return write("POST", Target.of("/v1/products/%s/price", sku), Json.write(Map.of("price", price)), Price.class);
    }

    public Write<Stock> changeStock(String sku, long change) {
        return write(
                "POST", Target.of("/v1/products/%s/stock", sku), Json.write(Map.of("change", change)), Stock.class);
    }

    public Write<Product> removeProduct(String sku) {
        return write("DELETE", productAt(sku), "", Product.class);
    }

    public Call<Product> product(String sku) {
        return get(productAt(sku), Product.class);
    }

    /** Any merchant's, for any caller. */
    public Call<ShownProduct> showProduct(String merchant, String sku) {
        return get(Target.of("/v1/merchants/%s/products/%s", merchant, sku), ShownProduct.class);
    }

    public Call<Products> products(String after, int limit) {
        return get(Target.of("/v1/products?after=%s&limit=" + limit, after), Products.class);
    }

    public Call<Quote> quote(Basket basket) {
        return new Call<>(
                gateways, new Request<>("POST", Target.of("/v1/quotes"), false, null, Json.write(basket), Quote.class));
    }

    public Write<CartAddition> addToCart(String merchant, String sku, long quantity) {
        return write(
                "POST",
                Target.of("/v1/cart/items"),
                Json.write(new CartLine(merchant, sku, quantity)),
                CartAddition.class);
    }

    /** A quantity of 0 removes the line. */
    public Write<CartLine> setCartLine(String merchant, String sku, long quantity) {
        return write(
                "PUT",
                Target.of("/v1/cart/items/%s/%s", merchant, sku),
                Json.write(Map.of("quantity", quantity)),
                CartLine.class);
    }

    public Write<Cart> removeFromCart(String merchant, String sku) {
        return write("DELETE", Target.of("/v1/cart/items/%s/%s", merchant, sku), "", Cart.class);
    }

    public Call<Cart> cart() {
        return get(Target.of("/v1/cart"), Cart.class);
    }

    /** Pays for the basket if it costs exactly {@code expectedTotal}, and is declined otherwise. */
    public Write<Receipt> checkout(Basket basket, long expectedTotal) {
        return checkout(new Checkout(basket, expectedTotal));
    }

    public Write<Receipt> checkout(Checkout checkout) {
        Basket basket = checkout.basket();
        Map<String, Object> body = new HashMap<>(Map.of(
                "merchant", basket.merchant(), "items", basket.items(), "expected_total", checkout.expectedTotal()));
        addClearing(body, checkout.clearCart(), checkout.clearBought());
        return pay("/v1/checkouts", body, checkout.reference(), Receipt.class);
    }

    /** For an operator. It prices the items, and stores nothing. */
    public Call<Offer> makeOffer(OfferTerms terms) {
        return new Call<>(
                gateways, new Request<>("POST", Target.of("/v1/offers"), false, null, Json.write(terms), Offer.class));
    }

    /** Its key is the offer's id, and no other will do. So however many of these are made, the offer pays once. */
    public Write<Receipt> checkout(Offer offer) {
        return checkout(new OfferedCheckout(offer.id(), offer.offer()));
    }

    public Write<Receipt> checkout(OfferedCheckout checkout) {
        Map<String, Object> body = new HashMap<>(Map.of("offer", checkout.offer()));
        addClearing(body, checkout.clearCart(), checkout.clearBought());
        return pay("/v1/checkouts", body, checkout.reference(), Receipt.class).withKey(checkout.id());
    }

    /** For an operator: pays an unfunded card order from its own account. The reference may be empty. */
    public Write<Funded> fund(String orderId, String reference) {
        return write(
                "POST",
                Target.of("/v1/orders/%s/fund", orderId),
                Json.write(Map.of("reference", reference)),
                Funded.class);
    }

    /** Takes so much of a held order, and gives the rest back. */
    public Write<Capture> capture(String orderId, long amount) {
        return write(
                "POST",
                Target.of("/v1/orders/%s/capture", orderId),
                Json.write(Map.of("amount", amount)),
                Capture.class);
    }

    public Write<Voided> voidHold(String orderId) {
        return write("POST", Target.of("/v1/orders/%s/void", orderId), "", Voided.class);
    }

    public Write<Refund> refund(String orderId, long amount) {
        return refund(orderId, amount, "");
    }

    public Write<Refund> refund(String orderId, long amount, String reference) {
        return pay("/v1/refunds", Map.of("order_id", orderId, "amount", amount), reference, Refund.class);
    }

    public Write<TopUp> topUp(String shopper, long amount) {
        return topUp(shopper, amount, "");
    }

    public Write<TopUp> topUp(String shopper, long amount, String reference) {
        return pay("/v1/top-ups", Map.of("shopper", shopper, "amount", amount), reference, TopUp.class);
    }

    public Write<Payout> payout(String operator, long amount, String reference) {
        return pay("/v1/payouts", Map.of("operator", operator, "amount", amount), reference, Payout.class);
    }

    /** For an operator: ends the tokens that a subject, such as {@code shopper:ann}, has been issued so far. */
    public Write<Revoked> revoke(String subject) {
        return write("POST", Target.of("/v1/revocations"), Json.write(Map.of("subject", subject)), Revoked.class);
    }

    public Call<Account> account() {
        return get(Target.of("/v1/account"), Account.class);
    }

    public Call<AccountId> accountId() {
        return get(Target.of("/v1/account"), AccountId.class);
    }

    public Call<Orders> orders(String after, int limit) {
        return get(Target.of("/v1/orders?after=%s&limit=" + limit, after), Orders.class);
    }

    public Call<Orders> newestOrders(String after, int limit) {
        return get(Target.of("/v1/orders?order=newest&after=%s&limit=" + limit, after), Orders.class);
    }

    public Call<Order> order(String orderId) {
        return get(Target.of("/v1/orders/%s", orderId), Order.class);
    }

    public Call<Events> events(String after, int limit) {
        return get(Target.of("/v1/events?after=%s&limit=" + limit, after), Events.class);
    }

    /** If there is no event yet, waits for one: so long, or until an attempt's budget is nearly spent. The page is then empty. */
    public Call<Events> awaitEvents(String after, int limit, Duration wait) {
        return get(Target.of("/v1/events?after=%s&limit=" + limit, after).waiting(millisOf(wait)), Events.class);
    }

    /** For an operator: all merchants' order events, at least once. It waits as {@link #awaitEvents} does. */
    public Call<FeedPage> feed(String after, Duration wait) {
        return feed(after, wait, 0, 1);
    }

    /** One of so many parts, from 0. Each has merchants and cursors of its own. */
    public Call<FeedPage> feed(String after, Duration wait, int part, int parts) {
        return get(
                Target.of("/v1/feed?after=%s&part=" + part + "&parts=" + parts, after)
                        .waiting(millisOf(wait)),
                FeedPage.class);
    }

    /** The first page of a part, without the events from before that time. */
    public Call<FeedPage> feedSince(Instant time, int part, int parts) {
        return get(Target.of("/v1/feed?since=%s&part=" + part + "&parts=" + parts, time.toString()), FeedPage.class);
    }

    private static long millisOf(Duration wait) {
        return (wait.compareTo(LONGEST_WAIT) < 0 ? wait : LONGEST_WAIT).toMillis();
    }

    /** An {@code open} key may still take effect; only closing it settles the matter. */
    public Call<KeyState> lookUpKey(String key) {
        return get(Target.ofKey("/v1/keys/%s", key), KeyState.class);
    }

    /**
     * For a key whose {@link Write} is no longer at hand. The value's state is the key's fate. The outcome speaks of the
     * close: after {@link Outcome#UNKNOWN} the key may be closed, so close it again.
     */
    public Call<KeyState> closeKey(String key) {
        return new Call<>(gateways, Request.toClose(key));
    }

    private static void addClearing(Map<String, Object> checkout, boolean all, boolean bought) {
        if (all || bought) {
            checkout.put("clear_cart", all ? true : "bought");
        }
    }

    private static Target productAt(String sku) {
        return Target.of("/v1/products/%s", sku);
    }

    private <T> Write<T> pay(String path, Map<String, Object> members, String reference, Class<T> answer) {
        Map<String, Object> body = new HashMap<>(members);
        if (!reference.isEmpty()) {
            body.put("reference", reference);
        }
        return write("POST", Target.of(path), Json.write(body), answer);
    }

    private <T> Call<T> get(Target target, Class<T> answer) {
        return new Call<>(gateways, new Request<>("GET", target, false, null, "", answer));
    }

    private <T> Write<T> write(String method, Target target, String body, Class<T> answer) {
        String key = CallDates.key(System.currentTimeMillis()).toString();
        return new Write<>(gateways, new Request<>(method, target, true, key, body, answer));
    }
}
