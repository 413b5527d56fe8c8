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

    /** Whether the caller is told to send the request again later, and why. */
    enum Postponement {
        NONE,
        /** It came before a credit that may just be on its way. */
        TOO_EARLY,
        IN_A_FAULT
    }

    private Responses() {}

    /** Protobuf writes fields in the order of their numbers, and this is the first. */
    static boolean replayed(Reply.Answer answer) {
        return Arrays.equals(
                answer.body(), 0, Math.min(REPLAYED.length, answer.body().length), REPLAYED, 0, REPLAYED.length);
    }

    static Postponement postponement(Reply.Answer answer) {
        Span rejection = FieldReader.spanOf(Span.of(answer.body()), Response.REJECTION_FIELD_NUMBER);
        long reason = FieldReader.integerOf(rejection, Rejection.REASON_FIELD_NUMBER);
        if (reason == Rejection.Reason.ORDER_NOT_SETTLED_VALUE) {
            return Postponement.TOO_EARLY;
        }
        return reason == Rejection.Reason.HISTORY_LOST_VALUE || reason == Rejection.Reason.PRICES_UNAVAILABLE_VALUE
                ? Postponement.IN_A_FAULT
                : Postponement.NONE;
    }
}
