package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static dev.tallowpay.gateway.admission.SimulatedDrill.CALM_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Mishap.Kind;
import dev.tallowpay.gateway.admission.SimulatedDrill.Manner;
import dev.tallowpay.gateway.admission.SimulatedDrill.Plan;
import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A few drills of a fleet. {@link DesignComparison} runs many more drills. */
class SimulatedDrillTest {
    private static Scorecard.Result drill(int gateways, List<Manner> manners, Kind kind, int hit, CatchUp catchUp) {
        var plan = new Plan(gateways, 1500, manners, List.of(new Mishap(kind, hit, CALM_S, CALM_S + 4)));
        return new SimulatedDrill(plan, catchUp, 1).run();
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aMixedCrowdKeepsThePromises(Kind kind) {
        var result = drill(3, List.of(Manner.values()), kind, kind == Kind.STOP ? 1 : 3, CatchUp.PACED);

        assertThat(result.broken()).as("%s", result).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 8, 12, 16, 28, 37, 184})
    void faultsInARowKeepThePromisesInFiveLightFlows(int seed) {
        var result = new SimulatedDrill(DesignComparison.inARow(seed), CatchUp.PACED, seed).run();

        assertThat(result.broken()).as("%s", result).isEmpty();
        assertThat(result.slowRefusals()).isZero();
    }

    /** In the first two, slots meet a ceiling. In the others, no flow misses more requests than it could by chance. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6, 33, 34})
    void aSilenceInFiveLightFlowsKeepsThePromisesAndTheTickets(int seed) {
        var result = new SimulatedDrill(DesignComparison.silence(seed), CatchUp.PACED, seed).run();

        assertThat(result.broken()).as("%s", result).isEmpty();
        assertThat(result.ticketsKept()).isGreaterThan(0.95);
    }

    /** A stall finds requests waiting for the ceiling, in the first two. A crash loses the latest slots, or the refused keys. */
    @ParameterizedTest
    @ValueSource(ints = {2015, 4079, 4076, 4080})
    void stormsThatOnceBrokeAPromiseKeepThem(int storm) {
        assertThat(brokenIn(storm)).isEmpty();
    }

    /** Expected to fail: see journal/overdraft-for-booked-retries.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aDelayAtSomeLightGatewaysStillPassesTheBound() {
        assertThat(brokenIn(2089)).isEqualTo("behind ");
    }

    /** Expected to fail: see journal/tickets-under-the-ceiling.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aCrashJustAsAStallEndsStillPassesTheBound() {
        var drill = new SimulatedDrill(DesignComparison.silence(38), CatchUp.PACED, 38);

        assertThat(drill.run().broken()).isEqualTo("behind ");
    }

    /** Expected to fail: see journal/bugs/cut-after-freeze-passes-the-bound.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aCutJustAfterAShortFreezeStillPassesTheBoundAtTheGateways() {
        var drill = new SimulatedDrill(DesignComparison.silence(759), CatchUp.PACED, 759);

        assertThat(drill.run().broken()).as("this known issue seems cured").isEqualTo("gateway ");
    }

    /** Expected to fail: see journal/healthy-days.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aStallJustAfterADelayStillPassesTheBound() {
        var drill = new SimulatedDrill(DesignComparison.storm(720002), CatchUp.PACED, 720002).dated(Dating.ALL);

        assertThat(drill.run().broken()).as("this known issue seems cured").isEqualTo("behind ");
    }

    private static String brokenIn(long storm) {
        var drill = new SimulatedDrill(DesignComparison.storm(storm), CatchUp.PACED, storm);
        return drill.run().broken();
    }

    @Test
    void aSlowShardDoesNotKeepTheUsualRateFromFollowingASale() {
        var plan = new Plan(2, 3000, List.of(Manner.BRIEF), List.of(new Mishap(Kind.STALL, 2, 40, 44)));
        var result = new SimulatedDrill(plan, CatchUp.PACED, 1, 6000)
                .shaped(second -> Math.clamp(0.1 + 0.9 * (second - 5) / 26, 0.1, 1))
                .withSlowShard(200)
                .run();

        assertThat(result.finished()).as("%s", result).isGreaterThan(0.85);
    }

    /** The load triples for so long, at a backend that can take so many times the usual. */
    @ParameterizedTest
    @CsvSource({"10,2", "30,2.5", "30,2.7"})
    void aCrowdThatLeavesTakesItsSlotsWithIt(int seconds, double capacity) {
        var crowd = new Mishap(Kind.OVERLOAD, 2, CALM_S, CALM_S + seconds);
        var plan = new Plan(2, 1500, List.of(Manner.BRIEF), List.of(crowd));
        var result = new SimulatedDrill(plan, CatchUp.PACED, 1, 1500 * capacity).run();

        assertThat(result.broken()).as("%s", result).isEmpty();
    }

    @Test
    void aGracefulRestartCostsNobodyARetry() {
        var result = drill(3, List.of(Manner.values()), Kind.STOP, 1, CatchUp.PACED);

        assertThat(result.finished()).isEqualTo(1);
        assertThat(result.servedAfterwards()).isEqualTo(1);
    }

    @Test
    void catchingUpAtCapacityPassesOnlyTheBound() {
        var result = drill(3, List.of(Manner.WAITING), Kind.STALL, 3, CatchUp.CAPACITY);

        assertThat(result.broken()).isEqualTo("behind ");
        assertThat(result.finished()).isEqualTo(1);
    }

    /** Eleven stand in rows of four. The second, which is dead, is one of the two ways from the first to its column. */
    @Test
    void everyGatewayHearsOfARefusalThoughOneIsDead() {
        var bench = new EdgeBench(11, 1, CatchUp.PACED);
        bench.pause(1);
        bench.down = true;
        long key = new SplittableRandom(1).nextLong();
        List<Long> slots = new ArrayList<>();
        for (int gateway = 0; gateway < 11; gateway += gateway == 0 ? 2 : 1) {
            int asked = gateway;
            bench.at(
                    SECOND + gateway * SECOND / 20,
                    () -> bench.checkOut(
                            asked, key, 0, 0, null, verdict -> slots.add(bench.nanos() + verdict.retryAfterNanos())));
        }
        bench.runUntil(2 * SECOND);

        assertThat(slots).hasSize(10).allMatch(slot -> Math.abs(slot - slots.getFirst()) < SECOND / 20);
    }
}
