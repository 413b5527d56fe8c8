package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What any limit must do. Most cases are faults that users have reported against other limiters. */
abstract class LimitBehaviour {
    final Rig rig = new Rig(this::limit, 1);

    abstract ConcurrencyLimit limit(Duration target, Clock clock);

    /** The least that a caller may get of a shared bottleneck, where an equal part is 1. */
    abstract double leastPart();

    abstract double greatestPart();

    @Test
    void servesEverythingAgainAfterOverloadWithMixedFastAndSlowCalls() {
        var backend = new Backend(rig.time, 220, () -> rig.around(rig.random.nextInt(20) == 0 ? 2 : 0.01));
        Traffic traffic = rig.send(backend, t -> t >= 10 && t < 30 ? 6000 : 1200);
        rig.time.runUntil(60);
        assertThat(traffic.goodShare(35, 55)).isGreaterThan(0.99);
    }

    @ParameterizedTest
    @CsvSource({"4,0.01", "4,0.05", "4,0.2", "10,0.01", "10,0.05", "10,0.2"})
    void recoversWithinASecondHoweverLongTheStall(double stall, double latency) {
        Backend backend = rig.backend(2000, latency);
        backend.freeze(10, stall);
        Traffic traffic = rig.send(backend, t -> 1400);
        rig.time.runUntil(30);
        assertThat(traffic.goodShare(11 + stall, 12 + stall)).isGreaterThan(0.99);
    }

    @Test
    void letsOnlyProbesIntoAStall() {
        Backend backend = rig.backend(2000, 0.01);
        backend.freeze(10, 10);
        Traffic traffic = rig.send(backend, t -> 1400);
        rig.time.runUntil(20);
        // Twenty a second from each of four gates, also after earlier probes have timed out.
        assertThat(traffic.admitted(15, 16)).isBetween(60L, 84L);
    }

    @ParameterizedTest
    @CsvSource({"1.2", "3"})
    void staysFlatThroughTenMinutesOfOverloadFromAColdStart(double load) {
        Traffic traffic = rig.send(rig.backend(1000, 0.01), t -> 1000 * load);
        rig.time.runUntil(603);
        for (double from : new double[] {10, 540}) {
            assertThat(traffic.goodPerSecond(from, from + 60)).isGreaterThan(950);
            assertThat(traffic.p99Millis(from, from + 60)).isLessThan(100);
        }
    }

    /** Four callers who start cold, and offer a backend three times what it can do for ten minutes. */
    List<Traffic> sharingABottleneck(long seed) {
        var seeded = new Rig(this::limit, seed);
        Backend backend = seeded.backend(1000, 0.01);
        List<Traffic> callers = seeded.gates(Rig.TARGET).stream()
                .map(gate -> seeded.send(List.of(gate), backend, t -> 750, Claim.ANONYMOUS))
                .toList();
        seeded.time.runUntil(603);
        return callers;
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void noCallerOfASharedBottleneckIsSqueezedOut(long seed) {
        for (Traffic caller : sharingABottleneck(seed)) {
            assertThat(caller.goodPerSecond(540, 600)).isBetween(250 * leastPart(), 250 * greatestPart());
            assertThat(caller.p99Millis(540, 600)).isLessThan(100);
        }
    }

    @Test
    void callersThatWereWarmShareABottleneckOnEverySeed() {
        for (long seed = 1; seed <= 10; seed++) {
            var seeded = new Rig(this::limit, seed);
            Backend backend = seeded.backend(1000, 0.01);
            List<Traffic> callers = seeded.gates(Rig.TARGET).stream()
                    .map(gate -> seeded.send(List.of(gate), backend, t -> t < 10 ? 150 : 750, Claim.ANONYMOUS))
                    .toList();
            seeded.time.runUntil(203);
            for (Traffic caller : callers) {
                assertThat(caller.goodPerSecond(140, 200))
                        .as("seed %d", seed)
                        .isBetween(250 * leastPart(), 250 * greatestPart());
            }
        }
    }

    @Test
    void refusesNothingAtSixtyPercent() {
        Traffic traffic = rig.send(rig.backend(2000, 0.01), t -> 1200);
        rig.time.runUntil(183);
        assertThat(traffic.goodShare(0, 180)).isEqualTo(1);
    }

    @Test
    void ridesOutAHiccup() {
        Backend backend = rig.backend(2000, 0.01);
        backend.freeze(10, 0.08);
        Traffic traffic = rig.send(backend, t -> 1200);
        rig.time.runUntil(20);
        assertThat(traffic.goodShare(0, 15)).isEqualTo(1);
    }

    @Test
    void admitsADoublingThatFits() {
        Traffic traffic = rig.send(rig.backend(20_000, 0.2), t -> t < 10 ? 8000 : 16_000);
        rig.time.runUntil(20);
        assertThat(traffic.goodShare(12, 15)).isEqualTo(1);
    }

    @Test
    void learnsADependencyThatIsSlowerForGood() {
        var backend = new Backend(rig.time, 2000, () -> rig.around(rig.time.seconds() < 10 ? 0.01 : 0.3));
        Traffic traffic = rig.send(backend, t -> 2000);
        rig.time.runUntil(45);
        assertThat(traffic.goodShare(25, 40)).isGreaterThan(0.99);
    }
}
