package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.Server.Caller;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Traffic of 2,000 a second falls at 10 s, and then surges. */
class DipTest {
    private static final Consumer<Caller> PLAIN = caller -> {
        caller.marked = false;
        caller.returnsMillis = -1;
    };
    private static final Consumer<Caller> DATED = PLAIN.andThen(caller -> caller.dated = true);

    private final Server server = new Server();

    /** Chance opens gaps in the deepest dips, and takes the others in and out of a third. */
    @ParameterizedTest
    @ValueSource(ints = {2, 15, 200, 600, 660, 700, 760})
    void aDatedSurgeIsServedAtOnceAfterADipOfAnyDepth(int perSecond) {
        List<Caller> callers = server.randomTraffic(
                time -> time < 10 ? 2000 : time < 14 ? perSecond : 6000, time -> time, 18, new SplittableRandom(3));
        callers.forEach(caller -> caller.dated = true);
        server.runUntil(19_000);

        assertThat(callers.stream()
                        .filter(caller -> !caller.servedFirstTime() || caller.waitedMillis() > 0)
                        .count())
                .isZero();
    }

    @Test
    void soItIsAfterAShortPause() {
        server.traffic(2000, 0, 10_000, DATED);
        List<Caller> surge = server.traffic(4000, 10_800, 14_000, DATED);
        server.runUntil(15_000);

        assertThat(surge).allMatch(Caller::servedFirstTime);
    }

    /** A caller who stamps every retry anew is in the same place. */
    @Test
    void aDatedSurgeTakesNothingFromUndatedCallers() {
        server.traffic(2000, 0, 10_000, PLAIN);
        List<Caller> usual = server.traffic(2000, 14_000, 18_000, PLAIN);
        List<Caller> surge = server.traffic(8000, 14_000, 18_000, DATED);
        server.runUntil(19_000);

        assertThat(server.controller.status(0).ceiling()).isTrue();
        assertThat(usual).allMatch(Caller::servedFirstTime);
        assertThat(surge).allMatch(Caller::servedFirstTime);
    }

    @Test
    void callersWhoDateTheirRequestsInTheFutureSpoilNoOtherDate() {
        server.traffic(1000, 0, 10_000, DATED);
        server.traffic(1000, 0, 10_000, DATED.andThen(caller -> caller.backdatedMillis = -3_600_000));
        List<Caller> surge = server.traffic(6000, 14_000, 18_000, DATED);
        server.runUntil(19_000);

        assertThat(surge).allMatch(Caller::servedFirstTime);
    }

    /** They may be order numbers, a clock that has stepped, or a lie. */
    @ParameterizedTest
    @ValueSource(ints = {400, 5_000, 3_600_000, -5_000})
    void oldDatesStartNoCeilingWhereNothingWasMissing(int backdatedMillis) {
        server.traffic(2000, 0, 14_000, DATED);
        List<Caller> old =
                server.traffic(4000, 10_000, 14_000, DATED.andThen(caller -> caller.backdatedMillis = backdatedMillis));
        server.runUntil(14_000);

        assertThat(old).allMatch(caller -> caller.servedFirstTime() && caller.waitedMillis() == 0);
    }

    @Test
    void aRestOfOverHalfAMinuteIsTheNewUsual() {
        server.traffic(2000, 0, 10_000, PLAIN);
        List<Caller> surge = server.traffic(6000, 42_000, 45_000, PLAIN);
        server.runUntil(45_000);

        assertThat(surge).allMatch(Caller::servedFirstTime);
    }

