package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Funding;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that call the store several times wait out a stall from second 10 to 14. Plain checkouts of another shard earn the spare. */
class QueuedStepsTest {
    private static final int PER_SECOND = 2_000;
    private static final int SECONDS = 45;
    private static final Request FUNDING =
            Request.newBuilder().setFund(Funding.getDefaultInstance()).build();
    private static final Request CHECKOUT =
            Request.newBuilder().setCheckout(Checkout.getDefaultInstance()).build();

    private final EdgeBench bench = new EdgeBench(1, 2);
    private final Windows organic = new Windows();
    private final Windows calls = new Windows();
    private final List<Reply> replies = new ArrayList<>();

    /** The card processor hangs from that second on, so that no new funding comes. */
    @ParameterizedTest
    @ValueSource(ints = {14, SECONDS})
    void fundingsPayForAllThreeCalls(int hangsAtS) {
        assertThat(worstWindow(FUNDING, 3, hangsAtS)).isBetween(1.1, 1.2);
    }

    /** Only pricing knows that a product is limited, and no answer tells the gateway. */
    @Tag("known-issue")
    @Test
    void checkoutsOfALimitedProductStillPayForOnlyOneOfTwo() {
        assertThat(worstWindow(CHECKOUT, 2, SECONDS))
                .as("this known issue seems cured")
                .isGreaterThan(1.2);
    }

    private double worstWindow(Request request, int steps, int untilS) {
        bench.pricing = (call, done) -> {
            boolean hasSteps = call.shard() == 0;
            if (hasSteps && bench.nanos() >= 10 * SECOND && bench.nanos() < 14 * SECOND) {
                done.accept(new Reply.Refused(Cause.STALLED));
            } else {
                count(calls, hasSteps ? steps : 1);
                bench.at(
                        bench.nanos() + SECOND / 500,
                        () -> done.accept(Reply.Answer.of(Response.getDefaultInstance())));
            }
        };
        for (int i = 0; i < SECONDS * PER_SECOND; i++) {
            long key = (i + 1) * 0x9E3779B97F4A7C15L;
            boolean hasSteps = i % 10 == 0 && i < untilS * PER_SECOND;
            bench.at(i * SECOND / PER_SECOND, () -> {
                count(organic, hasSteps ? steps : 1);
                sendPatiently(key, hasSteps ? 0 : 1, hasSteps ? request : CHECKOUT);
            });
        }
        bench.runUntil(SECONDS * SECOND + SECOND / 10);

        assertThat(replies.stream().filter(Reply.Answer.class::isInstance).count())
                .isEqualTo(SECONDS * PER_SECOND);
        return calls.worstOver(organic, PER_SECOND);
    }

    private void sendPatiently(long key, int shard, Request request) {
        long now = bench.nanos();
        var deadline = new Deadline(now + 21 * SECOND);
        var head = new Head(Flow.PAYMENT, shard, key, true, false, key, now, deadline, 0, 0, null);
        bench.submit(0, new Attempt(head, request, Trace.NONE, key, 1), verdict -> replies.add(verdict.reply()));
    }

    private void count(Windows ofStore, int times) {
        IntStream.range(0, times).forEach(_ -> ofStore.count(bench.nanos()));
    }
}
