package dev.tallowpay.ledger;

import com.google.protobuf.WireFormat;
import dev.tallowpay.domain.BarredCheckout;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.PricedCheckout;
import dev.tallowpay.domain.Receipt;
import dev.tallowpay.domain.RequestView;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.Success;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Reserve;
import dev.tallowpay.store.api.v4.Reserved;
import dev.tallowpay.store.api.v4.Write;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A checkout is one write on its shopper's shard. One with a limited product first has its units reserved on the merchant's.
 * Whatever comes of that goes to the shopper's shard too, because only that knows whether the key already has a result.
 */
final class Checkouts {
    /** Many times what a release takes when all is well. */
    private static final Duration LONGEST_WAIT_FOR_RELEASE = Duration.ofMillis(50);

    private record Paid(RequestView request, Span merchant, long total) implements Success {
        @Override
        public void writeTo(FieldWriter response, Span applied) {
            // Only a key that an early release stored in another spelling has a serial that does not follow from it.
            Span serial = FieldReader.spanOf(applied, Applied.CREDIT_FIELD_NUMBER);
            Span orderId = serial.length() == 0
                    ? OrderIds.ofKey(request.caller(), request.key(), merchant)
                    : OrderIds.ofSerial(request.caller(), serial.toByteArray(), merchant);
            response.begin(Response.RECEIPT_FIELD_NUMBER)
                    .span(Receipt.ORDER_ID_FIELD_NUMBER, orderId)
                    .integer(Receipt.TOTAL_FIELD_NUMBER, total)
                    .end();
        }
    }

    private final Loop loop;
    private final Settlement settlement;
    private final Shortages shortages;

    /** The shoppers' shards at which a second step has failed, and which have not been seen to take a write since. */
    private final BitSet away = new BitSet();

    Checkouts(Loop loop, Settlement settlement, Shortages shortages) {
        this.loop = loop;
        this.settlement = settlement;
        this.shortages = shortages;
    }

    void checkOut(Exchange exchange) {
        Span order = Span.EMPTY;
        long total = 0;
        long pricedMs = 0;
        boolean limited = false;
        int kind = Write.CHECKOUT_FIELD_NUMBER;
        Span obstacle = null;
        for (var field = new FieldReader(exchange.view().operation()); field.next(); ) {
            switch (field.number()) {
                case PricedCheckout.ORDER_FIELD_NUMBER -> order = field.span();
                case PricedCheckout.EXPECTED_TOTAL_FIELD_NUMBER -> total = field.integer();
                case PricedCheckout.PRICED_MS_FIELD_NUMBER -> pricedMs = field.integer();
                case PricedCheckout.LIMITED_FIELD_NUMBER -> limited = true;
                case PricedCheckout.DECLINE_FIELD_NUMBER -> {
                    kind = Write.DECLINE_FIELD_NUMBER;
                    obstacle = field.span();
                }
                case PricedCheckout.REJECTION_FIELD_NUMBER -> {
                    kind = Write.REJECT_FIELD_NUMBER;
                    obstacle = field.span();
                }
                default -> {}
            }
        }
        var paid = new Paid(
                exchange.view(),
                Party.MERCHANT.subject(FieldReader.spanOf(order, Checkout.MERCHANT_FIELD_NUMBER)),
                total);
        if (limited) {
            beginTwoSteps(exchange.with(exchange.call(), reply -> endTwoSteps(exchange, reply)), paid, order);
        } else {
            exchange.decide(paid, exchange.beginWrite(pricedMs).presentSpan(kind, obstacle != null ? obstacle : order));
        }
    }

    /** The store has no word for why the checkout is barred, so it is asked to reject an open key for another reason. */
    static void replayOnly(Exchange exchange) {
        BarredCheckout barred = exchange.request().getBarredCheckout();
        var paid = new Paid(exchange.view(), Party.MERCHANT.subject(Span.of(barred.getMerchant())), barred.getTotal());
        Consumer<Reply> decided = reply -> {
            Response response = responseOf(reply);
            if (isRejection(response, dev.tallowpay.domain.Rejection.Reason.UNKNOWN_PRODUCT)
                    || isRejection(response, dev.tallowpay.domain.Rejection.Reason.KEY_REUSED)) {
                exchange.answer(barred.getReason());
            } else {
                exchange.done().accept(reply);
            }
        };
        exchange.with(exchange.call(), decided)
                .write(
                        paid,
                        Write.newBuilder()
                                .setReject(Rejection.newBuilder().setReason(Rejection.Reason.UNKNOWN_PRODUCT)));
    }

