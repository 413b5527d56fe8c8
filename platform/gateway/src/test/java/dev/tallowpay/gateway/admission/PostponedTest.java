package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that the tiers turn down for a reason of their own, on a path that works. */
class PostponedTest {
    private static final int PER_SECOND = 1_000;

    private final EdgeBench bench = new EdgeBench(1);

    @ParameterizedTest
    @ValueSource(
            ints = {
                Rejection.Reason.ORDER_NOT_SETTLED_VALUE,
                Rejection.Reason.HISTORY_LOST_VALUE,
                Rejection.Reason.PRICES_UNAVAILABLE_VALUE
            })
    void theirUnmarkedRetriesStayUnderTheBound(int reason) {
        Reply notYet = Reply.Answer.of(Response.newBuilder()
                .setRejection(Rejection.newBuilder().setReasonValue(reason))
                .build());
        Windows organic = new Windows();
        Windows sent = new Windows();
        bench.pricing = (_, done) -> {
            sent.count(bench.nanos());
            boolean trouble = bench.nanos() > 10 * SECOND && bench.nanos() < 14 * SECOND;
            done.accept(trouble ? notYet : new Reply.Answer(new byte[0]));
        };
        for (int i = 0; i < 20 * PER_SECOND; i++) {
            long key = (i + 1) * 0x9E3779B97F4A7C15L;
            bench.at(i * SECOND / PER_SECOND, () -> {
                organic.count(bench.nanos());
                sendEachSecondUntilServed(key);
            });
        }
        bench.runUntil(20 * SECOND);

        assertThat(sent.worstOver(organic, PER_SECOND)).isBetween(1.0, 1.2);
    }

    /** The second run has a fault first, in which no credit arrives. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void refundsThatComeBeforeTheirCreditAreServedASecondLater(int faultS) {
        Reply notYet = Reply.Answer.of(Response.newBuilder()
                .setRejection(Rejection.newBuilder().setReason(Rejection.Reason.ORDER_NOT_SETTLED))
                .build());
        List<Long> waits = new ArrayList<>();
        for (int i = 0; i < 1200; i++) {
            long key = (i + 1) * 0x9E3779B97F4A7C15L;
            long began = i * SECOND / 20;
            long settled = Math.max(began + SECOND / 2, faultS * SECOND);
            bench.at(
                    began,
                    () -> refund(key, settled, notYet, () -> {
                        if (began > 30 * SECOND) {
                            waits.add(bench.nanos() - began);
                        }
                    }));
        }
        bench.runUntil(62 * SECOND);

        assertThat(waits).hasSize(599).containsOnly(SECOND);
    }

    private void refund(long key, long settledAt, Reply notYet, Runnable served) {
        Reply done = new Reply.Answer(new byte[0]);
        bench.pricing = (_, reply) -> reply.accept(bench.nanos() < settledAt ? notYet : done);
        bench.checkOut(0, key, 0, 0, null, verdict -> {
            if (verdict.retryAfterNanos() == 0) {
                served.run();
            } else {
                bench.at(bench.nanos() + verdict.retryAfterNanos(), () -> refund(key, settledAt, notYet, served));
            }
        });
    }

    private void sendEachSecondUntilServed(long key) {
        bench.checkOut(0, key, 0, 0, null, verdict -> {
            if (!(verdict.reply() instanceof Reply.Answer answer) || answer.body().length > 0) {
                bench.at(bench.nanos() + SECOND, () -> sendEachSecondUntilServed(key));
            }
        });
    }

    @Test
    void aTierThatRefusesEveryCallForItsOwnSakeIsNotCalledStalled() {
        bench.guardRoutes();
        Reply outboxFull = new Reply.Refused(Cause.UNFAIR);
        bench.pricing = (_, done) -> bench.at(bench.nanos() + SECOND / 200, () -> done.accept(outboxFull));
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 2 * PER_SECOND; i++) {
            long key = (i + 1) * 0x9E3779B97F4A7C15L;
            bench.at(
                    i * SECOND / PER_SECOND, () -> bench.checkOut(0, key, 0, 0, null, end -> replies.add(end.reply())));
        }
        bench.runUntil(3 * SECOND);

        assertThat(replies).hasSize(2 * PER_SECOND).containsOnly(outboxFull);
    }
}
