package dev.tallowpay.ledger;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Funding;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.Success;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Pays card orders. The shopper's copy names the merchant, the operator's shard refers the key there, and the merchant's decides
 * it, in one step with the order's expiry or void. See journal/card-orders.md.
 */
record Funds(Loop loop, Settlement settlement, LostOrders lost) {
    /** A card can be quicker than settlement. After each try that finds no order, its stream is carried, and the next waits so long. */
    private static final List<Duration> PAUSES = List.of(Duration.ZERO, Duration.ofMillis(10), Duration.ofMillis(40));

    /** Many times what that takes when all is well. */
    private static final Duration LONGEST_WAIT_TO_TELL = Duration.ofMillis(50);

    void fund(Exchange exchange) {
        Funding funding = exchange.request().getFund();
        OrderId order = OrderIds.parse(funding.getOrderId());
        if (order == null) {
            exchange.write(success(exchange), rejecting(Rejection.Reason.UNKNOWN_ORDER));
            return;
        }
        Consumer<Write.Builder> refer = first -> exchange.send(
                exchange.beginWrite(0).fields(Span.of(first.build().toByteArray())),
                referred -> follow(exchange, order, referred));
        Consumer<Reply> unread = failure -> {
            if (failure instanceof Reply.Unknown(Cause cause) && cause == Cause.EXPIRED) {
                exchange.done().accept(failure);
            } else {
                // Of any shard beside the caller's own. The caller hears only "unavailable".
                refer.accept(rejecting(Rejection.Reason.PRICES_UNAVAILABLE));
            }
        };
        Exchange reading = exchange.with(exchange.call(), unread);
        String id = funding.getOrderId();
        Span shopper = OrderIds.shopperOf(order);
        reading.query(shopper, Query.newBuilder().setOrder(order), bytes -> {
            Answer read = Trusted.parse(Answer.parser(), bytes);
            Span merchant = Orders.sellerOfLostPayment(id, read);
            if (merchant == null) {
                refer.accept(referral(id, shopper, read));
            } else {
                reading.query(
                        merchant,
                        Query.newBuilder().setOrder(order),
                        again -> refer.accept(referral(id, merchant, Trusted.parse(Answer.parser(), again))));
            }
        });
    }

    /** Even an attempt that cannot go on asks its operator's shard, because its key may have been referred before. */
    private static Write.Builder referral(String id, Span party, Answer read) {
        if (!read.hasFindings() && !Orders.isUnknown(read)) {
            return rejecting(read.getRejection().getReason());
        }
        Entry sale = read.getFindings().getOrder().getSale().getEntry();
        if (!read.hasFindings() || !OrderIds.of(party.text(), sale).equals(id)) {
            return rejecting(Orders.mayLackSome(read) ? Rejection.Reason.HISTORY_LOST : Rejection.Reason.UNKNOWN_ORDER);
        }
        Write.Builder write = Write.newBuilder();
        write.getReferBuilder()
                .setMerchant(
                        Party.MERCHANT.isKindOf(party)
                                ? Party.MERCHANT.id(party).text()
                                : sale.getCounterparty().getMerchant())
                .setAmount(OrderTerms.totalOf(sale));
        return write;
    }

    private void follow(Exchange exchange, OrderId order, Span referred) {
        Answer answer = Trusted.parse(Answer.parser(), referred);
        if (answer.getDecision().getApplied().hasReferredTo()) {
            Exchange bound =
                    exchange.with(exchange.call(), reply -> exchange.done().accept(withKeyBound(reply)));
            decide(ReferredKey.of(bound, answer), order, 0);
        } else {
            exchange.answer(success(exchange), referred);
        }
    }

    /** The key now belongs to this request, so its caller cannot be told that nothing was done. */
    private static Reply withKeyBound(Reply reply) {
        if (reply instanceof Reply.Refused(Cause cause)) {
            return new Reply.Unknown(cause);
        }
        if (reply instanceof Reply.Answer answer) {
            Response.Builder response = answer.as(Response.parser()).toBuilder();
            if (response.hasRejection()) {
                response.getRejectionBuilder().setKeyBound(true);
                return Reply.Answer.of(response.build());
            }
        }
        return reply;
    }

    private void decide(ReferredKey key, OrderId order, int tries) {
        Exchange exchange = key.exchange();
        Write.Builder write = Write.newBuilder();
        write.getFundBuilder()
                .setOrder(order)
                .setOperator(key.operator())
                .setReference(exchange.request().getFund().getReference());
        key.decide(write, decided -> {
            Answer answer = Trusted.parse(Answer.parser(), decided);
            if (answer.getDecision().hasApplied()) {
                answerOnceTold(key, order, decided);
            } else if (answer.getRejection().getReason() != Rejection.Reason.ORDER_NOT_SETTLED) {
                exchange.answer(success(exchange), decided);
            } else if (tries < PAUSES.size()) {
                hurry(
                        exchange,
                        OrderIds.shopperOf(order),
                        key.subject(),
                        () -> loop.after(PAUSES.get(tries), () -> decide(key, order, tries + 1)));
            } else {
                lost.check(
                        key.merchant(),
                        order,
                        isLost -> exchange.answer(
                                isLost
                                        ? dev.tallowpay.domain.Rejection.Reason.UNKNOWN_ORDER
                                        : dev.tallowpay.domain.Rejection.Reason.ORDER_NOT_SETTLED));
            }
        });
    }

    /** So the shopper's page and the operator's account show it at once, when all is well. */
    private void answerOnceTold(ReferredKey key, OrderId order, Span decided) {
        Exchange exchange = key.exchange();
        var untold = new AtomicInteger(2);
        Runnable answer = () -> exchange.answer(success(exchange), decided);
        long remainingNanos = exchange.call().context().deadline().remainingNanos(loop.nanos());
        if (remainingNanos < 2 * LONGEST_WAIT_TO_TELL.toNanos()) {
            answer.run();
            return;
        }
        loop.after(LONGEST_WAIT_TO_TELL, () -> {
            if (untold.getAndSet(0) > 0) {
                answer.run();
            }
        });
        for (Span party : List.of(OrderIds.shopperOf(order), exchange.view().caller())) {
            hurry(exchange, key.subject(), party, () -> {
                if (untold.decrementAndGet() == 0) {
                    answer.run();
                }
            });
        }
    }

    private void hurry(Exchange exchange, Span from, Span to, Runnable tried) {
        settlement.hurry(
                exchange.routing().shardOf(from.text()), exchange.routing().shardOf(to.text()), tried);
    }

    private static Success success(Exchange exchange) {
        return new Success.Echo(Response.FUNDED_FIELD_NUMBER, exchange.view());
    }

    private static Write.Builder rejecting(Rejection.Reason reason) {
        return Write.newBuilder().setReject(Rejection.newBuilder().setReason(reason));
    }
}
