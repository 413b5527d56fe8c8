package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Rejection;

/** The three ways in which a write can end. */
public final class Answers {
    public static final Answer APPLIED = applied(Applied.newBuilder());

    private Answers() {}

    public static Answer applied(Applied.Builder result) {
        return decided(Decision.newBuilder().setApplied(result));
    }

    public static Answer declined(Decline.Reason reason) {
        return decided(Decision.newBuilder().setDeclined(Decline.newBuilder().setReason(reason)));
    }

    public static Answer decided(Decision.Builder decision) {
        return Answer.newBuilder().setDecision(decision).build();
    }

    public static Answer rejected(Rejection.Reason reason) {
        return rejected(Rejection.newBuilder().setReason(reason).build());
    }

    public static Answer rejected(Rejection rejection) {
        return Answer.newBuilder().setRejection(rejection).build();
    }

    /** The answer is not parsed again, since it may be long. */
    public static Reply withClock(Reply reply, long clockMs) {
        return reply instanceof Reply.Answer(byte[] body)
                ? new Reply.Answer(Span.join(
                                Span.of(body),
                                Span.of(Answer.newBuilder()
                                        .setClockMs(clockMs)
                                        .build()
                                        .toByteArray()))
                        .toByteArray())
                : reply;
    }

    public static Answer unknownProduct(String sku) {
        return rejected(Rejection.newBuilder()
                .setReason(Rejection.Reason.UNKNOWN_PRODUCT)
                .setSku(sku)
                .build());
    }
}
