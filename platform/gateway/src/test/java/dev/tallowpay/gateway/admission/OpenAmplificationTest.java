package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.Mishap.Kind.DELAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.tallowpay.gateway.admission.Simulation.Figures;
import dev.tallowpay.gateway.admission.Simulation.Load;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Expected failures: simulated cases in which the bound of 1.2 is broken. One that begins to hold fails here, and belongs in
 * {@link AmplificationTest}. See journal/bugs/load-K19-simulated-amplification.md.
 */
class OpenAmplificationTest {
    private static final double BOUND = 1.2;

    static Stream<Arguments> cases() {
        return Stream.of(
                argumentSet("a delay of 25 s", new Load(2, 4000, 30, 0), List.of(new Mishap(DELAY, 2, 10, 35)), 1));
    }

    @Tag("known-issue")
    @ParameterizedTest
    @MethodSource("cases")
    void stillBreaksTheBound(Load load, List<Mishap> mishaps, int seed) {
        assertThat(worstWindow(load, mishaps, seed))
                .as("this known issue seems cured: move the case to AmplificationTest")
                .isGreaterThan(BOUND);
    }

    @ParameterizedTest
    @MethodSource("cases")
    void holdsWithoutTheFaults(Load load, List<Mishap> mishaps, int seed) {
        List<Mishap> hittingNobody = mishaps.stream()
                .map(mishap -> new Mishap(mishap.kind(), 0, mishap.fromS(), mishap.toS()))
                .toList();
        assertThat(worstWindow(load, hittingNobody, seed)).isLessThanOrEqualTo(BOUND);
    }

    /** The find's script reads what is printed. */
    private static double worstWindow(Load load, List<Mishap> mishaps, int seed) {
        Figures figures = new Simulation(load, mishaps, seed).run();
        double worst = Math.max(figures.atGateways(), figures.behindGateways());
        System.out.println("worst window " + worst + " under " + mishaps);
        return worst;
    }

    /** Expected to fail: see journal/bugs/ceiling-line-refuses-late.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void theCopiesOfAFewUnmarkedCallersStillPassTheBoundAfterAHold() {
        var load = new Load(2, 950, 30, 0.02);
        var hold = new Mishap(Mishap.Kind.HOLD, 2, 10, 20);

        assertThat(new Simulation(load, List.of(hold), 55).run().behindGateways())
                .as("this known issue seems cured, or has grown")
                .isStrictlyBetween(1.2, 1.3);
    }
}
