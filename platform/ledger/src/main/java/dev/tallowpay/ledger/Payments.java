package dev.tallowpay.ledger;

import dev.tallowpay.domain.Capture;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Payout;
import dev.tallowpay.domain.Refund;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.RequestView;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.SentCredit;
import dev.tallowpay.domain.Success;
import dev.tallowpay.domain.TopUp;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Write;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/**
 * The writes that move money, but for checkouts. Each is one step on its caller's shard. Even one that is
 * sure to be turned down goes there, because its key may already have a result.
 */
final class Payments {
    private static final Rejection UNKNOWN_ORDER =
            Rejection.newBuilder().setReason(Rejection.Reason.UNKNOWN_ORDER).build();

    private Payments() {}

    static void topUp(Exchange exchange) {
        RequestView request = exchange.view();
        TopUp topUp = exchange.request().getTopUp();
        Write.Builder write = Write.newBuilder();
        write.getTopUpBuilder()
                .setShopper(topUp.getShopper())
                .setAmount(topUp.getAmount())
                .setReference(topUp.getReference());
        LongFunction<Success> toppedUp = replayedAtMs -> (response, applied) -> {
            response.presentSpan(Response.TOPPED_UP_FIELD_NUMBER, request.operation());
            byte[] serial =
                    FieldReader.spanOf(applied, Applied.CREDIT_FIELD_NUMBER).toByteArray();
            if (serial.length > 0) {
                response.begin(Response.AWAITED_FIELD_NUMBER)
                        .span(SentCredit.PAYER_FIELD_NUMBER, request.caller())
                        .span(SentCredit.PAYEE_FIELD_NUMBER, Span.of(Party.SHOPPER.subject(topUp.getShopper())))
                        .span(
                                SentCredit.REFERENCE_FIELD_NUMBER,
                                Span.of(HexFormat.of().formatHex(serial)))
                        .integer(SentCredit.SENT_BY_MS_FIELD_NUMBER, replayedAtMs)
                        .end();
            }
        };
        exchange.writeNotingReplay(toppedUp, write);
    }

    static void payOut(Exchange exchange) {
        Payout payout = exchange.request().getPayout();
        Write.Builder write = Write.newBuilder();
        write.getPayoutBuilder()
                .setOperator(payout.getOperator())
                .setAmount(payout.getAmount())
                .setReference(payout.getReference());
        exchange.write(new Success.Echo(Response.PAID_OUT_FIELD_NUMBER, exchange.view()), write);
    }

    static void refund(Exchange exchange, LostOrders lost) {
        Refund refund = exchange.request().getRefund();
        change(
                exchange,
                lost,
                refund.getOrderId(),
                Response.REFUNDED_FIELD_NUMBER,
                (write, order) -> write.getRefundBuilder()
                        .setOrder(order)
                        .setAmount(refund.getAmount())
                        .setReference(refund.getReference()));
    }

    static void capture(Exchange exchange, LostOrders lost) {
        Capture capture = exchange.request().getCapture();
        change(
                exchange,
                lost,
                capture.getOrderId(),
                Response.CAPTURED_FIELD_NUMBER,
                (write, order) -> write.getCaptureBuilder().setOrder(order).setAmount(capture.getAmount()));
    }

    static void voidHold(Exchange exchange, LostOrders lost) {
        change(
                exchange,
                lost,
                exchange.request().getVoidHold().getOrderId(),
                Response.VOIDED_FIELD_NUMBER,
                Write.Builder::setVoidHold);
    }

    /** A merchant's write about one of its orders. */
    private static void change(
            Exchange exchange,
            LostOrders lost,
            String orderId,
            int responseField,
            BiConsumer<Write.Builder, OrderId> kind) {
        Success success = new Success.Echo(responseField, exchange.view());
        OrderId order = OrderIds.parse(orderId, exchange.view().caller());
        if (order == null) {
            exchange.reject(success, UNKNOWN_ORDER);
            return;
        }
        Write.Builder write = Write.newBuilder();
        kind.accept(write, order);
        LongFunction<Success> changed = replayedAtMs -> (response, applied) -> {
            success.writeTo(response, applied);
            awaitRefund(response, exchange, order, applied, replayedAtMs);
        };
        exchange.with(exchange.call(), reply -> answer(exchange, lost, order, reply))
                .writeNotingReplay(changed, write);
    }

    /** The store names a version only for a refund, and only once every gateway can wait for one. */
    private static void awaitRefund(
            FieldWriter response, Exchange exchange, OrderId order, Span applied, long replayedAtMs) {
        long version = FieldReader.integerOf(applied, Applied.REFUND_VERSION_FIELD_NUMBER);
        if (version != 0) {
            String funder = FieldReader.spanOf(applied, Applied.REFUNDED_FUNDER_FIELD_NUMBER)
                    .text();
            SentCredit sent = SentCredit.newBuilder()
                    .setPayer(exchange.view().caller().text())
                    .setPayee(
                            funder.isEmpty()
                                    ? Party.SHOPPER.subject(order.getShopper())
                                    : Party.OPERATOR.subject(funder))
                    .setShopper(funder.isEmpty() ? "" : order.getShopper())
                    .setReference(HexFormat.of().formatHex(order.getSerial().toByteArray()))
                    .setSentByMs(replayedAtMs)
                    .setRefundVersion(version)
                    .setRefundedMs(FieldReader.integerOf(applied, Applied.REFUNDED_MS_FIELD_NUMBER))
                    .build();
            response.presentSpan(Response.AWAITED_FIELD_NUMBER, Span.of(sent.toByteArray()));
        }
    }

    /** No caller is told to wait for an order that will never come. */
    private static void answer(Exchange exchange, LostOrders lost, OrderId order, Reply reply) {
        if (!(reply instanceof Reply.Answer answer)
                || answer.as(Response.parser()).getRejection().getReason() != Rejection.Reason.ORDER_NOT_SETTLED) {
            exchange.done().accept(reply);
            return;
        }
        lost.check(Party.MERCHANT.id(exchange.view().caller()).text(), order, isLost -> {
            if (isLost) {
                exchange.answer(Rejection.Reason.UNKNOWN_ORDER);
            } else {
                exchange.done().accept(reply);
            }
        });
    }
}
