package dev.tallowpay.gateway.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** What the first gateway of nine makes of noisy reports, in simulated time. */
@ParameterizedClass
@MethodSource("seeds")
class JuryTest {
    private static final int GATEWAYS = 9;
    private static final long TICK = 100_000_000;
    private static final int CALM_MICROS = 400;

    private final SplittableRandom random;
    private final Jury jury = new Jury(0, 0);
    private final int[] lateMicros = new int[GATEWAYS];
    private final boolean[] silent = new boolean[GATEWAYS];
    private final boolean[] unanswered = new boolean[GATEWAYS];
    private final long[] arrived = new long[GATEWAYS];
    private final long[] answered = new long[GATEWAYS];
    private final Progress[] progress =
            IntStream.range(0, GATEWAYS).mapToObj(_ -> new Progress(0)).toArray(Progress[]::new);
    private Map<Integer, Ailment> unfit = Map.of();
    private int drained = -1;
    private boolean idle;
    private long now;

    JuryTest(long seed) {
        random = new SplittableRandom(seed);
        Arrays.fill(lateMicros, CALM_MICROS);
        jury.resize(GATEWAYS, 0);
        assertThat(pass(30)).isEmpty();
    }

    static LongStream seeds() {
        return LongStream.range(0, 5);
    }

    @Test
    void aSlowGatewayIsLeftWithinASecondAndFillsAgainWhenItHasStayedWell() {
        lateMicros[4] = 8_000;
        pass(1);
        assertThat(unfit).containsOnly(entry(4, Ailment.SLOW));

        lateMicros[4] = CALM_MICROS;
        pass(4);
        assertThat(unfit).containsOnlyKeys(4);
        pass(2);
        assertThat(unfit).isEmpty();
    }

    @Test
    void eachRelapseDoublesTheRecovery() {
        for (int seconds : new int[] {5, 10, 20}) {
            lateMicros[4] = 8_000;
            pass(1);
            lateMicros[4] = CALM_MICROS;
            pass(seconds - 1);
            assertThat(unfit).containsOnlyKeys(4);
            pass(2);
            assertThat(unfit).isEmpty();
        }
    }

    @Test
    void nobodyIsMovedWhenAllAreSlow() {
        Arrays.fill(lateMicros, 12_000);

        assertThat(pass(60)).isEmpty();
    }

    @Test
    void noMoreThanAThirdIsMoved() {
        Arrays.fill(lateMicros, 0, 4, 20_000);

        assertThat(pass(30)).hasSize(3);
    }

    @Test
    void aSilentZoneIsLeftWithinASecond() {
        Arrays.fill(silent, 6, 9, true);
        pass(1);

        assertThat(unfit).containsOnlyKeys(6, 7, 8).containsValue(Ailment.UNHEARD);
    }

    @Test
    void aSilentZoneIsLeftThoughOthersAreSlow() {
        Arrays.fill(lateMicros, 1, 3, 20_000);
        assertThat(pass(5)).containsOnlyKeys(1, 2);

        Arrays.fill(silent, 6, 9, true);
        pass(1);
        assertThat(unfit).containsOnlyKeys(6, 7, 8);
        assertThat(pass(10)).containsOnlyKeys(6, 7, 8);

        Arrays.fill(silent, false);
        pass(2);
        assertThat(unfit).containsOnlyKeys(1, 2);
    }

    @Test
    void theLeastSlowMakesRoomForOneThatIsStuck() {
        lateMicros[1] = 200_000;
        lateMicros[2] = 10_000;
        lateMicros[3] = 200_000;
        assertThat(pass(5)).containsOnlyKeys(1, 2, 3);

        unanswered[7] = true;
        pass(2);

        assertThat(unfit).containsOnlyKeys(1, 3, 7);
    }

    @Test
    void aGatewayThatHearsTooFewBlamesNobodyButItself() {
        Arrays.fill(silent, 1, 9, true);
        assertThat(pass(10)).isEmpty();

        unanswered[0] = true;
        assertThat(pass(2)).containsOnlyKeys(0);
    }

    @Test
    void norDoesItKeepBlamingThoseWhoseReportsStoppedFirst() {
        silent[1] = true;
        pass(0.2);
        Arrays.fill(silent, 1, 9, true);
        pass(1);

        assertThat(pass(10)).isEmpty();
    }

    @Test
    void itsOwnPauseIsNoFaultOfThoseWhomItReadsLast() {
        now += 50 * TICK;
        silent[3] = true;
        assertThat(pass(0.4)).isEmpty();
    }

    @Test
    void aGatewayThatAloneGetsNoAnswersIsLeft() {
        unanswered[2] = true;
        pass(2);

        assertThat(unfit).containsOnly(entry(2, Ailment.STUCK));
    }

    @Test
    void aStallMovesNobodyThoughItBeginsAndEndsUnevenly() {
        unanswered[2] = true;
        assertThat(pass(0.5)).isEmpty();
        Arrays.fill(unanswered, true);
        assertThat(pass(10)).isEmpty();
        Arrays.fill(unanswered, 1, GATEWAYS, false);
        assertThat(pass(0.8)).isEmpty();
        unanswered[0] = false;
        assertThat(pass(10)).isEmpty();
    }

    @Test
    void anIdleGatewayMayLeaveOutItsReports() {
        idle = true;
        pass(1);
        silent[5] = true;

        assertThat(pass(10)).isEmpty();
        assertThat(pass(10)).containsOnlyKeys(5);
    }

    @Test
    void aDrainedGatewayIsLeftAtOnceAndForNoLonger() {
        drained = 1;
        assertThat(pass(0.1)).containsOnly(entry(1, Ailment.DRAINED));
        drained = -1;
        assertThat(pass(0.1)).isEmpty();
    }

    /** Returns every verdict of that time. */
    private Map<Integer, Ailment> pass(double seconds) {
        Map<Integer, Ailment> all = new HashMap<>();
        for (int tick = 0; tick < Math.round(10 * seconds); tick++) {
            now += TICK;
            IntStream.range(0, GATEWAYS).filter(gateway -> !silent[gateway]).forEach(this::report);
            unfit = jury.review(now);
            all.putAll(unfit);
        }
        return all;
    }

    private void report(int gateway) {
        int payments = random.nextInt(1, 10);
        arrived[gateway] += payments;
        answered[gateway] += unanswered[gateway] ? 0 : payments;
        progress[gateway].count(arrived[gateway], answered[gateway], now);
        var vitals = new Vitals(
                (int) (lateMicros[gateway] * random.nextDouble(0.6, 1.6)),
                progress[gateway].served(now),
                progress[gateway].stuck(now),
                gateway == drained);
        jury.hear(gateway, Vitals.of(vitals.word()), idle, now);
    }
}
