package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.Server.Caller;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Traffic of 2,000 a second falls to a quarter at 10 s, and surges at 14 s. One quiet caller can be reached meanwhile. */
class DipTest {
    private final Server server = new Server();

    @ParameterizedTest
    @CsvSource({"true,30", "false,30", "true,1450", "false,1450"})
    void aSurgeAfterADipIsServedIfAllAnswerTheRollCall(boolean marked, int takesMillis) {
        allAnswerAfter(takesMillis);
        dipAndSurge(marked, 10_000);

        assertThat(server.served(14_000, 18_000)).isEqualTo(14_000);
    }

    /** Chance opens gaps in the deepest dips, and takes the others in and out of a third. */
    @ParameterizedTest
    @ValueSource(ints = {2, 15, 200, 600, 660, 700, 760})
    void soItIsAtAnyDepth(int perSecond) {
        allAnswerAfter(1_100);
        List<Caller> callers = server.randomTraffic(
                time -> time < 10 ? 2000 : time < 14 ? perSecond : 6000, time -> time, 18, new SplittableRandom(3));
        server.runUntil(19_000);

        assertThat(callers.stream()
                        .filter(caller -> !caller.servedFirstTime() || caller.waitedMillis() > 0)
                        .count())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"true,0", "false,0", "true,10500", "false,10500"})
    void oneRollCallThatFailsMakesItACut(boolean marked, int failsFrom) {
        server.controller.callRollWith((fellAt, allAnswered) -> {
            long millis = server.nanos() / Server.MILLI;
            allAnswered.accept(millis < failsFrom || millis > 11_000);
        });
        dipAndSurge(marked, 10_000);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    @ParameterizedTest
    @ValueSource(ints = {11_010, 11_050, 11_090})
    void answersThatComeBecauseACutHasEndedExcuseNothing(int endsAt) {
        server.controller.callRollWith((fellAt, allAnswered) -> server.at(endsAt, () -> allAnswered.accept(true)));
        server.traffic(2000, 0, 10_000, caller -> {});
        server.traffic(500, 10_000, endsAt, caller -> {});
        server.traffic(2000, endsAt, 14_000, caller -> {});
        server.traffic(1500, 11_500, 12_400, copy -> {});
        server.runUntil(14_000);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    /** Expected to fail: see journal/bugs/rests-add-to-an-earlier-pause.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aDipThatEndsBeforeTheAnswersStillHoldsBackASurge() {
        allAnswerAfter(1_100);
        server.traffic(2000, 0, 10_000, caller -> {});
        List<Caller> surge = server.traffic(4000, 10_800, 14_000, caller -> {});
        server.runUntil(15_000);

        assertThat(surge.stream().filter(caller -> !caller.servedFirstTime()).count())
                .as("this known issue seems cured: expect 0")
                .isBetween(1L, 1_600L);
    }

    /** The first pause is over before anybody can answer, so its 600 requests may yet come. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void aRestAddsNothingToWhatAnEarlierPauseLeftMissing(int perSecond) {
        allAnswerAfter(1_100);
        Consumer<Caller> once = caller -> {
            caller.marked = false;
            caller.returnsMillis = -1;
        };
        server.traffic(2000, 0, 8_000, once);
        server.traffic(2000, 8_300, 10_000, once);
        server.traffic(perSecond, 10_000, 14_000, once);
        server.traffic(3500, 14_000, 18_000, once);
        server.runUntil(19_000);

        assertThat(server.served(14_000, 19_000)).isGreaterThanOrEqualTo(14_000 - 600);
    }

    @Test
    void norDoesItTakeAnyOfThatAway() {
        server.controller.callRollWith((fellAt, allAnswered) -> allAnswered.accept(fellAt > 14_000 * Server.MILLI));
        server.traffic(2000, 0, 10_000, caller -> caller.marked = false);
        server.traffic(2000, 14_000, 16_000, caller -> caller.marked = false);
        server.traffic(4000, 19_000, 23_000, caller -> caller.marked = false);
        server.runUntil(23_000);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    @Test
    void aServerThatRestartedKnowsOnlyTheCallersWhoAreLeft() {
        server.at(10_100, () -> {
            server.restart();
            allAnswerAfter(30);
        });
        dipAndSurge(false, 10_100);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    /** A burst of the callers who are left ends the first fall, and only they are in the sample of the second. */
    @Test
    void aSecondFallDoesNotExcuseTheCutThatItIsPartOf() {
        server.controller.callRollWith((fellAt, allAnswered) -> allAnswered.accept(fellAt > 13_000 * Server.MILLI));
        server.traffic(1500, 13_000, 13_200, caller -> {});
        dipAndSurge(true, 10_000);

        assertThat(server.served(14_000, 17_000)).isBetween(6000, 7200);
    }

    /** The surge may be the retries, or TCP's late copies, of callers who were cut off. */
    @ParameterizedTest
    @CsvSource({"true,10000,false", "false,10000,false", "false,10700,false", "false,10100,true"})
    void oneCallerWhoCanBeReachedSaysNothingOfTheOthers(boolean marked, int dipsFrom, boolean restarts) {
        server.at(dipsFrom, restarts ? server::restart : () -> {});
        dipAndSurge(marked, dipsFrom);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    private void allAnswerAfter(int millis) {
        server.controller.callRollWith((fellAt, allAnswered) ->
                server.at((int) (server.nanos() / Server.MILLI) + millis, () -> allAnswered.accept(true)));
    }

    private void dipAndSurge(boolean marked, int dipsFrom) {
        server.at(11_000, () -> server.controller.linkAlive(server.nanos()));
        server.traffic(2000, 0, 10_000, caller -> caller.marked = marked);
        server.traffic(500, dipsFrom, 14_000, caller -> caller.marked = marked);
        server.traffic(3500, 14_000, 18_000, caller -> caller.marked = marked);
        server.runUntil(18_000);
    }
}
