package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A 4 s stall, after which keys in doubt must close within 15 s and others at the pace of the spare, and no crowd of closes may pass the bound. */
class ClosingTest {
    private static final int PER_SECOND = 1_200;
    private static final long STALL_ENDS = 24 * SECOND;

    /** No close is told to wait longer. */
    private static final int LAST_SLOT_S = 5;

    private final SplittableRandom random = new SplittableRandom(7);
    private final Windows organic = new Windows();
    private final List<Long> doubtsEndedAt = new ArrayList<>();
    private final Map<Long, Long> closingSince = new HashMap<>();
    private int doubts;
    private int closes;
    private int closed;
    private long lastClosedAt;

    @ParameterizedTest
    @CsvSource({"false,true,1", "false,true,3", "false,false,1", "true,false,1", "true,false,3", "true,true,1"})
    void doubtEndsInTimeAndTheBoundHolds(boolean marked, boolean closeWhenRefused, int gateways) {
        var bench = new EdgeBench(gateways);
        Backend backend = stallBehind(bench);
        var shoppers = new Shoppers(bench, gateways, marked, closeWhenRefused);
        for (int i = 0; i < 120 * PER_SECOND; i++) {
            bench.at(i * SECOND / PER_SECOND, () -> shoppers.checkOut(random.nextLong(), 1, null));
        }
        bench.runUntil(120 * SECOND);

        assertDoubtsEndInTimeWithinTheBound(backend);
    }

    /** Here a gateway earns less than one close in 40 ms, so its line must be longer than that. */
    @ParameterizedTest
    @CsvSource({"false,1", "false,3", "true,3"})
    void doubtEndsInTimeInLightTrafficToo(boolean marked, int gateways) {
        int perSecond = 300;
        var bench = new EdgeBench(gateways);
        stallBehind(bench);
        var shoppers = new Shoppers(bench, gateways, marked, true);
        for (int i = 0; i < 60 * perSecond; i++) {
            bench.at(i * SECOND / perSecond, () -> shoppers.checkOut(random.nextLong(), 1, null));
        }
        bench.runUntil(60 * SECOND);

        assertThat(doubtsEndedAt).isNotEmpty().hasSize(doubts).allMatch(at -> at <= STALL_ENDS + 15 * SECOND);
    }

    /** The new processes see only the refused retry, which nothing tells from a first attempt. */
    @ParameterizedTest
    @CsvSource({"1,false", "3,false", "3,true"})
    void aDoubtThatTheGatewaysLostInACrashEndsInTime(int gateways, boolean closeWhenRefused) {
        var bench = new EdgeBench(gateways);
        Backend backend = stallBehind(bench);
        var ours = new Shoppers(bench, gateways, true, false);
        var plain = new Shoppers(bench, gateways, false, closeWhenRefused);
        plain.triesOnceMore = true;
        for (int i = 0; i < 120 * PER_SECOND; i++) {
            Shoppers shoppers = i % 4 == 0 ? plain : ours;
            bench.at(i * SECOND / PER_SECOND, () -> shoppers.checkOut(random.nextLong(), 1, null));
        }
        bench.at(22 * SECOND + SECOND / 2, () -> IntStream.range(0, gateways).forEach(bench::restart));
        bench.runUntil(120 * SECOND);

        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
        assertThat(doubtsEndedAt).hasSize(doubts).allMatch(at -> at <= STALL_ENDS + 15 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 20})
    void aCrashDoesNotSlowTheClosesOfALaterStall(int crashS) {
        var bench = new EdgeBench(3);
        Backend backend = stallBehind(bench);
        var shoppers = new Shoppers(bench, 3, false, true);
        for (int i = 0; i < 120 * PER_SECOND; i++) {
            bench.at(i * SECOND / PER_SECOND, () -> shoppers.checkOut(random.nextLong(), 1, null));
        }
        bench.at((crashS - 1) * SECOND, () -> bench.pause(0));
        bench.at(crashS * SECOND, () -> bench.restart(0));
        bench.runUntil(120 * SECOND);

        assertDoubtsEndInTimeWithinTheBound(backend);
    }

    @Test
    void aPauseInTheStallDoesNotSlowItsCloses() {
        var bench = new EdgeBench(1);
        Backend backend = stallBehind(bench);
        var shoppers = new Shoppers(bench, 1, false, true);
        for (int i = 0; i < 120 * PER_SECOND; i++) {
            bench.at(i * SECOND / PER_SECOND, () -> shoppers.checkOut(random.nextLong(), 1, null));
        }
        bench.at(20 * SECOND + 4 * SECOND / 10, () -> bench.pause(0));
        bench.at(21 * SECOND + 6 * SECOND / 10, () -> bench.resume(0));
        bench.runUntil(120 * SECOND);

        assertDoubtsEndInTimeWithinTheBound(backend);
    }

    @ParameterizedTest
    @CsvSource({"false,false,1", "false,true,3", "true,false,3", "true,true,1"})
    void aCallerWhoHungUpOnAWaitingWriteIsInDoubt(boolean marked, boolean closeWhenRefused, int gateways) {
        Backend backend = stallWithHangUps(20, marked, closeWhenRefused, gateways);

        assertDoubtsEndInTimeWithinTheBound(backend);
    }

    /** No spare could end so many doubts in 15 s. */
    @ParameterizedTest
    @CsvSource({"false,1", "false,3", "true,3"})
    void theBoundHoldsWhenEverybodyHangsUp(boolean marked, int gateways) {
        Backend backend = stallWithHangUps(1, marked, false, gateways);

        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
        assertThat(doubts).isGreaterThan(3 * PER_SECOND);
        assertThat(doubtsEndedAt).hasSize(doubts);
    }

