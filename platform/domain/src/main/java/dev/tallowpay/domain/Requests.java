package dev.tallowpay.domain;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Request.OperationCase;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.wire.Span;
import org.jspecify.annotations.Nullable;

/** What every tier needs to know about an operation. */
public final class Requests {
    /**
     * The change of stock that goes with a new price. A pricing node of format 4 would end at an operation that it does not know.
     * It passes this on, and no store takes it, so the attempt is refused.
     */
    public static final long NO_CHANGE = Long.MAX_VALUE;

    private static final int FINGERPRINT_BYTES = 16;

    private Requests() {}

    public static Flow flow(OperationCase operation) {
        return switch (operation) {
            case SET_PRICE, REMOVE_PRODUCT, CHANGE_STOCK, READ_PRODUCT, LIST_PRODUCTS -> Flow.CATALOG;
            case QUOTE, SHOW_PRODUCT -> Flow.QUOTE;
            case ADD_TO_CART, SET_CART_LINE, REMOVE_FROM_CART, READ_CART -> Flow.CART;
            case CHECKOUT, PRICED_CHECKOUT, REFUND, TOP_UP, PAYOUT, CAPTURE, VOID_HOLD, REVOKE, CLOSE_KEY ->
                Flow.PAYMENT;
            case OFFERED_CHECKOUT, BARRED_CHECKOUT, FUND -> Flow.PAYMENT;
            case READ_ACCOUNT, READ_ORDER, LIST_ORDERS, LIST_EVENTS, LOOK_UP_KEY, OPERATION_NOT_SET -> Flow.ACCOUNT;
            case READ_ANY_ORDER -> Flow.ACCOUNT;
            case WATCH, READ_FEED -> Flow.EVENT_WAIT;
        };
    }

    /** Whether the operation needs an idempotency key and a fingerprint. */
    public static boolean keyed(OperationCase operation) {
        return switch (operation) {
            case SET_PRICE, REMOVE_PRODUCT, CHANGE_STOCK, ADD_TO_CART, SET_CART_LINE, REMOVE_FROM_CART -> true;
            case CHECKOUT, PRICED_CHECKOUT, REFUND, TOP_UP, PAYOUT, CAPTURE, VOID_HOLD, REVOKE -> true;
            case OFFERED_CHECKOUT, BARRED_CHECKOUT, FUND -> true;
            default -> false;
        };
    }

    /** Whether a caller of this kind may ask the gateway for the operation. */
    public static boolean permitted(Party caller, OperationCase operation) {
        return switch (operation) {
            case SET_PRICE, REMOVE_PRODUCT, CHANGE_STOCK, READ_PRODUCT, LIST_PRODUCTS, REFUND, CAPTURE, VOID_HOLD ->
                caller == Party.MERCHANT;
            case QUOTE, ADD_TO_CART, SET_CART_LINE, REMOVE_FROM_CART, READ_CART, CHECKOUT -> caller == Party.SHOPPER;
            case TOP_UP, FUND, READ_ANY_ORDER, READ_FEED, REVOKE -> caller == Party.OPERATOR;
            case PAYOUT -> caller != Party.OPERATOR;
            case READ_ACCOUNT, READ_ORDER, LIST_ORDERS, LIST_EVENTS, LOOK_UP_KEY, CLOSE_KEY, SHOW_PRODUCT -> true;
            case PRICED_CHECKOUT, OFFERED_CHECKOUT, BARRED_CHECKOUT, WATCH, OPERATION_NOT_SET -> false;
        };
    }

    /**
     * A digest of the operation alone, so the spelling of the JSON does not matter. Fingerprints are
     * kept on disk: renumbering an operation's fields would turn replays into mismatches.
     */
    public static ByteString fingerprint(Request.Builder request) {
        Request operation = request.clone()
                .clearCaller()
                .clearKey()
                .clearRequestId()
                .clearFingerprint()
                .build();
        return ByteString.copyFrom(fingerprint(operation.toByteArray()).toByteArray());
    }

    /** The same, of a serialised request that has nothing but its operation. */
    public static Span fingerprint(byte[] operation) {
        return new Span(Digests.sha256(operation), 0, FINGERPRINT_BYTES);
    }

    /** What is wrong with the operation's values, in words for the caller; null if nothing is. */
    public static @Nullable String fault(RequestOrBuilder request) {
        Checks checks = new Checks();
        switch (request.getOperationCase()) {
            case SET_PRICE -> checks.terms(request.getSetPrice());
            case READ_PRODUCT -> checks.sku(request.getReadProduct().getSku());
            case REMOVE_PRODUCT -> checks.sku(request.getRemoveProduct().getSku());
            case LIST_PRODUCTS -> checks.limit(request.getListProducts().getLimit());
            case CHANGE_STOCK -> checks.change(request.getChangeStock());
            case SET_CART_LINE -> checks.line(request.getSetCartLine());
            case QUOTE -> checks.basket(request.getQuote());
            case SHOW_PRODUCT -> checks.basket(request.getShowProduct());
            case REVOKE -> {
                return subjectFault(request.getRevoke().getSubject());
            }
            case ADD_TO_CART ->
                checks.product(request.getAddToCart())
                        .quantity(request.getAddToCart().getQuantity());
            case REMOVE_FROM_CART -> checks.product(request.getRemoveFromCart());
            case CHECKOUT -> checks.checkout(request.getCheckout());
            case FUND -> checks.funding(request.getFund());
            case REFUND -> checks.refund(request.getRefund());
            case TOP_UP -> checks.topUp(request.getTopUp());
            case PAYOUT -> checks.payout(request.getPayout());
            case CAPTURE ->
                checks.orderId(request.getCapture().getOrderId())
                        .amount("amount", request.getCapture().getAmount());
            case VOID_HOLD -> checks.orderId(request.getVoidHold().getOrderId());
            case READ_ORDER -> checks.orderId(request.getReadOrder().getOrderId());
            case LIST_ORDERS -> checks.page(request.getListOrders());
            case LIST_EVENTS -> checks.page(request.getListEvents());
            default -> {}
        }
        return checks.fault();
    }

    /** The same, for an offer that has yet to be priced. */
    public static @Nullable String offerFault(SignedOffer offer) {
        return new Checks().offer(offer).fault();
    }

    /** What is wrong with a token's subject; null if nothing is. */
    public static @Nullable String subjectFault(String subject) {
        Party party = Party.of(subject);
        return party == null
                ? "the subject must be shopper:ID, merchant:ID or operator:ID"
                : new Checks().id("the subject's id", party.id(subject)).fault();
    }
}