    /** Only the shopper's shard frees units. So one that has failed must take a write without effect before any more are set aside for it. */
    private void beginTwoSteps(Exchange exchange, Paid paid, Span order) {
        int shard = shoppersShard(exchange);
        if (!away.get(shard)) {
            reserve(exchange, paid, order);
            return;
        }
        Consumer<Reply> probed = reply -> {
            if (isRejection(responseOf(reply), dev.tallowpay.domain.Rejection.Reason.PRICES_UNAVAILABLE)) {
                away.clear(shard);
                reserve(exchange, paid, order);
            } else {
                exchange.done().accept(reply);
            }
        };
        rejectUnlessSettled(exchange.with(exchange.call(), probed), paid);
    }

    private static int shoppersShard(Exchange exchange) {
        return exchange.routing().shardOf(exchange.view().caller().text());
    }

    /**
     * A node holds a call that it would refuse late, but not one that has already called on. So if the reservation was slow and
     * the second step is refused, the gateway is asked to send the attempt again.
     */
    private void endTwoSteps(Exchange exchange, Reply reply) {
        if (reply instanceof Reply.Refused
                && showsAbsence(reply)
                && exchange.call().context().feedback().wasSentOn()
                && exchange.call().context().refuseBy().expiredAt(loop.nanos())) {
            exchange.answer(dev.tallowpay.domain.Rejection.Reason.PRICES_UNAVAILABLE);
        } else {
            exchange.done().accept(reply);
        }
    }

    private void reserve(Exchange exchange, Paid paid, Span order) {
        long began = loop.nanos();
        askForUnits(exchange, paid, order, answer -> {
            if (answer.getRejection().getReason() == Rejection.Reason.STOCK_UNAVAILABLE) {
                awaitUnits(
                        exchange, paid, order, answer.getRejection().getSku(), Duration.ofNanos(loop.nanos() - began));
            } else {
                pay(exchange, paid, order, answer);
            }
        });
    }

    private void awaitUnits(Exchange exchange, Paid paid, Span order, String sku, Duration commit) {
        long units = Trusted.parse(Checkout.parser(), order).getLinesList().stream()
                .filter(line -> line.getSku().equals(sku))
                .mapToLong(OrderLine::getQuantity)
                .sum();
        Duration longest = Duration.ofNanos(remainingNanos(exchange) / 4 * 3);
        shortages.await(Party.MERCHANT.id(paid.merchant).text(), sku, units, commit, longest, end -> {
            switch (end) {
                case RETURNED -> reserve(exchange, paid, order);
                case SOLD ->
                    exchange.write(
                            paid,
                            Write.newBuilder()
                                    .setDecline(Decline.newBuilder()
                                            .setReason(Decline.Reason.OUT_OF_STOCK)
                                            .setSku(sku)));
                case STILL_RESERVED -> rejectUnlessSettled(exchange, paid);
            }
        });
    }

    private long remainingNanos(Exchange exchange) {
        return Math.max(0, exchange.call().context().deadline().remainingNanos(loop.nanos()));
    }

    /** A reservation whose answer is lost is found again by the key's next attempt, or else by the {@link ReservationSweep}. */
    private static void askForUnits(Exchange exchange, Paid paid, Span order, Consumer<Answer> answered) {
        long pricedMs = FieldReader.integerOf(exchange.view().operation(), PricedCheckout.PRICED_MS_FIELD_NUMBER);
        FieldWriter reserve = exchange.writer()
                .integer(Request.AFTER_MS_FIELD_NUMBER, pricedMs)
                .begin(Request.COMMAND_FIELD_NUMBER)
                .begin(Command.RESERVE_FIELD_NUMBER)
                .span(Reserve.MERCHANT_FIELD_NUMBER, Party.MERCHANT.id(paid.merchant))
                .span(
                        Reserve.SHOPPER_FIELD_NUMBER,
                        Party.SHOPPER.id(exchange.view().caller()));
        exchange.view().writeKey(reserve, Reserve.KEY_FIELD_NUMBER);
        for (var line = new FieldReader(order); line.seek(Checkout.LINES_FIELD_NUMBER); ) {
            reserve.presentSpan(Reserve.LINES_FIELD_NUMBER, line.span());
        }
        exchange.with(exchange.call(), failure -> goWithout(exchange, paid, failure))
                .ask(
                        paid.merchant,
                        reserve.end().end().finish(),
                        answer -> answered.accept(Trusted.parse(Answer.parser(), answer)));
    }

