package dev.tallowpay.client;

import dev.tallowpay.client.Messages.Account;
import dev.tallowpay.client.Messages.AccountId;
import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Cart;
import dev.tallowpay.client.Messages.CartAddition;
import dev.tallowpay.client.Messages.CartLine;
import dev.tallowpay.client.Messages.Events;
import dev.tallowpay.client.Messages.KeyState;
import dev.tallowpay.client.Messages.Orders;
import dev.tallowpay.client.Messages.Price;
import dev.tallowpay.client.Messages.Quote;
import dev.tallowpay.client.Messages.Receipt;
import dev.tallowpay.client.Messages.Refund;
import dev.tallowpay.client.Messages.TopUp;
import java.util.Map;
import java.util.UUID;

/**
 * The whole API, for one caller. Each method only prepares a {@link Call}, or a {@link Write} with a new key.
 * Thread-safe; keep one for the life of the program.
 */
public final class TallowpayClient {
    /** The cursor of a list's first page. */
    public static final String FROM_START = "";

    private final Gateways gateways;

    public TallowpayClient(ClientSettings settings) {
        this(new Gateways(settings));
    }

    TallowpayClient(Gateways gateways) {
        this.gateways = gateways;
    }

    public Write<Price> setPrice(String sku, long price) {
        return write("PUT", Target.of("/v1/products/%s", sku), Json.write(Map.of("price", price)), Price.class);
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

    public Write<Cart> removeFromCart(String merchant, String sku) {
        return write("DELETE", Target.of("/v1/cart/items/%s/%s", merchant, sku), "", Cart.class);
    }

    public Call<Cart> cart() {
        return get(Target.of("/v1/cart"), Cart.class);
    }

    /** Pays for the basket if it costs exactly {@code expectedTotal}, and is declined otherwise. */
    public Write<Receipt> checkout(Basket basket, long expectedTotal) {
        Map<String, Object> body =
                Map.of("merchant", basket.merchant(), "items", basket.items(), "expected_total", expectedTotal);
        return write("POST", Target.of("/v1/checkouts"), Json.write(body), Receipt.class);
    }

    public Write<Refund> refund(String orderId, long amount) {
        return write(
                "POST",
                Target.of("/v1/refunds"),
                Json.write(Map.of("order_id", orderId, "amount", amount)),
                Refund.class);
    }

    public Write<TopUp> topUp(String shopper, long amount) {
        return write(
                "POST",
                Target.of("/v1/top-ups"),
                Json.write(Map.of("shopper", shopper, "amount", amount)),
                TopUp.class);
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

    public Call<Events> events(String after, int limit) {
        return get(Target.of("/v1/events?after=%s&limit=" + limit, after), Events.class);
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
        return closeKey(gateways, key);
    }

    static Call<KeyState> closeKey(Gateways gateways, String key) {
        return new Call<>(
                gateways,
                new Request<>("POST", Target.ofKey("/v1/keys/%s/close", key), true, null, "", KeyState.class));
    }

    private <T> Call<T> get(Target target, Class<T> answer) {
        return new Call<>(gateways, new Request<>("GET", target, false, null, "", answer));
    }

    private <T> Write<T> write(String method, Target target, String body, Class<T> answer) {
        return new Write<>(
                gateways, new Request<>(method, target, true, UUID.randomUUID().toString(), body, answer));
    }
}
