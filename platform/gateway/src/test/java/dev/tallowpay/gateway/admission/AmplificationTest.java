package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.Simulation.CALM_S;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.tallowpay.gateway.admission.Mishap.Kind;
import dev.tallowpay.gateway.admission.Simulation.Figures;
import dev.tallowpay.gateway.admission.Simulation.Load;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bound at the gateways and behind them, in a {@link Simulation}. {@code -Dstorms=1000} draws more storms. */
class AmplificationTest {
    private static final Load OURS = new Load(2, 4000, 30, 0);

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("storms", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void holdsInAStorm(int seed) {
        var random = new SplittableRandom(seed);
        int gateways = new int[] {1, 2, 2, 4, 8}[random.nextInt(5)];
        int perSecond = Math.max(500 * gateways, random.nextInt(2000, 6000));
        int patienceS = new int[] {10, 30, 30, 90}[random.nextInt(4)];
        var load = new Load(gateways, perSecond, patienceS, random.nextInt(4) == 0 ? 0.5 : 0);

        withinBound(load, Mishap.storm(gateways, CALM_S, random), seed);
    }

    static Stream<Arguments> hardCases() {
        return Stream.of(
                argumentSet(
                        "a delay in light traffic",
                        new Load(32, 1920, 30, 0),
                        List.of(new Mishap(Kind.DELAY, 32, 10, 14)),
                        2),
                argumentSet(
                        "a held link in light traffic",
                        new Load(64, 1920, 30, 0),
                        List.of(new Mishap(Kind.HOLD, 64, 10, 14)),
                        1),
                argumentSet(
                        "dropped packets in light traffic",
                        new Load(64, 1920, 30, 0),
                        List.of(new Mishap(Kind.DROP, 64, 10, 14)),
                        1),
                argumentSet(
                        "a freeze of 1 s in light traffic",
                        new Load(32, 416, 30, 0),
                        List.of(new Mishap(Kind.FREEZE, 31, 10, 11)),
                        26),
                argumentSet(
                        "a cut of one row in light traffic",
                        new Load(8, 280, 30, 0),
                        List.of(new Mishap(Kind.DROP, 8, 20, 28)),
                        1),
                argumentSet(
                        "a crash in light traffic",
                        new Load(4, 136, 30, 0.5),
                        List.of(new Mishap(Kind.CRASH, 4, 20, 28)),
                        77),
                argumentSet(
                        "some of 12 gateways are lost in a stall",
                        new Load(12, 1800, 30, 0.5),
                        List.of(new Mishap(Kind.STALL, 12, 10, 20), new Mishap(Kind.FREEZE, 8, 10, 18)),
                        712),
                argumentSet(
                        "a stall of 10 s behind 12 gateways",
                        new Load(12, 1800, 30, 0.5),
                        List.of(new Mishap(Kind.STALL, 12, 10, 20)),
                        712),
                argumentSet(
                        "gateways crash just after a brownout",
                        new Load(2, 1200, 30, 0.5),
                        List.of(new Mishap(Kind.BROWNOUT, 2, 10, 13), new Mishap(Kind.CRASH, 2, 14, 17)),
                        687));
    }

    @ParameterizedTest
    @MethodSource("hardCases")
    void holdsWhereEachGatewaySeesLittle(Load load, List<Mishap> mishaps, int seed) {
        Figures figures = new Simulation(load, mishaps, seed).run();

        assertThat(Math.max(figures.atGateways(), figures.behindGateways())).isLessThanOrEqualTo(1.2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void holdsWhenGatewaysAreRestartedAfterAnotherFault(int seed) {
        var random = new SplittableRandom(seed);
        int gateways = new int[] {2, 2, 4, 8}[random.nextInt(4)];
        double foreignShare = random.nextBoolean() ? 0 : 0.02;
        var load = new Load(gateways, random.nextInt(250, 500) * gateways, 30, foreignShare);
        Mishap other = Mishap.storm(gateways, CALM_S, random).get(random.nextInt(2));
        double from = other.toS() + random.nextDouble(0.1, 6);

        withinBound(load, List.of(other, new Mishap(Kind.STOP, random.nextInt(1, gateways), from, from + 4)), seed);
    }

    /** The end of a delay is watched for only for 20 s. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "DELAY")
    void holdsInAFaultOfAMinute(Kind kind) {
        withinBound(OURS, List.of(new Mishap(kind, 2, CALM_S, CALM_S + 60)), 1);
    }

    @ParameterizedTest
    @CsvSource({
        "STALL,DROP,30",
        "DROP,STALL,30",
        "STALL,CRASH,30",
        "CRASH,STALL,30",
        "STALL,FREEZE,30",
        "STALL,DROP,90",
        "DROP,STALL,90"
    })
    void holdsWhenOneFaultOfTenSecondsFollowsAnother(Kind first, Kind second, int patienceS) {
        withinBound(
                new Load(2, 8000, patienceS, 0),
                List.of(new Mishap(first, 2, CALM_S, CALM_S + 10), new Mishap(second, 2, CALM_S + 10, CALM_S + 20)),
                1);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 400, 2000, 4000})
    void holdsWhenManyGatewaysAndShardsShareLittleTraffic(int perSecond) {
        var load = new Load(32, perSecond, 30, 0, 20);

        Figures figures = withinBound(load, List.of(new Mishap(Kind.STALL, 32, CALM_S, CALM_S + 4)), 1);

        assertThat(figures.finished()).isGreaterThan(0.9);
    }

    @Test
    void shardsWithADozenCallsASecondAtEachGatewayLoseNoCheckoutToChance() {
        var load = new Load(4, 2000, 30, 0, 40);

        Figures figures = withinBound(load, List.of(new Mishap(Kind.STALL, 4, CALM_S, CALM_S + 4)), 1);

        assertThat(figures.finished()).isGreaterThan(0.999);
    }

    @ParameterizedTest
    @CsvSource({"0,1", "0.5,5"})
    void holdsWhenEachOfManyGatewaysSeesThreeCallsASecond(double foreignShare, int seed) {
        var load = new Load(160, 480, 30, foreignShare, 40);

        Figures figures = withinBound(load, List.of(new Mishap(Kind.STALL, 160, CALM_S, CALM_S + 4)), seed);

        assertThat(figures.finished()).isGreaterThan(0.9);
    }

    @Test
    void holdsWhenGatewaysComeBackIntoTroubleAfterALongAbsence() {
        withinBound(
                new Load(3, 3000, 30, 0),
                List.of(
                        new Mishap(Kind.RESET, 1, CALM_S, CALM_S + 35),
                        new Mishap(Kind.BROWNOUT, 3, CALM_S + 33, CALM_S + 45)),
                1);
    }

    @Test
    void leavesSlackWhenTicketsCrossALinkWhoseDelayEnds() {
        Figures figures = withinBound(
                new Load(2, 2500, 10, 0),
                List.of(
                        new Mishap(Kind.DROP, 2, CALM_S, CALM_S + 4),
                        new Mishap(Kind.DELAY, 2, CALM_S + 5, CALM_S + 9)),
                1);

        assertThat(figures.atGateways()).isLessThan(1.175);
    }

    /** In these seeds chance hides the delay, or lowers the organic requests just as it ends. */
    @ParameterizedTest
    @CsvSource({"300,271", "300,378", "1200,91", "1200,194"})
    void holdsInLightTrafficWhenADelayFallsOnAFullBook(int perSecond, int seed) {
        withinBound(
                new Load(1, perSecond, 15, 0),
                List.of(
                        new Mishap(Kind.HOLD, 1, CALM_S, CALM_S + 3),
                        new Mishap(Kind.DELAY, 1, CALM_S + 7, CALM_S + 11),
                        new Mishap(Kind.STALL, 1, CALM_S + 8, CALM_S + 10)),
                seed);
    }

    /** Between the two, their unmarked retries look like twice the traffic. */
    @ParameterizedTest
    @ValueSource(ints = {4, 11})
    void holdsWhenForeignCallersMeetASecondSilence(int gapS) {
        withinBound(
                new Load(2, 3000, 30, 0.5),
                List.of(
                        new Mishap(Kind.RESET, 2, CALM_S, CALM_S + 8),
                        new Mishap(Kind.FREEZE, 2, CALM_S + 8 + gapS, CALM_S + 18 + gapS)),
                1);
    }

    /**
     * Expected to fail its goal: see journal/admission-core.md. It passes for as long as the bug shows. The bound must hold, and
     * the loss must not grow.
     */
    @Tag("known-issue")
    @ParameterizedTest
    @CsvSource("STALL, 160, 160, 480, 0.5, 40, 4, 1, 0.88, 0.9")
    void tooFewCheckoutsStillFinish(
            Kind kind,
            int gateways,
            int hit,
            int perSecond,
            double foreign,
            int shards,
            int seconds,
            int seed,
            double least,
            double goal) {
        var load = new Load(gateways, perSecond, 30, foreign, shards);

        Figures figures = withinBound(load, List.of(new Mishap(kind, hit, CALM_S, CALM_S + seconds)), seed);

        assertThat(figures.finished())
                .as("this known issue seems cured")
                .isLessThan(goal)
                .as("it has grown")
                .isGreaterThan(least);
    }

    /** With this seed, the same case only just meets its goal. */
    @Test
    void theLossOfALargeLightFleetDoesNotGrow() {
        var stall = new Mishap(Kind.STALL, 160, CALM_S, CALM_S + 4);

        assertThat(withinBound(new Load(160, 480, 30, 0.5, 40), List.of(stall), 11)
                        .finished())
                .isGreaterThanOrEqualTo(0.9);
    }

    @Test
    void mostCallersOfALightGatewayFinishAfterItsFreeze() {
        var freeze = new Mishap(Kind.FREEZE, 1, CALM_S, CALM_S + 3);

        assertThat(withinBound(new Load(1, 300, 30, 0), List.of(freeze), 1).finished())
                .isGreaterThan(0.85);
    }

    @Test
    void holdsWhenALongSilenceFallsOnAFullBook() {
        withinBound(
                OURS,
                List.of(
                        new Mishap(Kind.STALL, 2, CALM_S, CALM_S + 4),
                        new Mishap(Kind.DROP, 2, CALM_S + 4, CALM_S + 34)),
                1);
    }

    @ParameterizedTest
    @CsvSource({
        "STALL,  2,  2,  4, 30, 0,   0.999",
        "STALL,  2,  2,  4, 30, 0.5, 0.999",
        "STALL,  2,  2, 10, 30, 0,   0.47",
        "STALL,  2,  2, 10, 90, 0,   0.999",
        "FREEZE, 2,  2,  4, 30, 0,   0.75",
        "RESET,  2,  2,  4, 30, 0,   0.75",
        "FREEZE, 2,  2, 10, 90, 0,   0.99",
        "FREEZE, 2,  1, 10, 90, 0,   0.999",
        "DELAY,  2,  2, 10, 30, 0,   0.999"
    })
    void checkoutsFinish(Kind kind, int gateways, int hit, int seconds, int patienceS, double foreign, double share) {
        var load = new Load(gateways, 6000, patienceS, foreign);

        Figures figures = withinBound(load, List.of(new Mishap(kind, hit, CALM_S, CALM_S + seconds)), 1);

        assertThat(figures.finished()).isGreaterThanOrEqualTo(share);
    }

    /** Expected to fail: see journal/bugs/clients-hurried-callers-of-one-frozen-gateway.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void notAllHurriedCallersOfOneFrozenGatewayFinish() {
        Figures figures =
                withinBound(new Load(12, 6000, 30, 0), List.of(new Mishap(Kind.FREEZE, 1, CALM_S, CALM_S + 10)), 1);

        assertThat(figures.finished()).isStrictlyBetween(0.9, 0.999);
    }

    private static Figures withinBound(Load load, List<Mishap> mishaps, long seed) {
        Figures figures = new Simulation(load, mishaps, seed).run();
        assertThat(Math.max(figures.atGateways(), figures.behindGateways()))
                .as("%s under %s: %s", load, mishaps, figures)
                .isLessThanOrEqualTo(1.2);
        assertThat(figures.servedAfterwards()).as("%s under %s", load, mishaps).isGreaterThan(0.98);
        return figures;
    }
}
