package dev.tallowpay.domain;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Request.OperationCase;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.wire.Span;
import org.jspecify.annotations.Nullable;

/** What every tier needs to know about an operation. */
public final class Requests {
    private static final int FINGERPRINT_BYTES = 16;

    private Requests() {}

    public static Flow flow(OperationCase operation) {
        return switch (operation) {
            case SET_PRICE -> Flow.CATALOG;
            case QUOTE -> Flow.QUOTE;
            case ADD_TO_CART, REMOVE_FROM_CART, READ_CART -> Flow.CART;
            case CHECKOUT, PRICED_CHECKOUT, REFUND, TOP_UP, CLOSE_KEY -> Flow.PAYMENT;
            case READ_ACCOUNT, LIST_ORDERS, LIST_EVENTS, LOOK_UP_KEY, OPERATION_NOT_SET -> Flow.ACCOUNT;
        };
    }

    /** Whether the operation needs an idempotency key and a fingerprint. */
    public static boolean keyed(OperationCase operation) {
        return switch (operation) {
            case SET_PRICE, ADD_TO_CART, REMOVE_FROM_CART, CHECKOUT, PRICED_CHECKOUT, REFUND, TOP_UP -> true;
            default -> false;
        };
    }

    /** The keys of such operations are kept for good. */
    static boolean movesMoney(OperationCase operation) {
        return keyed(operation) && flow(operation) == Flow.PAYMENT;
    }

    /** Whether a caller of this kind may ask the gateway for the operation. */
    public static boolean permitted(Party caller, OperationCase operation) {
        return switch (operation) {
            case SET_PRICE, REFUND -> caller == Party.MERCHANT;
            case QUOTE, ADD_TO_CART, REMOVE_FROM_CART, READ_CART, CHECKOUT -> caller == Party.SHOPPER;
            case TOP_UP -> caller == Party.OPERATOR;
            case READ_ACCOUNT, LIST_ORDERS, LIST_EVENTS, LOOK_UP_KEY, CLOSE_KEY -> true;
            case PRICED_CHECKOUT, OPERATION_NOT_SET -> false;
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
            case SET_PRICE ->
                checks.sku(request.getSetPrice().getSku())
                        .amount("price", request.getSetPrice().getPrice());
            case QUOTE -> checks.basket(request.getQuote());
            case ADD_TO_CART ->
                checks.product(request.getAddToCart())
                        .quantity(request.getAddToCart().getQuantity());
            case REMOVE_FROM_CART -> checks.product(request.getRemoveFromCart());
            case CHECKOUT ->
                checks.basket(request.getCheckout().getBasket())
                        .amount("expected_total", request.getCheckout().getExpectedTotal());
            case REFUND ->
                checks.orderId(request.getRefund().getOrderId())
                        .amount("amount", request.getRefund().getAmount());
            case TOP_UP ->
                checks.id("shopper", request.getTopUp().getShopper())
                        .amount("amount", request.getTopUp().getAmount());
            case LIST_ORDERS -> checks.page(request.getListOrders());
            case LIST_EVENTS -> checks.page(request.getListEvents());
            default -> {}
        }
        return checks.fault();
    }

    /** What is wrong with a token's subject; null if nothing is. */
    public static @Nullable String subjectFault(String subject) {
        Party party = Party.of(subject);
        return party == null
                ? "the subject must be shopper:ID, merchant:ID or operator:ID"
                : new Checks().id("the subject's id", party.id(subject)).fault();
    }
}
