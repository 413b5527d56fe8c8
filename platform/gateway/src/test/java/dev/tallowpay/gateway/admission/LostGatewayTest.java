package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One gateway of three is lost at 20 s, and stays away for longer than a ceiling may last. */
class LostGatewayTest {
    private static final int PER_SECOND = 1_200;
    private static final int LOST_S = 20;
    private static final int UNMARKED = 0;
    private static final int MARKED = 1;

    private final SplittableRandom random = new SplittableRandom(3);
    private final EdgeBench bench = new EdgeBench(3);
    private final Backend backend = new Backend(bench, 1, 20 * PER_SECOND);
    private final Windows organic = new Windows();
    private final Windows held = new Windows();

    LostGatewayTest() {
        bench.pricing = backend;
    }

    /** Expected to fail: see journal/bugs/clients-dead-gateway-keeps-ceiling.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @ParameterizedTest
    @ValueSource(ints = {UNMARKED, MARKED})
    void growthIsStillHeldAMinuteLater(int number) {
        bench.at(LOST_S * SECOND, () -> bench.pause(0));
        loseSomeAndGrow(number, LOST_S + 60);

        assertThat(held.perSecond(LOST_S + 60, 100))
                .as("this known issue seems cured: expect 0")
                .isPositive();
    }

    /** Its callers have kept to it, so it wakes to all their requests. */
    @ParameterizedTest
    @ValueSource(ints = {15, 55, 65})
    void theBoundHoldsWhenItWakes(int awayS) {
        bench.at(LOST_S * SECOND, () -> bench.pause(0));
        bench.at((LOST_S + awayS) * SECOND, () -> bench.resume(0));
        traffic(PER_SECOND, 0, LOST_S + awayS + 15, _ -> begin(random.nextInt(3), MARKED));
        bench.runUntil((LOST_S + awayS + 15) * SECOND);

        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
    }

    /** What its callers could not send then comes to all gateways, and looks new. The usual rate has not been forgotten. */
    @ParameterizedTest
    @ValueSource(ints = {15, 55})
    void theBoundHoldsWhenItsCallersFollowItsRestart(int awayS) {
        int backS = LOST_S + awayS;
        bench.at(LOST_S * SECOND, () -> bench.pause(0));
        bench.at(backS * SECOND, () -> bench.restart(0));
        traffic(PER_SECOND, 0, backS + 10, at -> {
            int gateway = random.nextInt(3);
            organic.count(at);
            if (gateway > 0 || at < LOST_S * SECOND || at >= backS * SECOND) {
                send(gateway, MARKED);
            }
        });
        traffic(PER_SECOND / 2, backS + 1, backS + 7, _ -> send(random.nextInt(3), MARKED));
        bench.runUntil((backS + 10) * SECOND);

        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
        assertThat(backend.sent.perSecond(backS + 2, backS + 10)).isGreaterThan(0.95 * PER_SECOND);
    }

    /** A balancer keeps its callers for it, and then hands their last 10 s of requests to the others within a second. */
    @ParameterizedTest
    @ValueSource(ints = {15, 45})
    void theBoundHoldsWhenItsCallersMoveLate(int keptS) {
        int movedS = LOST_S + keptS;
        bench.at(LOST_S * SECOND, () -> bench.pause(0));
        traffic(PER_SECOND, 0, movedS + 15, at -> {
            organic.count(at);
            if (at < LOST_S * SECOND || at >= movedS * SECOND || random.nextInt(3) > 0) {
                send(reachable(), MARKED);
            } else if (at >= (movedS - 10) * SECOND) {
                bench.at(movedS * SECOND + random.nextLong(SECOND), () -> send(reachable(), MARKED));
            }
        });
        bench.runUntil((movedS + 15) * SECOND);

        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
    }

    @ParameterizedTest
    @ValueSource(ints = {56, 65})
    void aLaterCutOfTheCallersStartsAnotherCeiling(int afterS) {
        assertThat(worstAfterACut(afterS)).isLessThanOrEqualTo(1.2);
    }

    /** Expected to fail: see journal/bugs/cut-beside-lost-gateway-passes-bound.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aCutWhoseRequestsComeWithinThatMinuteStillPassesTheBound() {
        assertThat(worstAfterACut(40))
                .as("this known issue seems cured: expect at most 1.2")
                .isGreaterThan(1.2);
    }

    /** For 4 s, the callers' link holds every request for 4 s. */
    private double worstAfterACut(int afterS) {
        int cutS = LOST_S + afterS;
        bench.at(LOST_S * SECOND, () -> bench.pause(0));
        traffic(PER_SECOND, 0, cutS + 15, at -> {
            organic.count(at);
            boolean cut = at >= cutS * SECOND && at < (cutS + 4) * SECOND;
            bench.at(cut ? at + 4 * SECOND : at, () -> send(reachable(), MARKED));
        });
        bench.runUntil((cutS + 15) * SECOND);
        return backend.sent.worstOver(organic, PER_SECOND);
    }

    /** Its share of five seconds never comes, as with long polls that were cut off. Later, traffic grows by half. */
    private void loseSomeAndGrow(int number, int growsS) {
        traffic(PER_SECOND, 0, 100, at -> {
            if (at < LOST_S * SECOND || at >= (LOST_S + 5) * SECOND || random.nextInt(3) > 0) {
                begin(reachable(), number);
            }
        });
        traffic(PER_SECOND / 2, growsS, 100, _ -> begin(reachable(), number));
        bench.runUntil(100 * SECOND);
    }

    private int reachable() {
        return random.nextInt(bench.nanos() < LOST_S * SECOND ? 0 : 1, 3);
    }

    private void traffic(int perSecond, int fromS, int toS, LongConsumer request) {
        for (long at = fromS * SECOND; at < toS * SECOND; at += SECOND / perSecond) {
            bench.at(at, () -> request.accept(bench.nanos()));
        }
    }

    private void begin(int gateway, int number) {
        organic.count(bench.nanos());
        send(gateway, number);
    }

    private void send(int gateway, int number) {
        long now = bench.nanos();
        long key = random.nextLong();
        var deadline = new Deadline(now + 30 * SECOND);
        var head = new Head(Flow.PAYMENT, 0, key, true, false, key, now, deadline, number, 0, null);
        bench.submit(gateway, new Attempt(head, Empty.getDefaultInstance(), Trace.NONE, key, 1), verdict -> {
            if (!(verdict.reply() instanceof Reply.Answer) || bench.nanos() - now > SECOND / 10) {
                held.count(now);
            }
        });
    }
}
