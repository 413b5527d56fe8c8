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
        /** The merchant's shard gave no prices or no stock. */
        MERCHANT_AWAY,
        /** History is lost, or in an archive that does not answer. */
        NO_HISTORY
    }

    private Responses() {}

    /** Protobuf writes fields in the order of their numbers, and this is the first. */
    static boolean replayed(Reply.Answer answer) {
        return Arrays.equals(
                answer.body(), 0, Math.min(REPLAYED.length, answer.body().length), REPLAYED, 0, REPLAYED.length);
    }

    static Postponement postponement(Reply.Answer answer) {
        if (!FieldReader.has(answer.body(), Response.REJECTION_FIELD_NUMBER)) {
            return Postponement.NONE;
        }
        Span rejection = FieldReader.spanOf(Span.of(answer.body()), Response.REJECTION_FIELD_NUMBER);
        long reason = FieldReader.integerOf(rejection, Rejection.REASON_FIELD_NUMBER);
        if (reason == Rejection.Reason.ORDER_NOT_SETTLED_VALUE) {
            return Postponement.TOO_EARLY;
        }
        if (reason == Rejection.Reason.PRICES_UNAVAILABLE_VALUE) {
            return Postponement.MERCHANT_AWAY;
        }
        return reason == Rejection.Reason.HISTORY_LOST_VALUE || reason == Rejection.Reason.ARCHIVE_UNAVAILABLE_VALUE
                ? Postponement.NO_HISTORY
                : Postponement.NONE;
    }
}