    private static void goWithout(Exchange exchange, Paid paid, Reply failure) {
        if (failure instanceof Reply.Unknown(Cause cause) && cause == Cause.EXPIRED) {
            // It was caught in flight, and may have reserved. No time is left to ask for its key.
            exchange.done().accept(failure);
            return;
        }
        rejectUnlessSettled(exchange, paid);
    }

    private static void rejectUnlessSettled(Exchange exchange, Paid paid) {
        exchange.write(
                paid,
                Write.newBuilder().setReject(Rejection.newBuilder().setReason(Rejection.Reason.STOCK_UNAVAILABLE)));
    }

    private void pay(Exchange exchange, Paid paid, Span order, Answer answer) {
        Reserved reserved = answer.getReserved();
        if (!answer.hasReserved()) {
            exchange.write(paid, Write.newBuilder().setReject(answer.getRejection()));
            return;
        }
        FieldWriter write = exchange.beginWrite(answer.getTimeMs());
        if (reserved.hasOutOfStock()) {
            write.presentSpan(
                    Write.DECLINE_FIELD_NUMBER, Span.of(reserved.getOutOfStock().toByteArray()));
        } else {
            writeOrder(write.begin(Write.CHECKOUT_FIELD_NUMBER), order, reserved.getReservation());
            write.end();
        }
        Exchange through = reserved.getReservation() == 0
                ? exchange
                : exchange.with(exchange.call(), reply -> answerOnceReleased(exchange, paid, reply));
        through.decide(paid, write);
    }

    /** The store takes its short way only if the fields are in the order of their numbers. */
    private static void writeOrder(FieldWriter checkout, Span order, long reservation) {
        long unwritten = reservation;
        for (var field = new FieldReader(order); field.next(); ) {
            if (field.number() > Checkout.RESERVATION_FIELD_NUMBER) {
                checkout.integer(Checkout.RESERVATION_FIELD_NUMBER, unwritten);
                unwritten = 0;
            }
            if (WireFormat.getTagWireType(field.tag()) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                checkout.presentSpan(field.number(), field.span());
            } else {
                checkout.integer(field.number(), field.integer());
            }
        }
        checkout.integer(Checkout.RESERVATION_FIELD_NUMBER, unwritten);
    }

    /** So whoever comes after a replay or a decline finds the units that it had taken on the shelf. */
    private void answerOnceReleased(Exchange exchange, Paid paid, Reply reply) {
        Response response = responseOf(reply);
        if (showsAbsence(reply) || isRejection(response, dev.tallowpay.domain.Rejection.Reason.HISTORY_LOST)) {
            away.set(shoppersShard(exchange));
        }
        if (!releases(response) || remainingNanos(exchange) < 2 * LONGEST_WAIT_FOR_RELEASE.toNanos()) {
            exchange.done().accept(reply);
            return;
        }
        var answered = new AtomicBoolean();
        Runnable answer = () -> {
            if (!answered.getAndSet(true)) {
                exchange.done().accept(reply);
            }
        };
        loop.after(LONGEST_WAIT_FOR_RELEASE, answer);
        settlement.hurry(shoppersShard(exchange), exchange.routing().shardOf(paid.merchant.text()), answer);
    }

    private static boolean showsAbsence(Reply reply) {
        return reply instanceof Reply.Unknown
                || (reply instanceof Reply.Refused(Cause cause)
                        && (cause == Cause.UNAVAILABLE || cause == Cause.STALLED));
    }

    private static @Nullable Response responseOf(Reply reply) {
        return reply instanceof Reply.Answer answer ? answer.as(Response.parser()) : null;
    }

    private static boolean isRejection(@Nullable Response response, dev.tallowpay.domain.Rejection.Reason reason) {
        return response != null && response.getRejection().getReason() == reason;
    }

    private static boolean releases(@Nullable Response response) {
        return response != null && (response.getReplayed() || !response.hasReceipt());
    }
}
