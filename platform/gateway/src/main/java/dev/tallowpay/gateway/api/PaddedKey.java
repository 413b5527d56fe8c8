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
        Runnable asBare = () -> edge.submit(write, done);
        Runnable asPadded = () -> edge.submit(
                write.asking(
                        write.head(), write.request().toBuilder().setKey(padded).build()),
                done);
        lookUp(edge, write, padded, done, state -> {
            if (state == KeyState.KEY_STATE_NOT_APPLIED) {
                // The quoted spelling may have been closed after this write was applied without its spaces.
                lookUp(
                        edge,
                        write,
                        write.request().getKey(),
                        done,
                        other -> (other == KeyState.KEY_STATE_APPLIED ? asBare : asPadded).run());
            } else {
                (state == KeyState.KEY_STATE_OPEN ? asBare : asPadded).run();
            }
        });
    }

    /** If the look-up fails, the write is refused. */
    private static void lookUp(
            EdgeLink edge, Attempt write, String key, Consumer<Verdict> done, Consumer<KeyState> found) {
        Request request = write.request();
        Request lookUp = Request.newBuilder()
                .setLookUpKey(Nothing.getDefaultInstance())
                .setKey(key)
                .setCaller(request.getCaller())
                .setRequestId(request.getRequestId())
                .build();
        edge.submit(write.asking(headOfLookUp(write.head(), key), lookUp), verdict -> {
            switch (verdict.reply()) {
                case Reply.Answer answer -> {
                    Response response = answer.as(Response.parser());
                    if (response.hasKeyState()) {
                        found.accept(response.getKeyState());
                    } else {
                        done.accept(verdict);
                    }
                }
                case Reply.Refused _ -> done.accept(verdict);
                case Reply.Unknown unknown ->
                    done.accept(new Verdict(
                            new Reply.Refused(unknown.cause()), verdict.retryAfterNanos(), verdict.ticket()));
            }
        });
    }

    private static Head headOfLookUp(Head write, String key) {
        return new Head(
                Route.LOOK_UP_KEY.flow,
                write.shard(),
                Hashes.extend(write.intention(), key),
                false,
                false,
                write.caller(),
                write.arrivedAt(),
                write.deadline(),
                write.number(),
                write.patienceNanos(),
                write.ticket(),
                write.tokenKey(),
                write.holder(),
                write.ageNanos());
    }
}
