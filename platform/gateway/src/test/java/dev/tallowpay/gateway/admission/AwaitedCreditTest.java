package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.tallowpay.domain.Nothing;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.SentCredit;
import dev.tallowpay.domain.TopUp;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Top-ups that their operator's shard applies at once, while the shopper's is stalled from second 10 to 14. */
class AwaitedCreditTest {
    private static final int PER_SECOND = 1_000;
    private static final Response SPENDABLE =
            Response.newBuilder().setToppedUp(TopUp.newBuilder().setAmount(5)).build();
    private static final Reply SENT = Reply.Answer.of(SPENDABLE.toBuilder()
            .setAwaited(SentCredit.newBuilder().setPayee("shopper:ann").setReference("r"))
            .build());
    private static final Reply ARRIVED = Reply.Answer.of(
            Response.newBuilder().setCreditArrived(Nothing.getDefaultInstance()).build());

    private final EdgeBench bench = new EdgeBench(1, 2);
    private final Windows organic = new Windows();
    private final Windows payments = new Windows();
    private final Windows waits = new Windows();
    private final List<Reply> firstReplies = new ArrayList<>();
    private final List<Long> answeredAt = new ArrayList<>();

    @Test
    void theyAreUnknownMeanwhileAndTheOperatorsRouteRefusesNone() {
        bench.guardRoutes();
        bench.pricing = (call, done) -> {
            boolean wait = call.context().flow() == Flow.SETTLEMENT;
            (wait ? waits : payments).count(bench.nanos());
            long answerAt = (wait && stalled(bench.nanos()) ? 14 * SECOND : bench.nanos()) + SECOND / 200;
            long deadline = call.context().deadline().nanos();
            Reply reply = answerAt > deadline ? new Reply.Unknown(Cause.EXPIRED) : wait ? ARRIVED : SENT;
            bench.at(Math.min(answerAt, deadline), () -> done.accept(reply));
        };
        for (int i = 0; i < 20 * PER_SECOND; i++) {
            long key = (i + 1) * 0x9E3779B97F4A7C15L;
            bench.at(i * SECOND / PER_SECOND, () -> {
                organic.count(bench.nanos());
                sendEachSecondUntilAnswered(key, true);
            });
        }
        bench.runUntil(20 * SECOND);

        assertThat(answeredAt)
                .hasSizeGreaterThan(15 * PER_SECOND)
                .noneMatch(at -> stalled(at - SECOND / 100) && stalled(at));
        assertThat(firstReplies).noneMatch(Reply.Refused.class::isInstance);
        assertThat(payments.worstOver(organic, PER_SECOND)).isBetween(1.0, 1.2);
        assertThat(waits.worstOver(organic, PER_SECOND)).isBetween(1.0, 1.2);
    }

    @Test
    void aWaitThatIsTurnedAwayOnceIsAskedAgain() {
        List<Reply> ofWaits = new ArrayList<>(List.of(new Reply.Refused(Cause.UNAVAILABLE), ARRIVED));
        bench.pricing = (call, done) -> {
            Reply reply = call.context().flow() == Flow.SETTLEMENT ? ofWaits.removeFirst() : SENT;
            bench.at(bench.nanos() + SECOND / 200, () -> done.accept(reply));
        };
        bench.at(SECOND, () -> bench.checkOut(0, 1, 0, 0, null, verdict -> firstReplies.add(verdict.reply())));
        bench.runUntil(5 * SECOND);

        assertThat(firstReplies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Answer.class,
                        answer -> assertThat(answer.as(Response.parser())).isEqualTo(SPENDABLE));
    }

    @Test
    void aHandoverUnderLoadLeavesNoneUnknown() {
        topUpWhileWaitsAreRefusedFor(SECOND / 25, PER_SECOND);

        assertThat(firstReplies).hasSize(20 * PER_SECOND).allMatch(Reply.Answer.class::isInstance);
        assertThat(waits.worstOver(organic, PER_SECOND)).isBetween(1.0, 1.2);
    }

    @Test
    void aShardThatIsDownUnderLoadGetsNoMoreThanTheBound() {
        topUpWhileWaitsAreRefusedFor(4 * SECOND, PER_SECOND);

        assertThat(firstReplies).noneMatch(Reply.Refused.class::isInstance);
        assertThat(waits.worstOver(organic, PER_SECOND)).isBetween(1.0, 1.2);
    }

