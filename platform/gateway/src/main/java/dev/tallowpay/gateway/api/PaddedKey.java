package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Nothing;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.rpc.Reply;
import java.util.function.Consumer;

/**
 * Submits a write whose bare key came with spaces around it. They are no part of the key, but releases up to 0.3.0 stored
 * them when they came over HTTP/2, and keys are kept for good. So the padded spelling is looked up first, and stands if it
 * is settled: otherwise a retry across the upgrade would pay twice.
 */
final class PaddedKey {
    private PaddedKey() {}

    static void submit(EdgeLink edge, Attempt write, String padded, Consumer<Verdict> done) {
        Request request = write.request();
        Request lookUp = Request.newBuilder()
                .setLookUpKey(Nothing.getDefaultInstance())
                .setKey(padded)
                .setCaller(request.getCaller())
                .setRequestId(request.getRequestId())
                .build();
        edge.submit(write.asking(headOfLookUp(write.head()), lookUp), verdict -> {
            switch (verdict.reply()) {
                case Reply.Answer answer -> {
                    boolean open = answer.as(Response.parser()).getKeyState() == KeyState.KEY_STATE_OPEN;
                    Request keyed =
                            open ? request : request.toBuilder().setKey(padded).build();
                    edge.submit(write.asking(write.head(), keyed), done);
                }
                case Reply.Refused _ -> done.accept(verdict);
                case Reply.Unknown unknown ->
                    done.accept(new Verdict(
                            new Reply.Refused(unknown.cause()), verdict.retryAfterNanos(), verdict.ticket()));
            }
        });
    }

    private static Head headOfLookUp(Head write) {
        return new Head(
                Route.LOOK_UP_KEY.flow,
                write.shard(),
                Hashes.extend(write.intention(), Route.LOOK_UP_KEY.template),
                false,
                false,
                write.caller(),
                write.arrivedAt(),
                write.deadline(),
                write.number(),
                write.patienceNanos(),
                write.ticket());
    }
}
