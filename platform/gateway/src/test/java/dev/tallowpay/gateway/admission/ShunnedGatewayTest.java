package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.tallowpay.gateway.health.Health;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first gateway freezes at 20 s, among gateways that judge each other. The callers mark and date their attempts. */
@ParameterizedClass
@ValueSource(ints = {3, 12})
class ShunnedGatewayTest {
    private static final int PER_SECOND = 1_200;
    private static final long LOST = 20 * SECOND;

    private final SplittableRandom random = new SplittableRandom(5);
    private final Windows organic = new Windows();
    private final Windows held = new Windows();
    private final int gateways;
    private final EdgeBench bench;
    private final Backend backend;
    private final List<Health> healths;

    ShunnedGatewayTest(int gateways) {
        this.gateways = gateways;
        bench = new EdgeBench(gateways);
        backend = new Backend(bench, 1, 20 * PER_SECOND);
        bench.pricing = backend;
        healths = bench.judgeGateways();
        bench.at(LOST, () -> bench.pause(0));
    }

    @Test
    void allKnowWithinASecondAndNobodyElseWaitsAfterTwo() {
        traffic(60, began -> {
            int gateway = random.nextInt(gateways);
            if (gateway > 0 || began < LOST) {
                send(gateway, began, 1);
            } else if (began < LOST + SECOND) {
                bench.at(began + SECOND + random.nextLong(20 * SECOND), () -> send(another(), began, 2));
            } else {
                send(another(), began, 1);
            }
        });
        bench.runUntil(LOST + SECOND);
        assertThat(healths.subList(1, gateways))
                .map(health -> health.view().unfit())
                .containsOnly(Set.of(0));

        bench.runUntil(60 * SECOND);
        assertThat(held.perSecond(22, 60)).isZero();
    }

    /** Some callers have kept to it, so it wakes to their requests. */
    @ParameterizedTest
    @ValueSource(ints = {2, 10, 25})
    void theBoundHoldsWhenItWakesAndItIsFitAgain(int awayS) {
        bench.at(LOST + awayS * SECOND, () -> bench.resume(0));
        traffic(35 + awayS, began -> send(random.nextInt(gateways), began, 1));
        bench.runUntil((35 + awayS) * SECOND);

        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
        assertThat(healths).allMatch(health -> health.view().unfit().isEmpty());
    }

    /** A balancer keeps its callers for it, and then hands their last 10 s of requests to the others within a second. */
    @ParameterizedTest
    @ValueSource(ints = {3, 15, 45})
    void theBoundHoldsWhenItsCallersMoveLate(int keptS) {
        long moved = LOST + keptS * SECOND;
        traffic(35 + keptS, began -> {
            int gateway = random.nextInt(gateways);
            if (gateway > 0 || began < LOST) {
                send(gateway, began, 1);
            } else if (began >= moved) {
                send(another(), began, 1);
            } else if (began >= moved - 10 * SECOND) {
                bench.at(moved + random.nextLong(SECOND), () -> send(another(), began, 1));
            }
        });
        bench.runUntil((35 + keptS) * SECOND);

        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
    }

    /** For 4 s, the callers' link holds every request for 4 s. */
    @Test
    void theBoundHoldsThroughALaterCutOfTheCallers() {
        traffic(55, began -> {
            boolean cut = began >= 35 * SECOND && began < 39 * SECOND;
            bench.at(
                    cut ? began + 4 * SECOND : began,
                    () -> send(began < LOST ? random.nextInt(gateways) : another(), began, 1));
        });
        bench.runUntil(55 * SECOND);

        assertThat(backend.sent.worstOver(organic, PER_SECOND)).isLessThanOrEqualTo(1.2);
    }

    private int another() {
        return random.nextInt(1, gateways);
    }

    private void traffic(int seconds, LongConsumer call) {
        for (long at = 0; at < seconds * SECOND; at += (long) (random.nextExponential() * SECOND / PER_SECOND)) {
            bench.at(at, () -> {
                organic.count(bench.nanos());
                call.accept(bench.nanos());
            });
        }
    }

    private void send(int gateway, long began, int number) {
        long now = bench.nanos();
        long key = random.nextLong();
        var deadline = new Deadline(now + 30 * SECOND);
        var head =
                new Head(Flow.PAYMENT, 0, key, true, false, key, now, deadline, number, 0, null).withAge(now - began);
        bench.submit(gateway, new Attempt(head, Empty.getDefaultInstance(), Trace.NONE, key, 1), verdict -> {
            if (number == 1 && (!(verdict.reply() instanceof Reply.Answer) || bench.nanos() - now > SECOND / 50)) {
                held.count(now);
            }
        });
    }
}
