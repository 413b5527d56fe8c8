package dev.tallowpay.gateway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tallowpay.domain.Cart;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Quote;
import dev.tallowpay.domain.QuoteLine;
import dev.tallowpay.domain.Response;
import java.io.IOException;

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

    static void write(JsonGenerator json, Response response, String caller) throws IOException {
        switch (response.getResultCase()) {
            case PRICE_SET -> {
                json.writeStringField("sku", response.getPriceSet().getSku());
                json.writeNumberField("price", response.getPriceSet().getPrice());
            }
            case ADDED_TO_CART -> cartLine(json, response.getAddedToCart(), "added");
            case CART -> cart(json, response.getCart());
            case RECEIPT -> {
                json.writeStringField("order_id", response.getReceipt().getOrderId());
                json.writeNumberField("total", response.getReceipt().getTotal());
            }
            case REFUNDED -> {
                json.writeStringField("order_id", response.getRefunded().getOrderId());
                json.writeNumberField("amount", response.getRefunded().getAmount());
            }
            case TOPPED_UP -> {
                json.writeStringField("shopper", response.getToppedUp().getShopper());
                json.writeNumberField("amount", response.getToppedUp().getAmount());
            }
            case QUOTE -> quote(json, response.getQuote());
            case ACCOUNT ->
                json.writeNumberField("balance", response.getAccount().getBalance());
            case ORDERS -> new Pages(json).orders(response.getOrders(), caller);
            case EVENTS -> new Pages(json).events(response.getEvents());
            case KEY_STATE -> keyState(json, response);
            case DECLINE, REJECTION, RESULT_NOT_SET ->
                throw new IllegalArgumentException(response.getResultCase() + " is no success");
        }
        requestId(json, response);
    }

    static void requestId(JsonGenerator json, Response response) throws IOException {
        if (!response.getRequestId().isEmpty()) {
            json.writeStringField("request_id", response.getRequestId());
        }
    }

    private static void keyState(JsonGenerator json, Response response) throws IOException {
        json.writeStringField(
                "state",
                switch (response.getKeyState()) {
                    case KEY_STATE_APPLIED -> "applied";
                    case KEY_STATE_NOT_APPLIED -> "not_applied";
                    case KEY_STATE_OPEN, UNRECOGNIZED -> "open";
                });
        if (response.getRequestId().isEmpty()) {
            json.writeNullField("request_id");
        }
    }

    private static void cart(JsonGenerator json, Cart cart) throws IOException {
        json.writeArrayFieldStart("items");
        for (CartLine line : cart.getLinesList()) {
            json.writeStartObject();
            cartLine(json, line, "quantity");
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void cartLine(JsonGenerator json, CartLine line, String quantityName) throws IOException {
        json.writeStringField("merchant", line.getMerchant());
        json.writeStringField("sku", line.getSku());
        json.writeNumberField(quantityName, line.getQuantity());
    }

    private static void quote(JsonGenerator json, Quote quote) throws IOException {
        json.writeNumberField("total", quote.getTotal());
        json.writeArrayFieldStart("items");
        for (QuoteLine line : quote.getLinesList()) {
            json.writeStartObject();
            json.writeStringField("sku", line.getSku());
            json.writeNumberField("quantity", line.getQuantity());
            json.writeNumberField("price", line.getPrice());
            json.writeEndObject();
        }
        json.writeEndArray();
    }
}
