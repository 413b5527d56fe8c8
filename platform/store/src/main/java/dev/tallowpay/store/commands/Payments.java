package dev.tallowpay.store.commands;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.EntryOrBuilder;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Payout;
import dev.tallowpay.store.api.v4.Refer;
import dev.tallowpay.store.api.v4.Refund;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.TopUp;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.Movement;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.requests.Step;

/** The writes that pay another party. Each is given the start of its entry, with its key and that key's serial. */
public record Payments(Postings postings, Notices notices, Fences fences, Carts carts) {
    private static final long OPERATOR_FLOOR = -1_000_000_000_000_000L;

    Answer checkout(Party shopper, Checkout checkout, Entry.Builder entry) {
        if (checkout.hasTerms()) {
            entry.setTerms(asStored(checkout.getTerms()));
        }
        entry.setCounterparty(Names.merchant(checkout.getMerchant()))
                .setChange(checkout.getTerms().getCard() ? 0 : -RequestChecks.totalOf(checkout))
                .addAllLines(checkout.getLinesList())
                .setReference(checkout.getReference())
                .setHoldS(checkout.getHoldS())
                .setReservation(checkout.getReservation());
        Owner payer = Owner.of(shopper);
        Answer answer = checkout(payer, Movement.of(entry), checkout.getClearCart());
        if (checkout.getClearBought() && answer.getDecision().hasApplied()) {
            carts.takeBought(payer.key(), checkout);
        }
        return answer;
    }

    /** An unfunded order expires by the time of its merchant's group, as every hold does. So its end is put in that time. */
    private Terms asStored(Terms terms) {
        long aheadMs = postings.step().aheadMs();
        return terms.getCard()
                ? terms.toBuilder()
                        .setExpiresMs(RequestChecks.checkTime(terms.getExpiresMs() + aheadMs))
                        .build()
                : terms;
    }

    /** Nothing has changed unless the answer is that it was applied. */
    Answer checkout(Owner shopper, Movement sale, boolean clearsCart) {
        Step step = postings.step();
        if (sale.terms().expiresMs() - (sale.terms().card() ? step.aheadMs() : 0) <= step.clockMs()) {
            return Answers.declined(Decline.Reason.OFFER_EXPIRED);
        }
        if (fences.stops(shopper.key(), requireNonNull(sale.to()).key(), sale.reservation())) {
            return Answers.rejected(Rejection.Reason.RESERVATION_FENCED);
        }
        Answer answer = pay(shopper, sale);
        if (clearsCart && answer.getDecision().hasApplied()) {
            carts.clear(shopper.key());
        }
        return answer;
    }

    Answer topUp(Party operator, TopUp topUp, Entry.Builder entry) {
        entry.setKind(Entry.Kind.TOP_UP).setReference(topUp.getReference());
        Answer answer = pay(operator, Names.shopper(topUp.getShopper()), topUp.getAmount(), entry);
        return answer.getDecision().hasApplied()
                ? Answers.applied(Applied.newBuilder().setCredit(entry.getSerial()))
                : answer;
    }

    /** The merchant's shard will debit the operator unasked, so this is where its floor counts. */
    Answer refer(Party operator, Text key, Refer refer) {
        Owner funder = Owner.of(operator);
        if (postings.seek(funder) < floorOf(funder) + refer.getAmount()) {
            return Answers.declined(Decline.Reason.ISSUE_LIMIT_REACHED);
        }
        long pledged = notices.pledges()
                .make(funder.key(), Referrals.keyAtMerchant(operator.getOperator(), key), refer.getAmount());
        return Answers.applied(
                Applied.newBuilder().setReferredTo(refer.getMerchant()).setPledged(pledged));
    }

    private long floorOf(Owner operator) {
        return OPERATOR_FLOOR + notices.pledges().of(operator.key());
    }

    Answer payout(Party payer, Payout payout, Entry.Builder entry) {
        entry.setKind(Entry.Kind.PAYOUT).setReference(payout.getReference());
        return pay(payer, Names.operator(payout.getOperator()), payout.getAmount(), entry);
    }

    Answer refund(Party merchant, Refund refund, SealedOrder order, Entry.Builder entry) {
        OrderStatus status = order.status();
        if (status == null) {
            return Answers.rejected(Rejection.Reason.ORDER_NOT_SETTLED);
        }
        if (refund.getAmount() > status.getCaptured() - status.getRefunded()) {
            return Answers.declined(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        }
        long refunded = status.getRefunded() + refund.getAmount();
        // Shares of the running total add up to the whole fee. The bounds matter only if a loss has let the key pay
        // again.
        long fee = Math.clamp(
                OrderTerms.shareOf(status.getFee(), refunded, status.getCaptured()) - status.getFeeRefunded(),
                0,
                refund.getAmount());
        entry.setKind(Entry.Kind.REFUND)
                .setFeeChange(-fee)
                .setSerial(refund.getOrder().getSerial())
                .setReference(refund.getReference())
                .setStatus(status.toBuilder()
                        .setVersion(status.getVersion() + 1)
                        .setRefunded(refunded)
                        .setFeeRefunded(status.getFeeRefunded() + fee));
        Answer answer = pay(merchant, Names.shopper(refund.getOrder().getShopper()), refund.getAmount() - fee, entry);
        if (answer.getDecision().hasApplied()) {
            notices.owe(Owner.of(merchant), Span.of(order.operator()), -fee);
            return Answers.applied(refunded(entry.setTimeMs(notices.step().timeMs()), notices.step()));
        }
        return answer;
    }

    /** Gateways of earlier releases could not wait for a refund's credit. */
    static Applied.Builder refunded(EntryOrBuilder refund, Step step) {
        Applied.Builder applied = Applied.newBuilder();
        if (step.format() >= KnownCommands.MARKET_FORMAT) {
            applied.setRefundVersion(refund.getStatus().getVersion());
        }
        if (step.format() >= KnownCommands.LOSS_FORMAT) {
            applied.setRefundedMs(refund.getTimeMs())
                    .setRefundedFunder(refund.getStatus().getFunder());
        }
        return applied;
    }

    Answer bookLoss(Party account, long change, Entry.Builder entry) {
        notices.transfer(
                Owner.of(account), Movement.of(entry.setKind(Entry.Kind.LOSS).setChange(change)));
        return Answers.APPLIED;
    }

    private Answer pay(Party payer, Party payee, long amount, Entry.Builder entry) {
        return pay(Owner.of(payer), Movement.of(entry.setCounterparty(payee).setChange(-amount)));
    }

    private Answer pay(Owner payer, Movement payment) {
        boolean issues = payer.role() == Party.OPERATOR_FIELD_NUMBER;
        if (postings.seek(payer) < (issues ? floorOf(payer) : 0) - payment.change()) {
            return Answers.declined(issues ? Decline.Reason.ISSUE_LIMIT_REACHED : Decline.Reason.INSUFFICIENT_FUNDS);
        }
        Rejection.Reason obstacle = notices.obstacleTo(payment);
        if (obstacle != null) {
            return Answers.rejected(obstacle);
        }
        notices.transferFromCurrent(payer, payment);
        return Answers.APPLIED;
    }
}
