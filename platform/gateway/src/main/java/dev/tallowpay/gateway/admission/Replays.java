package dev.tallowpay.gateway.admission;

import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import java.util.Arrays;

/** Tells a replayed answer without parsing it: protobuf writes fields in the order of their numbers, and this is the first. */
final class Replays {
    private static final byte[] MARK =
            Response.newBuilder().setReplayed(true).build().toByteArray();

    private Replays() {}

    static boolean is(Reply.Answer answer) {
        return Arrays.equals(answer.body(), 0, Math.min(MARK.length, answer.body().length), MARK, 0, MARK.length);
    }
}
