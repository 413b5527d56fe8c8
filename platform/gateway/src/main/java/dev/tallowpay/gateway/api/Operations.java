package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Nothing;
import dev.tallowpay.domain.Page;
import dev.tallowpay.domain.ReadAccount;
import dev.tallowpay.domain.Refund;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.domain.SetPrice;
import dev.tallowpay.domain.TopUp;
import dev.tallowpay.gateway.api.JsonReader.Members;
import dev.tallowpay.gateway.json.MalformedJson;
import dev.tallowpay.gateway.json.Names;
import io.netty.util.AsciiString;
import java.util.Map;

/** Reads what a request asks for from its path, query and body. */
final class Operations {
    private static final String BODY = "the body";
    private static final Names QUOTE = new Names("merchant", "items");
    private static final Names CHECKOUT = new Names("merchant", "items", "expected_total");
    private static final Names ITEM = new Names("sku", "quantity");
    private static final Names CART_LINE = new Names("merchant", "sku", "quantity");
    private static final Names PRICE = new Names("price");
    private static final Names REFUND = new Names("order_id", "amount");
    private static final Names TOP_UP = new Names("shopper", "amount");
    private static final Nothing NOTHING = Nothing.getDefaultInstance();

    private Operations() {}

    /** The result has an operation whose values are all within the limits. */
    static Request read(Target target, byte[] body) throws BadRequest {
        Request request = operation(Request.newBuilder(), target, body).build();
        String fault = Requests.fault(request);
        if (fault != null) {
            throw Problem.INVALID_FIELD.because(fault);
        }
        return request;
    }

    private static Request.Builder operation(Request.Builder request, Target target, byte[] body) throws BadRequest {
        return switch (target.route()) {
            case CHECKOUT -> request.setCheckout(JsonReader.<Checkout>parse(body, json -> checkout(json, CHECKOUT)));
            case QUOTE ->
                request.setQuote(
                        JsonReader.parse(body, json -> checkout(json, QUOTE)).getBasket());
            case ADD_TO_CART -> request.setAddToCart(JsonReader.parse(body, Operations::cartLine));
            case READ_CART -> request.setReadCart(NOTHING);
            case REMOVE_FROM_CART ->
                request.setRemoveFromCart(
                        CartLine.newBuilder().setMerchant(target.segment(0)).setSku(target.segment(1)));
            case SET_PRICE ->
                request.setSetPrice(JsonReader.parse(body, Operations::price).setSku(target.segment(0)));
            case REFUND -> request.setRefund(JsonReader.parse(body, Operations::refund));
            case TOP_UP -> request.setTopUp(JsonReader.parse(body, Operations::topUp));
            case READ_ACCOUNT -> request.setReadAccount(ReadAccount.getDefaultInstance());
            case LIST_ORDERS -> request.setListOrders(page(target));
            case LIST_EVENTS -> request.setListEvents(page(target));
            case LOOK_UP_KEY -> request.setLookUpKey(NOTHING).setKey(keyIn(target));
            case CLOSE_KEY -> request.setCloseKey(NOTHING).setKey(keyIn(target));
            case OPENAPI, READY -> throw new IllegalArgumentException("no tier serves " + target.route());
        };
    }

    private static Checkout checkout(JsonReader json, Names members) throws MalformedJson, BadRequest {
        Checkout.Builder checkout = Checkout.newBuilder();
        Basket.Builder basket = Basket.newBuilder();
        for (Members member = json.object(BODY, members); member.next(); ) {
            String name = member.name();
            switch (name) {
                case "merchant" -> basket.setMerchant(json.string(name));
                case "items" -> {
                    for (json.array(name); json.nextElement(); ) {
                        basket.addItems(item(json));
                    }
                }
                default -> checkout.setExpectedTotal(json.integer(name));
            }
        }
        return checkout.setBasket(basket).build();
    }

    private static Item item(JsonReader json) throws MalformedJson, BadRequest {
        Item.Builder item = Item.newBuilder();
        for (Members member = json.object("an item", ITEM); member.next(); ) {
            String name = member.name();
            switch (name) {
                case "sku" -> item.setSku(json.string(name));
                default -> item.setQuantity(json.integer(name));
            }
        }
        return item.build();
    }

    private static CartLine.Builder cartLine(JsonReader json) throws MalformedJson, BadRequest {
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

    private static SetPrice.Builder price(JsonReader json) throws MalformedJson, BadRequest {
        SetPrice.Builder price = SetPrice.newBuilder();
        for (Members member = json.object(BODY, PRICE); member.next(); ) {
            price.setPrice(json.integer(member.name()));
        }
        return price;
    }

    private static Refund.Builder refund(JsonReader json) throws MalformedJson, BadRequest {
        Refund.Builder refund = Refund.newBuilder();
        for (Members member = json.object(BODY, REFUND); member.next(); ) {
            String name = member.name();
            switch (name) {
                case "order_id" -> refund.setOrderId(json.string(name));
                default -> refund.setAmount(json.integer(name));
            }
        }
        return refund;
    }

    private static TopUp.Builder topUp(JsonReader json) throws MalformedJson, BadRequest {
        TopUp.Builder topUp = TopUp.newBuilder();
        for (Members member = json.object(BODY, TOP_UP); member.next(); ) {
            String name = member.name();
            switch (name) {
                case "shopper" -> topUp.setShopper(json.string(name));
                default -> topUp.setAmount(json.integer(name));
            }
        }
        return topUp;
    }

    private static Page.Builder page(Target target) throws BadRequest {
        Map<String, String> parameters = target.parameters();
        String after = parameters.getOrDefault("after", "");
        String limit = parameters.getOrDefault("limit", "");
        long position = after.isEmpty() ? 0 : Texts.wholeNumber(after);
        if (position < 0) {
            throw Problem.INVALID_FIELD.because("after must be the cursor that an earlier page gave as next");
        }
        long size = limit.isEmpty() ? Limits.DEFAULT_PAGE : Texts.wholeNumber(limit);
        return Page.newBuilder().setAfter(position).setLimit((int) Math.min(size, Integer.MAX_VALUE));
    }

    static String keyIn(Target target) throws BadRequest {
        String text = target.segment(0);
        if (text.startsWith(" ") || text.endsWith(" ")) {
            // Either guess could tell a caller who has paid that its key was never used.
            throw Problem.INVALID_FIELD.because(
                    "a key has spaces around it: first look it up in double quotes, spaces and"
                            + " all; if that is open and the key was sent bare, leave the spaces out");
        }
        String key = Keys.parse(new AsciiString(text.getBytes(UTF_8), false));
        if (key == null) {
            throw Problem.INVALID_FIELD.because("a key is " + Keys.RULE);
        }
        return key;
    }
}