    @Test
    void yetDatesStillShowThatItWasACut() {
        server.traffic(2000, 0, 10_000, DATED);
        server.traffic(
                20_000,
                50_000,
                51_000,
                DATED.andThen(caller -> caller.backdatedMillis = Math.floorMod(caller.key, 30_000)));
        server.traffic(2000, 50_000, 54_000, DATED);
        server.runUntil(54_000);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    /** Of the 20,000 that are missing, each may look new twice. */
    @Test
    void anUndatedSurgeRaisesTheCeilingOnceItOutnumbersTheMissing() {
        server.traffic(1000, 0, 10_000, PLAIN);
        server.traffic(6000, 30_000, 48_000, PLAIN);
        server.runUntil(48_000);

        assertThat(server.served(42_000, 43_000)).isLessThanOrEqualTo(1200);
        assertThat(server.served(46_000, 47_000)).isBetween(3500, 4400);
    }

    @Test
    void pollsThatStopHoldBackNoOtherClassNorThemselves() {
        List<Caller> callers =
                server.randomTraffic(time -> time < 40 ? 50 : 300, time -> time, 50, new SplittableRandom(3));
        callers.forEach(PLAIN);
        for (int from = 0; from < 50_000; from += 25_000) {
            callers.addAll(server.traffic(1000 + from / 25, from, from + 10_000, PLAIN.andThen(caller -> {
                caller.kind = 1;
                caller.keyed = false;
            })));
        }
        server.runUntil(51_000);

        assertThat(callers).allMatch(caller -> caller.servedFirstTime() && caller.waitedMillis() == 0);
    }

    @Test
    void norDoTheyIfAFewGoOnInBunches() {
        Consumer<Caller> poll = PLAIN.andThen(caller -> {
            caller.kind = 1;
            caller.keyed = false;
        });
        server.traffic(60, 0, 20_000, PLAIN);
        server.traffic(550, 0, 10_000, poll);
        for (int from = 10_700; from < 20_000; from += 800) {
            server.traffic(2000, from, from + 25, poll);
        }
        server.runUntil(16_000);

        assertThat(server.controller.status(0).ceiling()).isFalse();
        assertThat(server.controller.status(1).ceiling()).isFalse();
    }

    /** The writes are too light to show a fall by themselves, and some of them get through, so there is no gap. */
    @ParameterizedTest
    @CsvSource({"10000,true", "13000,false"})
    void aDipOfLightWritesIsACutOnlyIfTheReadsFellAtTheSameTime(int writesFallAt, boolean cut) {
        Consumer<Caller> poll = PLAIN.andThen(caller -> {
            caller.kind = 1;
            caller.keyed = false;
        });
        server.traffic(10_000, 0, 10_000, poll);
        server.traffic(500, 10_000, 15_000, poll);
        server.traffic(300, 0, writesFallAt, PLAIN);
        server.traffic(60, writesFallAt, 15_000, PLAIN);
        server.runUntil(15_000);

        assertThat(server.controller.status(0).ceiling()).isEqualTo(cut);
    }

    /** The surge may be the retries, or TCP's late copies, of callers who were cut off. */
    @ParameterizedTest
    @CsvSource({"true,10000,false", "false,10000,false", "false,10700,false", "false,10100,true"})
    void oneCallerWhoCanBeReachedSaysNothingOfTheOthers(boolean marked, int dipsFrom, boolean restarts) {
        server.at(dipsFrom, restarts ? server::restart : () -> {});
        dipAndSurge(marked, dipsFrom);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    @Test
    void norDoesAnotherClassThatGoesOn() {
        server.traffic(100, 0, 18_000, caller -> caller.kind = 1);
        dipAndSurge(false, 10_000);

        assertThat(server.busiestSecond()).isBetween(2000, 2500);
    }

    /** A burst of the callers who are left ends the first fall. */
    @Test
    void aSecondFallDoesNotExcuseTheCutThatItIsPartOf() {
        server.traffic(1500, 13_000, 13_200, caller -> {});
        dipAndSurge(true, 10_000);

        assertThat(server.served(14_000, 17_000)).isBetween(6000, 7200);
    }

    /** The first pause is over before anybody can answer, so its 600 requests may yet come. */
    @Test
    void aRestAddsNothingToWhatAnEarlierPauseLeftMissing() {
        server.traffic(2000, 0, 8_000, PLAIN);
        server.traffic(2000, 8_300, 10_000, PLAIN);
        restsOnALiveLink(10_000, 14_000);
        server.traffic(3500, 14_000, 18_000, PLAIN);
        server.runUntil(19_000);

        assertThat(server.served(14_000, 19_000)).isGreaterThanOrEqualTo(14_000 - 600);
    }

    @Test
    void norDoesItTakeAnyOfThatAway() {
        server.traffic(2000, 0, 10_000, caller -> caller.marked = false);
        server.traffic(2000, 14_000, 16_000, caller -> caller.marked = false);
        restsOnALiveLink(16_000, 19_000);
        server.traffic(4000, 19_000, 23_000, caller -> caller.marked = false);
        server.runUntil(23_000);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    private void restsOnALiveLink(int fromMillis, int toMillis) {
        for (int millis = fromMillis + 1_100; millis < toMillis; millis += 250) {
            server.at(millis, () -> server.controller.linkAlive(server.nanos()));
        }
    }

    private void dipAndSurge(boolean marked, int dipsFrom) {
        server.at(11_000, () -> server.controller.linkAlive(server.nanos()));
        server.traffic(2000, 0, 10_000, caller -> caller.marked = marked);
        server.traffic(500, dipsFrom, 14_000, caller -> caller.marked = marked);
        server.traffic(3500, 14_000, 18_000, caller -> caller.marked = marked);
        server.runUntil(18_000);
    }
}
