package dev.tallowpay.domain;

import static dev.tallowpay.domain.Party.MERCHANT;
import static dev.tallowpay.domain.Party.OPERATOR;
import static dev.tallowpay.domain.Party.SHOPPER;
import static dev.tallowpay.domain.Requests.MARKETPLACE_FORMAT;
import static dev.tallowpay.rpc.Flow.ACCOUNT;
import static dev.tallowpay.rpc.Flow.CART;
import static dev.tallowpay.rpc.Flow.CATALOG;
import static dev.tallowpay.rpc.Flow.EVENT_WAIT;
import static dev.tallowpay.rpc.Flow.PAYMENT;
import static dev.tallowpay.rpc.Flow.QUOTE;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Operation.Kind;
import dev.tallowpay.domain.Request.OperationCase;
import dev.tallowpay.rpc.Flow;
import java.util.EnumMap;
import java.util.Map;

/**
 * One row for each operation of {@code domain.proto}: whether it writes, its flow, who may ask for it, and the limits of
 * its values. An operation without a row does not compile.
 */
final class OperationTable {
    private static final Party[] ANYONE = Party.values();

    private static final Map<OperationCase, Operation> ROWS = new EnumMap<>(OperationCase.class);

    static {
        for (OperationCase operation : OperationCase.values()) {
            ROWS.put(operation, describe(operation));
        }
    }

    private OperationTable() {}

    static Operation row(OperationCase operation) {
        return requireNonNull(ROWS.get(operation));
    }

    private static Operation describe(OperationCase operation) {
        return switch (operation) {
            // A merchant's products.
            case SET_PRICE -> write(CATALOG, MERCHANT).checking((c, r) -> c.terms(r.getSetPrice()));
            case CHANGE_STOCK -> write(CATALOG, MERCHANT).checking((c, r) -> c.change(r.getChangeStock()));
            case REMOVE_PRODUCT -> write(CATALOG, MERCHANT).checking((c, r) -> c.product(r.getRemoveProduct()));
            case READ_PRODUCT -> read(CATALOG, MERCHANT).checking((c, r) -> c.product(r.getReadProduct()));
            case LIST_PRODUCTS -> read(CATALOG, MERCHANT).checking((c, r) -> c.page(r.getListProducts()));

            // Shopping.
            case SHOW_PRODUCT ->
                read(QUOTE, ANYONE)
                        .checking((c, r) -> c.basket(r.getShowProduct()))
                        .withMerchant(r -> r.getShowProduct().getMerchant())
                        .since(MARKETPLACE_FORMAT);
            case QUOTE ->
                read(QUOTE, SHOPPER)
                        .checking((c, r) -> c.basket(r.getQuote()))
                        .withMerchant(r -> r.getQuote().getMerchant())
                        .withLines(r -> r.getQuote().getItemsCount());
            case ADD_TO_CART ->
                write(CART, SHOPPER)
                        .checking((c, r) -> c.addition(r.getAddToCart()))
                        .withMerchant(r -> r.getAddToCart().getMerchant());
            case SET_CART_LINE -> write(CART, SHOPPER).checking((c, r) -> c.line(r.getSetCartLine()));
            case REMOVE_FROM_CART ->
                write(CART, SHOPPER)
                        .checking((c, r) -> c.product(r.getRemoveFromCart()))
                        .withMerchant(r -> r.getRemoveFromCart().getMerchant());
            case READ_CART -> read(CART, SHOPPER);

            // Money.
            case CHECKOUT ->
                write(PAYMENT, SHOPPER)
                        .checking((c, r) -> c.checkout(r.getCheckout()))
                        .withMerchant(r -> r.getCheckout().getBasket().getMerchant())
                        .withLines(r -> r.getCheckout().getBasket().getItemsCount());
            case REFUND ->
                write(PAYMENT, MERCHANT)
                        .checking((c, r) -> c.refund(r.getRefund()))
                        .changingAnOrder();
            case CAPTURE ->
                write(PAYMENT, MERCHANT)
                        .checking((c, r) -> c.capture(r.getCapture()))
                        .changingAnOrder();
            case VOID_HOLD ->
                write(PAYMENT, MERCHANT)
                        .checking((c, r) -> c.order(r.getVoidHold()))
                        .changingAnOrder();
            case FUND ->
                write(PAYMENT, OPERATOR)
                        .checking((c, r) -> c.funding(r.getFund()))
                        .changingAnOrder()
                        .since(MARKETPLACE_FORMAT);
            case TOP_UP -> write(PAYMENT, OPERATOR).checking((c, r) -> c.topUp(r.getTopUp()));
            case PAYOUT -> write(PAYMENT, SHOPPER, MERCHANT).checking((c, r) -> c.payout(r.getPayout()));

            // Accounts, their history, keys and tokens.
            case READ_ACCOUNT, LOOK_UP_KEY -> read(ACCOUNT, ANYONE);
            case READ_ORDER -> read(ACCOUNT, ANYONE).checking((c, r) -> c.order(r.getReadOrder()));
            case READ_ANY_ORDER -> read(ACCOUNT, OPERATOR).since(MARKETPLACE_FORMAT);
            case LIST_ORDERS ->
                read(ACCOUNT, ANYONE)
                        .checking((c, r) -> c.page(r.getListOrders()))
                        .withLines(r -> r.getListOrders().getLimit());
            case LIST_EVENTS ->
                read(ACCOUNT, ANYONE)
                        .checking((c, r) -> c.page(r.getListEvents()))
                        .withLines(r -> r.getListEvents().getLimit());
            case READ_FEED -> read(EVENT_WAIT, OPERATOR).since(MARKETPLACE_FORMAT);
            case CLOSE_KEY -> new Operation(Kind.IDEMPOTENT_WRITE, PAYMENT, ANYONE);
            case REVOKE ->
                write(PAYMENT, OPERATOR)
                        .checking((c, r) -> c.subject(r.getRevoke().getSubject()))
                        .since(MARKETPLACE_FORMAT);

            // Only the tiers make these, so no caller may ask for them.
            case PRICED_CHECKOUT -> write(PAYMENT);
            case OFFERED_CHECKOUT, BARRED_CHECKOUT -> write(PAYMENT).since(MARKETPLACE_FORMAT);
            case WATCH, CHECK_TOKENS -> read(EVENT_WAIT);
            case OPERATION_NOT_SET -> read(ACCOUNT);
        };
    }

    private static Operation read(Flow flow, Party... callers) {
        return new Operation(Kind.READ, flow, callers);
    }

    private static Operation write(Flow flow, Party... callers) {
        return new Operation(Kind.KEYED_WRITE, flow, callers);
    }
}
