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
import dev.tallowpay.domain.RequestView;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.SentCredit;
import dev.tallowpay.domain.Success;
import dev.tallowpay.domain.TopUp;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Condition;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * The three writes that move money. Each is one transaction on its caller's shard. Even one that is
 * sure to be turned down goes there, because its key may already have a result.
 */
final class Payments {
    private static final Span TOO_POOR =
            Span.of(Branches.decline(INSUFFICIENT_FUNDS).getResult().toByteArray());
    private static final Span AT_ISSUE_LIMIT =
            Span.of(Branches.decline(ISSUE_LIMIT_REACHED).getResult().toByteArray());

    private record Paid(Span shopper, Span merchant, Span orderId, long total) implements Success {
        @Override
        public Success under(Span key) {
            return new Paid(shopper, merchant, OrderIds.of(shopper, key, merchant), total);
        }

        @Override
        public void writeTo(FieldWriter response, Span found) {
            response.begin(Response.RECEIPT_FIELD_NUMBER)
                    .span(Receipt.ORDER_ID_FIELD_NUMBER, orderId)
                    .integer(Receipt.TOTAL_FIELD_NUMBER, total)
                    .end();
        }
    }

    /** @param reference of the credit that the answer must wait for; empty if there is none */
    private record ToppedUp(RequestView request, Span shopper, Span reference) implements Success {
        @Override
        public Success replayed(Span sentReference) {
            return new ToppedUp(request, shopper, sentReference);
        }

        @Override
        public void writeTo(FieldWriter response, Span found) {
            response.presentSpan(Response.TOPPED_UP_FIELD_NUMBER, request.operation());
            if (reference.length() > 0) {
                response.begin(Response.AWAITED_FIELD_NUMBER)
                        .span(SentCredit.PAYER_FIELD_NUMBER, request.caller())
                        .span(SentCredit.PAYEE_FIELD_NUMBER, shopper)
                        .span(SentCredit.REFERENCE_FIELD_NUMBER, reference)
                        .end();
            }
        }
    }

    private final Accounts accounts;
    private final BaseSearch search;

    Payments(Accounts accounts, BaseSearch search) {
        this.accounts = accounts;
        this.search = search;
    }

    void checkout(Exchange exchange) {
        RequestView request = exchange.view();
        Span checkout = request.operation();
        Span merchant = Party.MERCHANT.subject(FieldReader.spanOf(checkout, PricedCheckout.MERCHANT_FIELD_NUMBER));
        Span orderId = OrderIds.of(request.caller(), request.key(), merchant);
        long total = FieldReader.integerOf(checkout, PricedCheckout.EXPECTED_TOTAL_FIELD_NUMBER);
        Success paid = new Paid(request.caller(), merchant, orderId, total);

        var price = new FieldReader(checkout);
        if (!price.seek(PricedCheckout.TOTAL_FIELD_NUMBER)) {
            exchange.write(
                    paid, Branches.reject(exchange.request().getPricedCheckout().getRejection()));
        } else if (price.integer() != total) {
            exchange.write(
                    paid,
                    Branches.decline(Decline.newBuilder()
                            .setReason(TOTAL_DIFFERS)
                            .setTotal(price.integer())
                            .build()));
        } else {
            exchange.decide(paid, accounts.transfer(exchange, merchant, total, Event.Kind.ORDER, orderId, TOO_POOR));
        }
    }

    void refund(Exchange exchange) {
        String merchant = exchange.view().caller().text();
        Refund refund = exchange.request().getRefund();
        String orderId = refund.getOrderId();
        long amount = refund.getAmount();
        Success refunded = new Success.Echo(Response.REFUNDED_FIELD_NUMBER, exchange.view());

        String shopper = OrderIds.shopper(orderId, merchant);
        if (shopper == null) {
            exchange.write(refunded, reject(Rejection.Reason.UNKNOWN_ORDER));
            return;
        }
        var refundable = new Refundable(orderId);
        Branch transfer = accounts.transferBranch(
                        exchange, Span.of(shopper), amount, Event.Kind.REFUND, Span.of(orderId))
                .addMutations(refundable.take(amount))
                .build();
        LongFunction<Branch.Builder[]> branches = further -> {
            Condition covered = refundable.covers(amount, further);
            return new Branch.Builder[] {
                reject(Rejection.Reason.ORDER_NOT_SETTLED).addAllConditions(refundable.notSettled()),
                transfer.toBuilder()
                        .addConditions(covered)
                        .addConditions(refundable.untouched())
                        .addMutations(refundable.noteBase()),
                transfer.toBuilder().addConditions(covered),
                Branches.decline(INSUFFICIENT_FUNDS).addConditions(covered)
            };
        };
        Runnable baseUnknown = () -> {
            search.begin(exchange, refundable);
            exchange.answer(Response.newBuilder()
                    .setRejection(Rejection.newBuilder().setReason(Rejection.Reason.ORDER_NOT_SETTLED)));
        };
        exchange.tryWrite(
                refunded,
                () -> refundable.readFurtherCredits(
                        exchange,
                        further -> exchange.tryWrite(
                                refunded,
                                baseUnknown,
                                orExceeds(
                                        branches.apply(further.least()),
                                        refundable.fallsShort(amount, further.most())))),
                refundable.ifPaidOnce(Branches.decline(REFUND_EXCEEDS_PAYMENT)),
                branches.apply(0));
    }

    private static Branch.Builder[] orExceeds(Branch.Builder[] branches, Condition exceeds) {
        return Stream.concat(
                        Stream.of(branches),
                        Stream.of(Branches.decline(REFUND_EXCEEDS_PAYMENT).addConditions(exceeds)))
                .toArray(Branch.Builder[]::new);
    }

    void topUp(Exchange exchange) {
        TopUp topUp = exchange.request().getTopUp();
        Span shopper = Span.of(Party.SHOPPER.subject(topUp.getShopper()));
        // Not made from the key, which can be paid again after an accepted loss. It is shorter than any order id.
        Span reference =
                Span.of(Long.toUnsignedString(ThreadLocalRandom.current().nextLong(), Character.MAX_RADIX));
        exchange.decide(
                new ToppedUp(exchange.view(), shopper, reference),
                accounts.transfer(exchange, shopper, topUp.getAmount(), Event.Kind.TOP_UP, reference, AT_ISSUE_LIMIT));
    }

    private static Branch.Builder reject(Rejection.Reason reason) {
        return Branches.reject(Rejection.newBuilder().setReason(reason).build());
    }
}