    @Test
    void onlyTheFirstWaitIsRepeatedWhileAShardStaysDown() {
        assertThat(topUpWhileWaitsAreRefusedFor(8 * SECOND, 2)).isEqualTo(20 * 2 + 4);
    }

    /** Here it is the operator's shard that stalls, while the checkouts of another earn the spare. */
    @ParameterizedTest
    @ValueSource(ints = {10, 4, 1})
    void thoseThatWaitedOutAStallPayForBothTheirCalls(int oneIn) {
        int perSecond = 2 * PER_SECOND;
        var calls = new Windows();
        bench.pricing = (call, done) -> {
            boolean wait = call.context().flow() == Flow.SETTLEMENT;
            boolean topUp = !wait && call.shard() == 0;
            if (topUp && stalled(bench.nanos())) {
                done.accept(new Reply.Refused(Cause.STALLED));
            } else {
                calls.count(bench.nanos());
                bench.at(bench.nanos() + SECOND / 500, () -> done.accept(topUp ? SENT : ARRIVED));
            }
        };
        for (int i = 0; i < 45 * perSecond; i++) {
            long key = (i + 1) * 0x9E3779B97F4A7C15L;
            boolean topUp = i % oneIn == 0;
            bench.at(i * SECOND / perSecond, () -> {
                IntStream.range(0, topUp ? 2 : 1).forEach(_ -> organic.count(bench.nanos()));
                sendPatiently(key, topUp ? 0 : 1);
            });
        }
        bench.runUntil(45 * SECOND + SECOND / 10);

        assertThat(calls.worstOver(organic, perSecond)).isBetween(1.1, 1.2);
        assertThat(firstReplies.stream()
                        .filter(reply -> !(reply instanceof Reply.Answer))
                        .distinct())
                .isEmpty();
        assertThat(45 * perSecond - firstReplies.size()).as("still waiting").isZero();
    }

    private void sendPatiently(long key, int shard) {
        long now = bench.nanos();
        var head =
                new Head(Flow.PAYMENT, shard, key, true, false, key, now, new Deadline(now + 21 * SECOND), 0, 0, null);
        bench.submit(
                0,
                new Attempt(head, Empty.getDefaultInstance(), Trace.NONE, key, 1),
                verdict -> firstReplies.add(verdict.reply()));
    }

    /** Runs for 20 s, with the refusals from second 10. Returns the number of waits that were sent. */
    private int topUpWhileWaitsAreRefusedFor(long nanos, int perSecond) {
        var sent = new AtomicInteger();
        bench.pricing = (call, done) -> {
            boolean wait = call.context().flow() == Flow.SETTLEMENT;
            if (wait) {
                waits.count(bench.nanos());
                sent.incrementAndGet();
            }
            boolean away = bench.nanos() > 10 * SECOND && bench.nanos() < 10 * SECOND + nanos;
            Reply ofWait = away ? new Reply.Refused(Cause.UNAVAILABLE) : ARRIVED;
            bench.at(bench.nanos() + SECOND / 200, () -> done.accept(wait ? ofWait : SENT));
        };
        for (int i = 0; i < 20 * perSecond; i++) {
            long key = (i + 1) * 0x9E3779B97F4A7C15L;
            bench.at(i * SECOND / perSecond, () -> {
                organic.count(bench.nanos());
                bench.checkOut(0, key, 0, 0, null, verdict -> firstReplies.add(verdict.reply()));
            });
        }
        bench.runUntil(22 * SECOND);
        return sent.get();
    }

    private static boolean stalled(long nanos) {
        return nanos > 10 * SECOND && nanos < 14 * SECOND;
    }

    private void sendEachSecondUntilAnswered(long key, boolean first) {
        bench.checkOut(0, key, 0, 0, null, verdict -> {
            if (first) {
                firstReplies.add(verdict.reply());
            }
            if (verdict.reply() instanceof Reply.Answer answer) {
                assertThat(answer.as(Response.parser())).isEqualTo(SPENDABLE);
                answeredAt.add(bench.nanos());
            } else {
                assertThat(verdict.retryAfterNanos()).isPositive();
                bench.at(bench.nanos() + SECOND, () -> sendEachSecondUntilAnswered(key, false));
            }
        });
    }
}
