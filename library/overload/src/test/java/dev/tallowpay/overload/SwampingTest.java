package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SwampingTest {
    private static final Duration TARGET = Duration.ofMillis(200);

    private final Rig rig = new Rig(QueueDelayLimit::new, 1);
    private final Swamping edge = new Swamping(rig.time);

    private final Swamping below = new Swamping(rig.time, edge);

    private List<Gate> gate(Duration target) {
        Swamping swamping = target.equals(TARGET) ? edge : below;
        return List.of(new Gate(new QueueDelayLimit(target, rig.time, swamping), rig.time));
    }

    @Test
    void shortensTheQueueOnlyWhenManyCallsAreRefusedAnyway() {
        Traffic traffic =
                rig.send(gate(TARGET), rig.backend(4000, 0.005), t -> t < 30 ? 4800 : 12_000, Claim.ANONYMOUS);
        rig.time.runUntil(63);

        assertThat(traffic.p99Millis(35, 60)).isLessThan(0.65 * traffic.p99Millis(5, 30));
        assertThat(traffic.p99Millis(35, 60)).isLessThan(50);
        assertThat(traffic.goodPerSecond(35, 60)).isGreaterThan(3900);
    }

    @Test
    void aFastPathHoldsFewCallsWhileSomeAreRefusedAndAllOfAHiccupBefore() {
        Backend backend = rig.backend(45_000, 0.005);
        backend.freeze(2, 0.12);
        Traffic traffic =
                rig.send(gate(TARGET), backend, t -> t < 4 ? Math.min(1, t) * 36_000 + 1 : 58_000, Claim.ANONYMOUS);
        rig.time.runUntil(11);

        assertThat(traffic.goodShare(1.5, 4)).isEqualTo(1);
        assertThat(traffic.p99Millis(7, 10)).isLessThan(120);
        assertThat(traffic.goodPerSecond(7, 10)).isGreaterThan(44_000);
    }

    @Test
    void theClassWithTheLowerTargetIsStillShedFirst() {
        Backend backend = rig.backend(4000, 0.005);
        Traffic checkouts = rig.send(gate(TARGET), backend, t -> 9000, Claim.ANONYMOUS);
        rig.send(gate(TARGET.dividedBy(2)), backend, t -> 3000, Claim.ANONYMOUS);
        rig.time.runUntil(63);

        assertThat(checkouts.goodPerSecond(20, 60)).isGreaterThan(3600);
    }

    @Test
    void aCrowdOfALowerClassLeavesAHigherOneItsDeepQueue() {
        Backend backend = rig.backend(4000, 0.005);
        IntStream.range(30, 60).forEach(second -> backend.freeze(second, 0.1));
        Traffic checkouts = rig.send(gate(TARGET), backend, t -> 800, Claim.ANONYMOUS);
        rig.send(gate(TARGET.dividedBy(2)), backend, t -> 12_000, Claim.ANONYMOUS);
        rig.time.runUntil(63);

        assertThat(checkouts.goodShare(30, 60)).isEqualTo(1);
        assertThat(checkouts.p99Millis(25, 29)).isLessThan(50);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05, 0.12})
    void aHogThatSwampsAGateSparesTheOthersAtItsOnsetAndInHiccups(double hiccupSeconds) {
        Backend backend = rig.backend(8000, 0.005);
        IntStream.range(20, 60).forEach(second -> backend.freeze(second + 0.5, hiccupSeconds));
        List<Gate> gate = gate(TARGET);
        Traffic hog = rig.send(gate, backend, t -> t < 30 ? 1 : 22_000, new Claim(0x7a11_0000_0000_0001L, 0, 1));
        Traffic others = rig.send(gate, backend, t -> 1600, Claim.ANONYMOUS);
        rig.time.runUntil(63);

        assertThat(others.goodShare(30, 33)).isGreaterThan(0.99);
        assertThat(others.goodShare(33, 60)).isEqualTo(1);
        assertThat(hog.goodPerSecond(33, 60)).isGreaterThan(0.99 * (8000 * (1 - hiccupSeconds) - 1600));
    }

    @Test
    void oneGoodMomentDoesNotEndIt() {
        double share = 1;
        for (int tenth = 1; tenth <= 400; tenth++) {
            int asked = tenth <= 300 ? 1000 : tenth <= 330 ? 1900 : 1700;
            int answered = tenth > 340 && tenth <= 350 ? 1400 : 1000;
            share = edge.targetShare(rig.time.nanos() + tenth * 100_000_000L, answered, asked - answered);
        }
        assertThat(share).isLessThan(1);
    }

    @Test
    void callsThatNeverReachedALimitAreDemandToo() {
        double share = 1;
        for (int tenth = 1; tenth <= 320; tenth++) {
            IntStream.range(0, tenth <= 300 ? 0 : 800).forEach(call -> edge.dismissed());
            share = edge.targetShare(rig.time.nanos() + tenth * 100_000_000L, 1000, 0);
        }
        assertThat(share).isLessThan(1);
    }

    @Test
    void aFaultUnderADemandThatUsedToFitIsNotSwamping() {
        for (int tenth = 1; tenth <= 400; tenth++) {
            int answered = tenth <= 300 ? 1000 : 100;
            assertThat(edge.targetShare(rig.time.nanos() + tenth * 100_000_000L, answered, 1000 - answered))
                    .isEqualTo(1);
        }
    }

    @Test
    void aLoadThatOutgrowsAllBeforeItIsNotSwampingWhileMostOfItIsCarried() {
        for (int tenth = 1; tenth <= 400; tenth++) {
            int asked = tenth <= 300 ? 50 : 1500;
            int answered = tenth <= 300 ? asked : tenth <= 310 ? asked / 3 : asked * 4 / 5;
            assertThat(edge.targetShare(rig.time.nanos() + tenth * 100_000_000L, answered, asked - answered))
                    .isEqualTo(1);
        }
    }

    @Test
    void timeWithoutLoadWarmsNothingUp() {
        for (int tenth = 600; tenth <= 750; tenth++) {
            assertThat(edge.targetShare(rig.time.nanos() + tenth * 100_000_000L, 500, 1000))
                    .isEqualTo(1);
        }
    }

    @Test
    void aColdClusterThatCarriesTwoThirdsOfARisingLoadIsNotSwamped() {
        for (int tenth = 1; tenth <= 400; tenth++) {
            int asked = Math.min(1500, 10 * tenth);
            int answered = asked * 2 / 3;
            assertThat(edge.targetShare(rig.time.nanos() + tenth * 100_000_000L, answered, asked - answered))
                    .isEqualTo(1);
        }
    }

    /** The path carries 500 calls a window, and reports the same queueing at any load. */
    @ParameterizedTest
    @ValueSource(ints = {30, 60, 150})
    void aDelayThatOurLoadDoesNotCauseIsNotChasedForLong(int queuedMillis) {
        long start = rig.time.nanos();
        long window = 50_000_000;
        long queued = Duration.ofMillis(queuedMillis).toNanos();
        long latency = queued + 10_000_000;
        QueueDelayLimit limit = new QueueDelayLimit(TARGET, rig.time, edge);
        long carried = 0;
        for (int w = 0; w < 2_400; w++) {
            int calls = (int) Math.min(500, Math.ceil(limit.current() * window / latency));
            for (int i = calls; i < 1_500; i++) {
                limit.reached();
            }
            for (int i = 1; i <= calls; i++) {
                limit.sample(start + w * window + i * window / calls, 1, latency, queued);
            }
            carried += calls;
        }

        assertThat(carried / (500.0 * 2_400)).isGreaterThan(0.85);
    }
}
