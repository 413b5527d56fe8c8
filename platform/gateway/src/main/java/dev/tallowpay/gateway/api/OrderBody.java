package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Checks;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Request;
import dev.tallowpay.gateway.api.JsonReader.Members;
import dev.tallowpay.gateway.json.MalformedJson;
import dev.tallowpay.gateway.json.Names;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * The body of a checkout or a quote, with values that are all within the limits. These are most requests, so their texts stay
 * where they lie until they are written for the tiers. Fingerprints are kept, so those bytes must be the very ones that the
 * generated classes write.
 */
final class OrderBody {
    private static final Names QUOTE = new Names("merchant", "items");
    private static final Names CHECKOUT =
            new Names("merchant", "items", "expected_total", "reference", "clear_cart", "offer");
    private static final Names ITEM = new Names("sku", "quantity");
    private static final int USUAL_LINES = 4;

    record Line(Span sku, long quantity) {}

    private final List<Line> lines = new ArrayList<>(USUAL_LINES);
    private Span merchant = Span.EMPTY;
    private long expectedTotal;
    private Span reference = Span.EMPTY;
    private boolean clearCart;
    private boolean clearBought;
    private String offer = "";

    private OrderBody() {}

    static OrderBody ofQuote(byte[] body) throws BadRequest {
        OrderBody quote = JsonReader.parse(body, json -> read(json, json.object(Bodies.BODY, QUOTE)));
        OperationReader.refuseFor(quote.checkBasket().fault());
        return quote;
    }

    static OrderBody ofCheckout(byte[] body) throws BadRequest {
        OrderBody checkout = JsonReader.parse(body, json -> read(json, json.object(Bodies.BODY, CHECKOUT, 3)));
        Checks checks = checkout.offer.isEmpty() ? checkout.checkBasket().total(checkout.expectedTotal) : new Checks();
        OperationReader.refuseFor(checks.reference(checkout.reference).fault());
        return checkout;
    }

    private static OrderBody read(JsonReader json, Members member) throws MalformedJson, BadRequest {
        var order = new OrderBody();
        while (member.next()) {
            String name = member.name();
            switch (name) {
                case "merchant" -> order.merchant = json.utf8(name);
                case "items" -> {
                    for (json.array(name); json.nextElement(); ) {
                        order.lines.add(line(json));
                    }
                }
                case "expected_total" -> order.expectedTotal = json.integer(name);
                case "reference" -> order.reference = json.utf8(name);
                case "offer" -> {
                    member.replacesTheRequired();
                    order.offer = json.string(name);
                    if (order.offer.isEmpty()) {
                        throw Problem.INVALID_FIELD.because("offer is empty");
                    }
                }
                default -> order.readClearing(json);
            }
        }
        return order;
    }

    private void readClearing(JsonReader json) throws MalformedJson, BadRequest {
        if (!json.hasString()) {
            clearCart = json.flag("clear_cart");
        } else if (json.string("clear_cart").equals("bought")) {
            clearBought = true;
        } else {
            throw Problem.INVALID_FIELD.because("clear_cart must be \"bought\", true or false");
        }
    }

    /** It is not checked. */
    static Line line(JsonReader json) throws MalformedJson, BadRequest {
        Span sku = Span.EMPTY;
        long quantity = 0;
        for (Members member = json.object("an item", ITEM); member.next(); ) {
            if (member.name().equals("sku")) {
                sku = json.utf8("sku");
            } else {
                quantity = json.integer("quantity");
            }
        }
        return new Line(sku, quantity);
    }

    private Checks checkBasket() {
        Checks checks = new Checks().basket(merchant, lines.size());
        for (int i = 0; i < lines.size(); i++) {
            checks.item(lines.get(i).sku, lines.get(i).quantity);
        }
        return checks;
    }

    Span merchant() {
        return merchant;
    }

    long expectedTotal() {
        return expectedTotal;
    }

    boolean clearsBought() {
        return clearBought;
    }

    /** Empty if it has none. */
    String offer() {
        return offer;
    }

    Payload asQuote(FieldWriter out) {
        return payload(writeBasket(out, Request.QUOTE_FIELD_NUMBER));
    }

    Payload asCheckout(FieldWriter out) {
        writeBasket(out.begin(Request.CHECKOUT_FIELD_NUMBER), Checkout.BASKET_FIELD_NUMBER)
                .integer(Checkout.EXPECTED_TOTAL_FIELD_NUMBER, expectedTotal);
        return payload(
                writeOptions(out, offer.isEmpty() ? Span.EMPTY : Span.of(offer)).end());
    }

    /** The fields of a {@link Checkout} that follow its total. */
    FieldWriter writeOptions(FieldWriter out, Span offerText) {
        return out.span(Checkout.REFERENCE_FIELD_NUMBER, reference)
                .integer(Checkout.CLEAR_CART_FIELD_NUMBER, clearCart ? 1 : 0)
                .span(Checkout.OFFER_FIELD_NUMBER, offerText)
                .integer(Checkout.CLEAR_BOUGHT_FIELD_NUMBER, clearBought ? 1 : 0);
    }

    private FieldWriter writeBasket(FieldWriter out, int field) {
        out.begin(field).span(Basket.MERCHANT_FIELD_NUMBER, merchant);
        for (int i = 0; i < lines.size(); i++) {
            Line line = lines.get(i);
            out.begin(Basket.ITEMS_FIELD_NUMBER)
                    .span(Item.SKU_FIELD_NUMBER, line.sku)
                    .integer(Item.QUANTITY_FIELD_NUMBER, line.quantity)
                    .end();
        }
        return out.end();
    }

    private Payload payload(FieldWriter written) {
        return new Payload(written.finish(), merchant, lines.size(), 0, 0);
    }
}
