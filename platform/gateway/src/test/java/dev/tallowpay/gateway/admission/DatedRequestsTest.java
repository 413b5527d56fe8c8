package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.SimulatedDrill.CALM_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Mishap.Kind;
import dev.tallowpay.gateway.admission.SimulatedDrill.Manner;
import dev.tallowpay.gateway.admission.SimulatedDrill.Plan;
import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;

class DatedRequestsTest {
    private static final List<Manner> MANNERS = List.of(Manner.BRIEF, Manner.WAITING, Manner.STOCK);

    /** The fault hits nobody. It only marks the sale, for the scorecard. */
    @ParameterizedTest
    @EnumSource(
            mode = Mode.EXCLUDE,
            names = {"NOBODY", "HALF", "OLD_KEYS"})
    void aSaleAfterALullLosesNothing(Dating dating) {
        var plan = new Plan(2, 500, MANNERS, List.of(new Mishap(Kind.HOLD, 2, 35, 45)));
        var result = new SimulatedDrill(plan, CatchUp.PACED, 1, 10_000)
                .onLinkOf(0)
                .dated(dating)
                .shaped(second -> second < 20 ? 1 : second < 35 ? 0.2 : 4)
                .run();

        assertThat(result.finished()).as("%s", result).isEqualTo(1);
        assertThat(result.waitP99S()).isLessThan(1);
    }

    @ParameterizedTest
    @EnumSource(
            mode = Mode.EXCLUDE,
            names = {"NOBODY", "OLD_KEYS"})
    void aCutOfSomeCallersKeepsTheBound(Dating dating) {
        for (Kind kind : List.of(Kind.HOLD, Kind.DROP)) {
            var plan = new Plan(2, 2000, MANNERS, List.of(new Mishap(kind, 2, CALM_S, CALM_S + 4)));
            var result = new SimulatedDrill(plan, CatchUp.PACED, 1, 8_000)
                    .onLinkOf(0.4)
                    .dated(dating)
                    .run();

            assertThat(result.broken()).as("%s: %s", kind, result).isEmpty();
        }
    }
}
