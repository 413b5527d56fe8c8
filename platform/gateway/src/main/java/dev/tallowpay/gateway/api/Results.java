package dev.tallowpay.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Receipt;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.json.JsonWriter;
import dev.tallowpay.gateway.oidc.AccountIds;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.Cart;
import java.math.BigInteger;

/**
 * The JSON of successful answers. A write's body depends on nothing but the stored result, which is what makes a
 * replay the same byte for byte: changing a write's members changes the replays of old keys too.
 */
final class Results {
    private static final int CARRY_BITS = 62;

    private Results() {}

    static int status(Response response) {
        return switch (response.getResultCase()) {
            case REVOKED, REFUNDED, TOPPED_UP, PAID_OUT, CAPTURED, VOIDED, FUNDED -> 201;
            default -> 200;
        };
    }

    static byte[] write(JsonWriter json, Response response, String caller) {
        json.begin();
        switch (response.getResultCase()) {
            case PRICE_SET -> Listings.set(json, response.getPriceSet());
            case PRODUCT -> Listings.product(json, response.getProduct());
            case PRODUCTS -> Listings.page(json, response.getProducts());
            case STOCK_CHANGED -> {
                json.member("sku", response.getStockChanged().getSku());
                json.member("stock", response.getStockChanged().getStock());
            }
            case CART_LINE_SET -> {
                CartLine line = response.getCartLineSet();
                cartLine(json, line.getMerchant(), line.getSku()).member("quantity", line.getQuantity());
            }
            case ADDED_TO_CART -> {
                CartLine line = response.getAddedToCart();
                cartLine(json, line.getMerchant(), line.getSku()).member("added", line.getQuantity());
            }
            case CART -> cart(json, response.getCart());
            case REFUNDED -> {
                json.member("order_id", response.getRefunded().getOrderId());
                json.member("amount", response.getRefunded().getAmount());
                reference(json, response.getRefunded().getReference());
            }
            case TOPPED_UP -> {
                json.member("shopper", response.getToppedUp().getShopper());
                json.member("amount", response.getToppedUp().getAmount());
                reference(json, response.getToppedUp().getReference());
            }
            case REVOKED -> json.member("subject", response.getRevoked().getSubject());
            case SHOWN -> Listings.shown(json, response.getShown());
            case PAID_OUT -> {
                json.member("operator", response.getPaidOut().getOperator());
                json.member("amount", response.getPaidOut().getAmount());
                reference(json, response.getPaidOut().getReference());
            }
            case VOIDED -> json.member("order_id", response.getVoided().getOrderId());
            case FUNDED -> {
                json.member("order_id", response.getFunded().getOrderId());
                reference(json, response.getFunded().getReference());
            }
            case CAPTURED -> {
                json.member("order_id", response.getCaptured().getOrderId());
                json.member("amount", response.getCaptured().getAmount());
            }
            case QUOTE ->
                Pages.items(
                        json.member("total", response.getQuote().getTotal()),
                        response.getQuote().getLinesList());
            case ACCOUNT -> account(json, response.getAccount(), caller);
            case ORDER ->
                new Pages(json, response.getSeenBy().isEmpty() ? caller : response.getSeenBy())
                        .order(response.getOrder());
            case FEED -> Pages.feed(json, response.getFeed());
            case ORDERS -> new Pages(json, caller).orders(response.getOrders());
            case EVENTS -> new Pages(json, caller).events(response.getEvents());
            case KEY_STATE -> keyState(json, response);
            case RECEIPT, DECLINE, REJECTION, CREDIT_ARRIVED, WATCHED, CHECKED_TOKENS, RESULT_NOT_SET ->
                throw new IllegalArgumentException(response.getResultCase() + " is not worded here");
        }
        if (response.getCreditLost()) {
            json.member(response.hasRevoked() ? "lost" : "credit_lost", true);
        }
        requestId(json, response.getRequestId());
        return json.finish();
    }

    /** Most answers are a {@link Receipt}, so it is read where it lies. */
    static byte[] receipt(JsonWriter json, Span receipt, Span requestId) {
        json.begin()
                .member("order_id", FieldReader.spanOf(receipt, Receipt.ORDER_ID_FIELD_NUMBER))
                .member("total", FieldReader.integerOf(receipt, Receipt.TOTAL_FIELD_NUMBER));
        if (requestId.length() > 0) {
            json.member("request_id", requestId);
        }
        return json.finish();
    }

    static void requestId(JsonWriter json, String requestId) {
        if (!requestId.isEmpty()) {
            json.member("request_id", requestId);
        }
    }

    static void reference(JsonWriter json, String reference) {
        if (!reference.isEmpty()) {
            json.member("reference", reference);
        }
    }

    private static void account(JsonWriter json, Account account, String caller) {
        if (AccountIds.isProviders(caller)) {
            json.member("id", requireNonNull(Party.of(caller)).id(caller));
        }
        json.member(
                "balance",
                BigInteger.valueOf(account.getCarried())
                        .shiftLeft(CARRY_BITS)
                        .add(BigInteger.valueOf(account.getBalance())));
        if (account.getHeld() != 0) {
            json.member("held", account.getHeld());
        }
    }

    private static void keyState(JsonWriter json, Response response) {
        json.member(
                "state",
                switch (response.getKeyState()) {
                    case KEY_STATE_APPLIED -> "applied";
                    case KEY_STATE_NOT_APPLIED -> "not_applied";
                    case KEY_STATE_OPEN, UNRECOGNIZED -> "open";
                });
        if (response.getRequestId().isEmpty()) {
            json.nullMember("request_id");
        }
    }

    private static void cart(JsonWriter json, Cart cart) {
        json.beginArray("items");
        for (var line : cart.getLinesList()) {
            cartLine(json.beginObject(), line.getMerchant(), line.getSku()).member("quantity", line.getQuantity());
            json.endObject();
        }
        json.endArray();
    }

    private static JsonWriter cartLine(JsonWriter json, String merchant, String sku) {
        return json.member("merchant", merchant).member("sku", sku);
    }
}
