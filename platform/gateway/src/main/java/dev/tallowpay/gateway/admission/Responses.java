package dev.tallowpay.gateway.admission;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import java.util.Arrays;

/** What admission needs to know of an answer's {@link Response}, read without parsing it. */
final class Responses {
    private static final byte[] REPLAYED =
            Response.newBuilder().setReplayed(true).build().toByteArray();

    private Responses() {}

    /** Protobuf writes fields in the order of their numbers, and this is the first. */
    static boolean replayed(Reply.Answer answer) {
        return Arrays.equals(
                answer.body(), 0, Math.min(REPLAYED.length, answer.body().length), REPLAYED, 0, REPLAYED.length);
    }

    /** Whether the caller is told to send the request again later, which will then be a retry. */
    static boolean postponed(Reply.Answer answer) {
        Span rejection = FieldReader.spanOf(Span.of(answer.body()), Response.REJECTION_FIELD_NUMBER);
        long reason = FieldReader.integerOf(rejection, Rejection.REASON_FIELD_NUMBER);
        return reason == Rejection.Reason.ORDER_NOT_SETTLED_VALUE
                || reason == Rejection.Reason.HISTORY_LOST_VALUE
                || reason == Rejection.Reason.PRICES_UNAVAILABLE_VALUE;
    }
}
