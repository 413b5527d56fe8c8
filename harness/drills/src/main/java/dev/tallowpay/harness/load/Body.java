package dev.tallowpay.harness.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.FeedPage.Event;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Said;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;

/** The members of an answer's JSON that the harness reads. Those that are absent stay empty or zero. */
final class Body {
    private record Line(String merchant, int product, int quantity) {}

    /** The total, amount, price, quantity added or balance; or a cart, packed. */
    long amount;

    String orderId = "";
    String offerId = "";
    String offer = "";
    String requestId = "";
    Said state = Said.NOTHING;

    /** A problem's code, or why the body could not be read. */
    String problem = "";

    String next = "";
    boolean more;
    final List<Event> events = new ArrayList<>();

    /** The sum of the hashes of the ids on a page of orders. */
    long ordersDigest;

    /** What one order says, as in {@link Catalog#withLine}. */
    int orderDigest;

    long held;
    long stock;
    long completeThroughMs;

    void read(JsonParser json, Ask ask, Asks asks) throws IOException {
        if (json.nextToken() != JsonToken.START_OBJECT) {
            throw new IOException("no JSON object");
        }
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            toValue(json);
            member(name, json, ask, asks);
        }
    }

    private void member(String name, JsonParser json, Ask ask, Asks asks) throws IOException {
        switch (name) {
            case "total", "amount", "price", "added", "quantity", "balance" -> amount = json.getLongValue();
            case "held" -> held = json.getLongValue();
            case "stock" -> stock = json.getValueAsLong();
            case "reference" -> orderDigest += json.getValueAsString("").hashCode();
            case "complete_through" -> completeThroughMs = time(json, asks);
            case "order_id" -> orderId = json.getValueAsString("");
            case "id" -> offerId = json.getValueAsString("");
            case "offer" -> offer = json.getValueAsString("");
            case "request_id" -> requestId = json.getValueAsString("");
            case "state" -> state = said(json.getText());
            case "code" -> problem = json.getValueAsString("");
            case "next" -> next = json.getValueAsString("");
            case "more" -> more = json.getBooleanValue();
            case "events", "orders" -> {
                while (json.nextToken() == JsonToken.START_OBJECT) {
                    Event event = event(json, asks);
                    ordersDigest += event.getOrder();
                    if (name.equals("events")) {
                        events.add(event);
                    }
                }
            }
            default -> {
                if (name.equals("items") && ask.kind() == Kind.CART_READ) {
                    amount = cart(json, Names.id(ask.record().getCounterpart()), asks);
                } else if (name.equals("items") && ask.kind() == Kind.ORDER_READ) {
                    orderDigest += lines(json, asks);
                } else {
                    json.skipChildren();
                }
            }
        }
    }

    /** Reads an {@code Outcome} header or a key's state. */
    static Said said(CharSequence text) {
        return switch (text.toString()) {
            case "applied" -> Said.APPLIED;
            case "not_applied" -> Said.NOT_APPLIED;
            case "refused" -> Said.REFUSED;
            case "unknown" -> Said.UNKNOWN;
            case "open" -> Said.OPEN;
            default -> Said.NOTHING;
        };
    }

    private static long time(JsonParser json, Asks asks) throws IOException {
        try {
            return asks.readsTimes() ? Instant.parse(json.getText()).toEpochMilli() : 0;
        } catch (DateTimeParseException e) {
            throw new IOException(e);
        }
    }

    private static int lines(JsonParser json, Asks asks) throws IOException {
        int digest = 0;
        while (json.nextToken() == JsonToken.START_OBJECT) {
            Line line = line(json, asks);
            digest = Catalog.withLine(digest, line.product, line.quantity);
        }
        return digest;
    }

    private static Event event(JsonParser json, Asks asks) throws IOException {
        Event.Builder event = Event.newBuilder().setCounterparty(Names.NOBODY);
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            toValue(json);
            switch (name) {
                case "sequence" -> event.setSequence(json.getLongValue());
                case "type" -> event.setKind(cause(json.getText()).ordinal());
                case "change" -> event.setChange(json.getLongValue());
                case "held_change" -> event.setHeldChange(json.getLongValue());
                case "fee_change" -> event.setFeeChange(json.getLongValue());
                case "fee" -> event.getTermsBuilder().setFee(json.getLongValue());
                case "funding" -> event.getTermsBuilder().setCard(json.getText().equals("card"));
                case "adjustments" -> event.getTermsBuilder().setAdjusted(adjustments(json));
                case "merchant" -> event.setMerchant(Names.owner("merchant:" + json.getText()));
                case "id" -> event.setId(Names.hash(json.getText()));
                case "time" -> event.setTimeMs(time(json, asks));
                case "counterparty" -> event.setCounterparty(Names.owner(json.getText()));
                case "order_id" -> event.setOrder(json.hasToken(JsonToken.VALUE_NULL) ? 0 : Names.hash(json.getText()));
                default -> json.skipChildren();
            }
        }
        return event.build();
    }

    /** What they add to the total. */
    private static long adjustments(JsonParser json) throws IOException {
        long sum = 0;
        while (json.nextToken() == JsonToken.START_OBJECT) {
            long sign = 1;
            long amount = 0;
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                toValue(json);
                switch (name) {
                    case "kind" -> sign = json.getText().equals("discount") ? -1 : 1;
                    case "amount" -> amount = json.getLongValue();
                    default -> json.skipChildren();
                }
            }
            sum += sign * amount;
        }
        return sum;
    }

    private static Kind cause(String type) throws IOException {
        return switch (type) {
            case "order" -> Kind.CHECKOUT;
            case "refund" -> Kind.REFUND;
            case "top_up" -> Kind.TOP_UP;
            case "payout" -> Kind.PAYOUT;
            case "capture" -> Kind.CAPTURE;
            case "void" -> Kind.VOID;
            case "expiry" -> Kind.EXPIRY;
            case "funding" -> Kind.FUND;
            case "fees" -> Kind.FEES;
            default -> throw new IOException("no such type of event");
        };
    }

    private static long cart(JsonParser json, String merchant, Asks asks) throws IOException {
        long cart = 0;
        while (json.nextToken() == JsonToken.START_OBJECT) {
            Line line = line(json, asks);
            int product = line.product;
            int quantity = line.quantity;
            boolean ours = line.merchant.equals(merchant)
                    && product >= 0
                    && product < Catalog.CART_LINES
                    && quantity >>> 15 == 0;
            cart |= ours && Catalog.quantityInCart(cart, product) == 0
                    ? Catalog.cartLine(product, quantity)
                    : Catalog.ALIEN_CART;
        }
        return cart;
    }

    private static Line line(JsonParser json, Asks asks) throws IOException {
        String merchant = "";
        int product = -1;
        int quantity = 0;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            toValue(json);
            switch (name) {
                case "merchant" -> merchant = json.getText();
                case "sku" -> product = asks.product(json.getText());
                case "quantity" -> quantity = json.getIntValue();
                default -> json.skipChildren();
            }
        }
        return new Line(merchant, product, quantity);
    }

    private static void toValue(JsonParser json) throws IOException {
        if (json.nextToken() == JsonToken.NOT_AVAILABLE) {
            throw new IOException("the body ends within a member");
        }
    }
}
