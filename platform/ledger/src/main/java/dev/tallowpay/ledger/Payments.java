package dev.tallowpay.ledger;

import static dev.tallowpay.domain.Decline.Reason.INSUFFICIENT_FUNDS;
import static dev.tallowpay.domain.Decline.Reason.ISSUE_LIMIT_REACHED;
import static dev.tallowpay.domain.Decline.Reason.REFUND_EXCEEDS_PAYMENT;
import static dev.tallowpay.domain.Decline.Reason.TOTAL_DIFFERS;

import com.google.protobuf.ByteString;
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
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Transfers;
import java.util.function.BiConsumer;

/**
 * The three writes that move money. Each is one transaction on its caller's shard. Even one that is
 * sure to be turned down goes there, because its key may already have a result.
 */
final class Payments {
    private static final ByteString TOO_POOR =
            Branches.decline(INSUFFICIENT_FUNDS).getResult();
    private static final ByteString AT_ISSUE_LIMIT =
            Branches.decline(ISSUE_LIMIT_REACHED).getResult();

    /** What is refundable of an order whose credit has not arrived. */
    private static final long NOT_SETTLED = -1;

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
            exchange.transfer(
                    receipt,
                    accounts.transfer(request.getCaller(), merchant, total, Event.Kind.ORDER, orderId)
                            .setDeclined(TOO_POOR));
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
        Counter refundable = refundable(orderId);
        exchange.write(
                refunded,
                reject(Rejection.Reason.ORDER_NOT_SETTLED).addConditions(Ops.atMost(refundable, NOT_SETTLED)),
                Branches.decline(REFUND_EXCEEDS_PAYMENT).addConditions(Ops.atMost(refundable, amount - 1)),
                Transfers.asBranch(accounts.transfer(merchant, shopper, amount, Event.Kind.REFUND, orderId))
                        .addMutations(Ops.add(refundable, -amount)),
                Branches.decline(INSUFFICIENT_FUNDS));
    }

    void topUp(Exchange exchange) {
        TopUp topUp = exchange.request().getTopUp();
        String shopper = Party.SHOPPER.subject(topUp.getShopper());
        exchange.transfer(
                (response, _) -> response.setToppedUp(topUp),
                accounts.transfer(exchange.request().getCaller(), shopper, topUp.getAmount(), Event.Kind.TOP_UP, "")
                        .setDeclined(AT_ISSUE_LIMIT));
    }

    /** What has not been refunded yet: all that the merchant was credited, until a refund makes a row of it. */
    private static Counter refundable(String orderId) {
        return Counter.newBuilder()
                .setRow("o" + orderId)
                .setInitialCredit(orderId)
                .setInitial(NOT_SETTLED)
                .build();
    }

    private static Branch.Builder reject(Rejection.Reason reason) {
        return Branches.reject(Rejection.newBuilder().setReason(reason).build());
    }
}
