package dev.tallowpay.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Cart;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Quote;
import dev.tallowpay.domain.QuoteLine;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.json.JsonWriter;
import dev.tallowpay.store.api.Transfers;

/**
 * The JSON of successful answers. A write's body depends on nothing but the stored result, which is what makes a
 * replay the same byte for byte: changing a write's members changes the replays of old keys too.
 */
final class Results {
    private Results() {}

    static int status(Response response) {
        return switch (response.getResultCase()) {
            case RECEIPT, REFUNDED, TOPPED_UP -> 201;
            default -> 200;
        };
    }

    static byte[] write(JsonWriter json, Response response, String caller) {
        json.begin();
        switch (response.getResultCase()) {
            case PRICE_SET -> {
                json.member("sku", response.getPriceSet().getSku());
                json.member("price", response.getPriceSet().getPrice());
            }
            case ADDED_TO_CART -> cartLine(json, response.getAddedToCart(), "added");
            case CART -> cart(json, response.getCart());
            case RECEIPT -> {
                json.member("order_id", response.getReceipt().getOrderId());
                json.member("total", response.getReceipt().getTotal());
            }
            case REFUNDED -> {
                json.member("order_id", response.getRefunded().getOrderId());
                json.member("amount", response.getRefunded().getAmount());
            }
            case TOPPED_UP -> {
                json.member("shopper", response.getToppedUp().getShopper());
                json.member("amount", response.getToppedUp().getAmount());
            }
            case QUOTE -> quote(json, response.getQuote());
            case ACCOUNT -> {
                if (!caller.isEmpty()) {
                    json.member("id", requireNonNull(Party.of(caller)).id(caller));
                }
                json.member(
                        "balance",
                        Transfers.whole(
                                response.getAccount().getBalance(),
                                response.getAccount().getCarried()));
            }
            case ORDERS -> new Pages(json).orders(response.getOrders(), caller);
            case EVENTS -> new Pages(json).events(response.getEvents());
            case KEY_STATE -> keyState(json, response);
            case DECLINE, REJECTION, CREDIT_ARRIVED, RESULT_NOT_SET ->
                throw new IllegalArgumentException(response.getResultCase() + " is no success");
        }
        requestId(json, response);
        return json.finish();
    }

    static void requestId(JsonWriter json, Response response) {
        if (!response.getRequestId().isEmpty()) {
            json.member("request_id", response.getRequestId());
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
        for (CartLine line : cart.getLinesList()) {
            json.beginObject();
            cartLine(json, line, "quantity");
            json.endObject();
        }
        json.endArray();
    }

    private static void cartLine(JsonWriter json, CartLine line, String quantityName) {
        json.member("merchant", line.getMerchant());
        json.member("sku", line.getSku());
        json.member(quantityName, line.getQuantity());
    }

    private static void quote(JsonWriter json, Quote quote) {
        json.member("total", quote.getTotal());
        json.beginArray("items");
        for (QuoteLine line : quote.getLinesList()) {
            json.beginObject();
            json.member("sku", line.getSku());
            json.member("quantity", line.getQuantity());
            json.member("price", line.getPrice());
            json.endObject();
        }
        json.endArray();
    }
}