    private Backend stallWithHangUps(int oneIn, boolean marked, boolean closeWhenRefused, int gateways) {
        var bench = new EdgeBench(gateways);
        Backend backend = stallBehind(bench);
        var shoppers = new Shoppers(bench, gateways, marked, closeWhenRefused);
        for (int i = 0; i < 120 * PER_SECOND; i++) {
            bench.at(
                    i * SECOND / PER_SECOND,
                    i % oneIn == 0
                            ? () -> shoppers.checkOutOrHangUp(random.nextLong())
                            : () -> shoppers.checkOut(random.nextLong(), 1, null));
        }
        bench.runUntil(120 * SECOND);
        return backend;
    }

    private static Backend stallBehind(EdgeBench bench) {
        var backend = new Backend(bench, 1, 4 * PER_SECOND);
        bench.pricing = backend;
        bench.guardRoutes();
        backend.freeze(1, 20, 24);
        return backend;
    }

    private void assertDoubtsEndInTimeWithinTheBound(Backend backend) {
        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
        assertThat(doubts).isGreaterThan(100);
        assertThat(doubtsEndedAt).hasSize(doubts).allMatch(at -> at <= STALL_ENDS + 15 * SECOND);
        assertThat(closed).isEqualTo(closes);
        double spareTakesS = closes / (RetryBudget.MAX_SHARE * PER_SECOND);
        assertThat((double) (lastClosedAt - STALL_ENDS) / SECOND)
                .isLessThanOrEqualTo(spareTakesS <= 15 ? 15 : spareTakesS + LAST_SLOT_S);
    }

    /** All come back when they are told. */
    private final class Shoppers {
        private final EdgeBench bench;
        private final int gateways;
        private final boolean marked;
        private final boolean closeWhenRefused;

        /** Whether they send a write whose fate is unknown again after a second, before they close its key. */
        boolean triesOnceMore;

        Shoppers(EdgeBench bench, int gateways, boolean marked, boolean closeWhenRefused) {
            this.bench = bench;
            this.gateways = gateways;
            this.marked = marked;
            this.closeWhenRefused = closeWhenRefused;
        }

        void checkOut(long key, int number, @Nullable String ticket) {
            send(key, false, number, ticket, verdict -> {
                boolean unknown = verdict.reply() instanceof Reply.Unknown;
                if (unknown && triesOnceMore) {
                    doubts++;
                    bench.after(
                            Duration.ofSeconds(1),
                            () -> send(key, false, number + 1, null, _ -> close(key, true, 1, null)));
                } else if (unknown || (closeWhenRefused && verdict.reply() instanceof Reply.Refused)) {
                    doubts += unknown ? 1 : 0;
                    bench.at(bench.nanos() + SECOND / 100, () -> close(key, unknown, 1, null));
                } else if (verdict.ticket() != null) {
                    bench.at(
                            bench.nanos() + verdict.retryAfterNanos(),
                            () -> checkOut(key, number + 1, verdict.ticket()));
                }
            });
        }

        /** Gives the write 20 s, but hangs up and closes its key if no answer has come after 0.3 s. */
        void checkOutOrHangUp(long key) {
            var line = new Cancellation();
            var heard = new AtomicBoolean();
            send(key, false, 1, null, 20 * SECOND, line, _ -> heard.set(true));
            bench.after(Duration.ofMillis(300), () -> {
                if (!heard.get()) {
                    line.cancel();
                    doubts++;
                    close(key, true, 1, null);
                }
            });
        }

        private void close(long key, boolean inDoubt, int number, @Nullable String ticket) {
            closingSince.putIfAbsent(key, bench.nanos());
            closes += number == 1 ? 1 : 0;
            send(~key, true, number, ticket, verdict -> {
                if (!(verdict.reply() instanceof Reply.Answer)) {
                    bench.at(
                            bench.nanos() + verdict.retryAfterNanos(),
                            () -> close(key, inDoubt, number + 1, verdict.ticket()));
                    return;
                }
                closed++;
                lastClosedAt = bench.nanos();
                if (inDoubt) {
                    // A caller may hang up on the queue long after the stall. Its 15 s begin then.
                    doubtsEndedAt.add(bench.nanos() - Math.max(0, closingSince.getOrDefault(key, 0L) - STALL_ENDS));
                }
            });
        }

        private void send(long intention, boolean close, int number, @Nullable String ticket, Consumer<Verdict> done) {
            send(intention, close, number, ticket, 2 * SECOND, new Cancellation(), done);
        }

        private void send(
                long intention,
                boolean close,
                int number,
                @Nullable String ticket,
                long budgetNanos,
                Cancellation line,
                Consumer<Verdict> done) {
            long now = bench.nanos();
            if (number == 1) {
                organic.count(now);
            }
            var head = new Head(
                    Flow.PAYMENT,
                    0,
                    intention,
                    !close,
                    close,
                    intention,
                    now,
                    new Deadline(now + budgetNanos),
                    marked ? number : 0,
                    marked ? 30 * SECOND : 0,
                    marked ? ticket : null);
            bench.submit(
                    random.nextInt(gateways),
                    new Attempt(head, Empty.getDefaultInstance().toByteArray(), Trace.NONE, intention, 1, line),
                    done);
        }
    }
}
