package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static dev.tallowpay.gateway.admission.SimulatedDrill.CALM_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.EdgeBench.Design;
import dev.tallowpay.gateway.admission.Mishap.Kind;
import dev.tallowpay.gateway.admission.SimulatedDrill.Manner;
import dev.tallowpay.gateway.admission.SimulatedDrill.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A fleet of the new edges. {@link DesignComparison} runs many more drills. */
class ControlledEdgeTest {
    private static Scorecard.Result drill(int gateways, List<Manner> manners, Kind kind, int hit, Design design) {
        var plan = new Plan(gateways, 1500, manners, List.of(new Mishap(kind, hit, CALM_S, CALM_S + 4)));
        return new SimulatedDrill(plan, design, 1).run();
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aMixedCrowdKeepsThePromises(Kind kind) {
        var result = drill(3, List.of(Manner.values()), kind, kind == Kind.STOP ? 1 : 3, Design.CONTROLLED);

        assertThat(result.broken()).as("%s", result).isEmpty();
    }

    @Test
    void aGracefulRestartCostsNobodyARetry() {
        var result = drill(3, List.of(Manner.values()), Kind.STOP, 1, Design.CONTROLLED);

        assertThat(result.finished()).isEqualTo(1);
        assertThat(result.servedAfterwards()).isEqualTo(1);
    }

    @Test
    void catchingUpAtCapacityPassesOnlyTheBound() {
        var result = drill(3, List.of(Manner.WAITING), Kind.STALL, 3, Design.CONTROLLED_CATCHING_UP);

        assertThat(result.broken()).isEqualTo("behind ");
        assertThat(result.finished()).isEqualTo(1);
    }

    /** Eleven stand in rows of four. The second, which is dead, is one of the two ways from the first to its column. */
    @Test
    void everyGatewayHearsOfARefusalThoughOneIsDead() {
        var bench = new EdgeBench(11, 1, Design.CONTROLLED);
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
