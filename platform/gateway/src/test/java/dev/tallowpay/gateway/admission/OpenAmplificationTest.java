package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.Mishap.Kind.BROWNOUT;
import static dev.tallowpay.gateway.admission.Mishap.Kind.CRASH;
import static dev.tallowpay.gateway.admission.Mishap.Kind.DELAY;
import static dev.tallowpay.gateway.admission.Mishap.Kind.DROP;
import static dev.tallowpay.gateway.admission.Mishap.Kind.FREEZE;
import static dev.tallowpay.gateway.admission.Mishap.Kind.HOLD;
import static dev.tallowpay.gateway.admission.Mishap.Kind.STALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.tallowpay.gateway.admission.Simulation.Figures;
import dev.tallowpay.gateway.admission.Simulation.Load;
import java.util.List;
import java.util.stream.Stream;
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
                argumentSet(
                        "a delay in light traffic",
                        new Load(32, 1920, 30, 0),
                        List.of(new Mishap(DELAY, 32, 10, 14)),
                        2),
                argumentSet(
                        "a held link in light traffic",
                        new Load(64, 1920, 30, 0),
                        List.of(new Mishap(HOLD, 64, 10, 14)),
                        1),
                argumentSet(
                        "dropped packets in light traffic",
                        new Load(64, 1920, 30, 0),
                        List.of(new Mishap(DROP, 64, 10, 14)),
                        1),
                argumentSet(
                        "a freeze of 1 s in light traffic",
                        new Load(32, 416, 30, 0),
                        List.of(new Mishap(FREEZE, 31, 10, 11)),
                        26),
                argumentSet(
                        "a cut of one row in light traffic",
                        new Load(8, 280, 30, 0),
                        List.of(new Mishap(DROP, 8, 20, 28)),
                        1),
                argumentSet(
                        "a crash in light traffic",
                        new Load(4, 136, 30, 0.5),
                        List.of(new Mishap(CRASH, 4, 20, 28)),
                        77),
                argumentSet("a delay of 25 s", new Load(2, 4000, 30, 0), List.of(new Mishap(DELAY, 2, 10, 35)), 1),
                argumentSet(
                        "some of 12 gateways are lost in a stall",
                        new Load(12, 1800, 30, 0.5),
                        List.of(new Mishap(STALL, 12, 10, 20), new Mishap(FREEZE, 8, 10, 18)),
                        712),
                argumentSet(
                        "a stall of 10 s behind 12 gateways",
                        new Load(12, 1800, 30, 0.5),
                        List.of(new Mishap(STALL, 12, 10, 20)),
                        712),
                argumentSet(
                        "gateways crash just after a brownout",
                        new Load(2, 1200, 30, 0.5),
                        List.of(new Mishap(BROWNOUT, 2, 10, 13), new Mishap(CRASH, 2, 14, 17)),
                        687));
    }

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
}
