package dev.tallowpay.ledger;

import static dev.tallowpay.domain.Decline.Reason.INSUFFICIENT_FUNDS;
import static dev.tallowpay.domain.Decline.Reason.ISSUE_LIMIT_REACHED;
import static dev.tallowpay.domain.Decline.Reason.REFUND_EXCEEDS_PAYMENT;
import static dev.tallowpay.domain.Decline.Reason.TOTAL_DIFFERS;

import dev.tallowpay.domain.Branches;
import dev.tallowpay.domain.Decline;
import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.PricedCheckout;
import dev.tallowpay.domain.Receipt;
import dev.tallowpay.domain.Refund;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.TopUp;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Ops;
import java.util.function.BiConsumer;

/**
 * The three writes that move money. Each is one transaction on its caller's shard. Even one that is
 * sure to be turned down goes there, because its key may already have a result.
 */
final class Payments {
    private final Accounts accounts;

    Payments(Accounts accounts) {
        this.accounts = accounts;
    }

    void checkout(Exchange exchange) {
        Request request = exchange.request();
        PricedCheckout checkout = request.getPricedCheckout();
        String merchant = Party.MERCHANT.subject(checkout.getMerchant());
        String orderId = OrderIds.of(request.getCaller(), request.getKey(), merchant);
        long total = checkout.getExpectedTotal();
        BiConsumer<Response.Builder, Decision> receipt = (response, _) ->
                response.setReceipt(Receipt.newBuilder().setOrderId(orderId).setTotal(total));

        if (checkout.hasRejection()) {
            exchange.write(receipt, Branches.reject(checkout.getRejection()));
        } else if (checkout.getTotal() != total) {
            Decline differs = Decline.newBuilder()
                    .setReason(TOTAL_DIFFERS)
                    .setTotal(checkout.getTotal())
                    .build();
            exchange.write(receipt, Branches.decline(differs));
        } else {
            // A put, unlike an add, spares the merchant's shard a read.
            Mutation refundable = Mutation.newBuilder()
                    .setPut(Mutation.Put.newBuilder()
                            .setRow(refundableRow(orderId))
                            .setNumber(total))
                    .build();
            exchange.write(
                    receipt,
                    accounts.transfer(
                            request.getCaller(), merchant, total, event(Event.Kind.ORDER, orderId), refundable),
                    Branches.decline(INSUFFICIENT_FUNDS));
        }
    }

    void refund(Exchange exchange) {
        String merchant = exchange.request().getCaller();
        Refund refund = exchange.request().getRefund();
        String orderId = refund.getOrderId();
        long amount = refund.getAmount();
        BiConsumer<Response.Builder, Decision> refunded = (response, _) -> response.setRefunded(refund);

        String shopper = OrderIds.shopper(orderId, merchant);
        if (shopper == null) {
            exchange.write(refunded, reject(Rejection.Reason.UNKNOWN_ORDER));
            return;
        }
        Counter refundable = Ops.row(refundableRow(orderId));
        exchange.write(
                refunded,
                reject(Rejection.Reason.ORDER_NOT_SETTLED).addConditions(Ops.missing(refundable.getRow())),
                Branches.decline(REFUND_EXCEEDS_PAYMENT).addConditions(Ops.atMost(refundable, amount - 1)),
                accounts.transfer(merchant, shopper, amount, event(Event.Kind.REFUND, orderId))
                        .addMutations(Ops.add(refundable, -amount)),
                Branches.decline(INSUFFICIENT_FUNDS));
    }

    void topUp(Exchange exchange) {
        TopUp topUp = exchange.request().getTopUp();
        String shopper = Party.SHOPPER.subject(topUp.getShopper());
        exchange.write(
                (response, _) -> response.setToppedUp(topUp),
                accounts.transfer(
                        exchange.request().getCaller(), shopper, topUp.getAmount(), event(Event.Kind.TOP_UP, "")),
                Branches.decline(ISSUE_LIMIT_REACHED));
    }

    /** The merchant's copy of an order. Its number is what has not been refunded yet. */
    private static String refundableRow(String orderId) {
        return "o" + orderId;
    }

    private static Event.Builder event(Event.Kind kind, String orderId) {
        return Event.newBuilder().setKind(kind).setOrderId(orderId);
    }

    private static Branch.Builder reject(Rejection.Reason reason) {
        return Branches.reject(Rejection.newBuilder().setReason(reason).build());
    }
}
