package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Capture;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Nothing;
import dev.tallowpay.domain.OrderRef;
import dev.tallowpay.domain.ProductRef;
import dev.tallowpay.domain.ReadAccount;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.domain.StockChange;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Reads what a request asks for from its path, query and body. */
final class OperationReader {
    private static final Nothing NOTHING = Nothing.getDefaultInstance();

    private OperationReader() {}

    /** The result has an operation whose values are all within the limits. */
    static Request read(Target target, byte[] body) throws BadRequest {
        Request request = operation(Request.newBuilder(), target, body).build();
        refuseFor(Requests.fault(request));
        return request;
    }

    static void refuseFor(@Nullable String fault) throws BadRequest {
        if (fault != null) {
            throw Problem.INVALID_FIELD.because(fault);
        }
    }

    private static Request.Builder operation(Request.Builder request, Target target, byte[] body) throws BadRequest {
        return switch (target.route()) {
            case ADD_TO_CART -> request.setAddToCart(JsonReader.parse(body, Bodies::cartLine));
            case SET_CART_LINE ->
                request.setSetCartLine(lineIn(target).setQuantity(Bodies.number(body, Bodies.QUANTITY)));
            case READ_CART -> request.setReadCart(NOTHING);
            case REMOVE_FROM_CART -> withoutBody(request, body).setRemoveFromCart(lineIn(target));
            case SET_PRICE ->
                request.setSetPrice(JsonReader.parse(body, Bodies::product).setSku(target.segment(0)));
            case READ_PRODUCT -> request.setReadProduct(ProductRef.newBuilder().setSku(target.segment(0)));
            case REMOVE_PRODUCT ->
                withoutBody(request, body)
                        .setRemoveProduct(ProductRef.newBuilder().setSku(target.segment(0)));
            case LIST_PRODUCTS -> request.setListProducts(Paging.products(target));
            case CHANGE_STOCK ->
                request.setChangeStock(StockChange.newBuilder()
                        .setSku(target.segment(0))
                        .setChange(Bodies.number(body, Bodies.CHANGE)));
            case CHANGE_PRICE ->
                request.setChangeStock(JsonReader.parse(body, Bodies::price).setSku(target.segment(0)));
            case REFUND -> request.setRefund(JsonReader.parse(body, Bodies::refund));
            case CAPTURE ->
                request.setCapture(Capture.newBuilder()
                        .setOrderId(target.segment(0))
                        .setAmount(Bodies.number(body, Bodies.AMOUNT)));
            case VOID_HOLD ->
                withoutBody(request, body).setVoidHold(OrderRef.newBuilder().setOrderId(target.segment(0)));
            case FUND -> request.setFund(OfferBodies.funding(body).setOrderId(target.segment(0)));
            case TOP_UP -> request.setTopUp(JsonReader.parse(body, Bodies::topUp));
            case REVOKE -> request.setRevoke(JsonReader.parse(body, Bodies::revocation));
            case SHOW_PRODUCT ->
                request.setShowProduct(Basket.newBuilder()
                        .setMerchant(target.segment(0))
                        .addItems(Item.newBuilder().setSku(target.segment(1)).setQuantity(1)));
            case PAYOUT -> request.setPayout(JsonReader.parse(body, Bodies::payout));
            case READ_ORDER -> request.setReadOrder(OrderRef.newBuilder().setOrderId(target.segment(0)));
            case READ_ACCOUNT -> request.setReadAccount(ReadAccount.getDefaultInstance());
            case LIST_ORDERS -> request.setListOrders(Paging.history(target));
            case LIST_EVENTS -> request.setListEvents(Paging.history(target));
            case READ_FEED -> request.setReadFeed(FeedQueries.read(target));
            case LOOK_UP_KEY -> request.setLookUpKey(NOTHING).setKey(keyIn(target));
            case CLOSE_KEY -> withoutBody(request, body).setCloseKey(NOTHING).setKey(keyIn(target));
            case CHECKOUT, QUOTE -> throw new IllegalArgumentException("it has an OrderBody");
            case MAKE_OFFER, OPENAPI, READY, FIT ->
                throw new IllegalArgumentException("no tier serves " + target.route());
        };
    }

    private static Request.Builder withoutBody(Request.Builder request, byte[] body) throws BadRequest {
        Bodies.requireEmpty(body);
        return request;
    }

    private static CartLine.Builder lineIn(Target target) throws BadRequest {
        return CartLine.newBuilder().setMerchant(target.segment(0)).setSku(target.segment(1));
    }

    static String keyIn(Target target) throws BadRequest {
        String text = target.segment(0);
        if (text.startsWith(" ") || text.endsWith(" ")) {
            // Either guess could tell a caller who has paid that its key was never used.
            throw Problem.INVALID_FIELD.because(
                    "a key has spaces around it: first look it up in double quotes, spaces and"
                            + " all; if that is open and the key was sent bare, leave the spaces out");
        }
        String key = Keys.parseInPath(new AsciiString(text.getBytes(UTF_8), false));
        if (key == null) {
            throw Problem.INVALID_FIELD.because("a key is " + Keys.RULE);
        }
        return key;
    }
}
