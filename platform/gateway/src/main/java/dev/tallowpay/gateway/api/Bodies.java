package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Payout;
import dev.tallowpay.domain.Refund;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.domain.Revocation;
import dev.tallowpay.domain.SetPrice;
import dev.tallowpay.domain.StockChange;
import dev.tallowpay.domain.TopUp;
import dev.tallowpay.gateway.api.JsonReader.Members;
import dev.tallowpay.gateway.json.MalformedJson;
import dev.tallowpay.gateway.json.Names;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The JSON bodies of requests. */
final class Bodies {
    static final Names QUANTITY = new Names("quantity");
    static final Names CHANGE = new Names("change");
    static final Names AMOUNT = new Names("amount");

    static final String BODY = "the body";
    private static final Names NONE = new Names();
    private static final Names CART_LINE = new Names("merchant", "sku", "quantity");
    private static final Names PRODUCT = new Names("price", "stock", "hold_s");
    private static final Names PRICE = new Names("price", "hold_s");
    private static final Names REFUND = new Names("order_id", "amount", "reference");
    private static final Names TOP_UP = new Names("shopper", "amount", "reference");
    private static final Names REVOCATION = new Names("subject");
    private static final Names PAYOUT = new Names("operator", "amount", "reference");

    private Bodies() {}

    static Item item(JsonReader json) throws MalformedJson, BadRequest {
        OrderBody.Line line = OrderBody.line(json);
        return Item.newBuilder()
                .setSku(line.sku().text())
                .setQuantity(line.quantity())
                .build();
    }

    static CartLine.Builder cartLine(JsonReader json) throws MalformedJson, BadRequest {
        CartLine.Builder line = CartLine.newBuilder();
        for (Members member = json.object(BODY, CART_LINE); member.next(); ) {
            String name = member.name();
            switch (name) {
                case "merchant" -> line.setMerchant(json.string(name));
                case "sku" -> line.setSku(json.string(name));
                default -> line.setQuantity(json.integer(name));
            }
        }
        return line;
    }

    static SetPrice.Builder product(JsonReader json) throws MalformedJson, BadRequest {
        SetPrice.Builder product = SetPrice.newBuilder();
        for (Members member = json.object(BODY, PRODUCT, 1); member.next(); ) {
            long value = json.integer(member.name());
            switch (member.name()) {
                case "price" -> product.setPrice(value);
                case "stock" -> product.setStock(value);
                default -> product.setHoldS(value);
            }
        }
        return product;
    }

    static StockChange.Builder price(JsonReader json) throws MalformedJson, BadRequest {
        StockChange.Builder change = StockChange.newBuilder().setChange(Requests.NO_CHANGE);
        for (Members member = json.object(BODY, PRICE, 1); member.next(); ) {
            long value = json.integer(member.name());
            switch (member.name()) {
                case "price" -> change.setPrice(value);
                default -> change.setHoldS(value);
            }
        }
        return change;
    }

    static Refund.Builder refund(JsonReader json) throws MalformedJson, BadRequest {
        Refund.Builder refund = Refund.newBuilder();
        payment(json, REFUND, refund::setOrderId, refund::setAmount, refund::setReference);
        return refund;
    }

    static TopUp.Builder topUp(JsonReader json) throws MalformedJson, BadRequest {
        TopUp.Builder topUp = TopUp.newBuilder();
        payment(json, TOP_UP, topUp::setShopper, topUp::setAmount, topUp::setReference);
        return topUp;
    }

    static Payout.Builder payout(JsonReader json) throws MalformedJson, BadRequest {
        Payout.Builder payout = Payout.newBuilder();
        payment(json, PAYOUT, payout::setOperator, payout::setAmount, payout::setReference);
        return payout;
    }

    static Revocation.Builder revocation(JsonReader json) throws MalformedJson, BadRequest {
        Revocation.Builder revocation = Revocation.newBuilder();
        for (Members member = json.object(BODY, REVOCATION); member.next(); ) {
            revocation.setSubject(json.string(member.name()));
        }
        return revocation;
    }

    private static void payment(
            JsonReader json, Names names, Consumer<String> to, LongConsumer amount, Consumer<String> reference)
            throws MalformedJson, BadRequest {
        for (Members member = json.object(BODY, names, 2); member.next(); ) {
            String name = member.name();
            switch (name) {
                case "amount" -> amount.accept(json.integer(name));
                case "reference" -> reference.accept(json.string(name));
                default -> to.accept(json.string(name));
            }
        }
    }

    /** The value of a body's only member. */
    static long number(byte[] body, Names name) throws BadRequest {
        return JsonReader.parse(body, json -> {
            long value = 0;
            for (Members member = json.object(BODY, name); member.next(); ) {
                value = json.integer(member.name());
            }
            return value;
        });
    }

    /** For a write whose caller must not think that a member was heeded. An empty object will do. */
    static void requireEmpty(byte[] body) throws BadRequest {
        if (!isBlank(body)) {
            var _ = number(body, NONE);
        }
    }

    static boolean isBlank(byte[] body) {
        return new String(body, UTF_8).isBlank();
    }
}
