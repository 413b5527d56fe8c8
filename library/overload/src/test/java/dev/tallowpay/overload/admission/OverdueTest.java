package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.Server.Caller;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls are held up before or behind the server. There are 5,000 first attempts a second, and more retries than fit. */
class OverdueTest {
    private static final int RATE = 5000;

    private final Server server = new Server();

    /** @param readAt when the server reads what came at a time */
    private List<Caller> run(IntUnaryOperator readAt) {
        server.readAt = readAt;
        server.traffic(RATE, 0, 20_000, first -> first.returnsMillis = -1);
        List<Caller> retries = server.traffic(RATE / 2, 0, 20_000, retry -> {
            retry.attempts = 1;
            retry.returnsMillis = -1;
        });
        server.runUntil(20_000);
        return retries;
    }

    private static double share(List<Caller> retries, int fromMillis, int toMillis) {
        long served = retries.stream()
                .filter(retry -> retry.servedAt >= fromMillis && retry.servedAt < toMillis)
                .count();
        return served * 1000.0 / RATE / (toMillis - fromMillis);
    }

    @Test
    void whileNothingIsOverdueTheSpareIsUsed() {
        assertThat(share(run(time -> time), 3_000, 20_000)).isBetween(0.167, 0.185);
        assertThat(server.busiestSecond()).isLessThanOrEqualTo(6000);
    }

    @ParameterizedTest
    @CsvSource({"1,0", "2,0", "3,0", "4,0", "5,0", "1,20", "2,50", "3,50", "4,100", "5,300"})
    void aLinkThatHoldsCallsForUpTo170MillisecondsKeepsTheBound(int seed, int answerMillis) {
        server.answersAt = time -> time + answerMillis;
        var random = new SplittableRandom(seed);
        int[] from = random.ints(21, 0, 800).toArray();
        int[] length = random.ints(21, -100, 170).toArray();
        server.landsAt = time -> {
            int begins = time / 1000 * 1000 + from[time / 1000];
            return time >= 3_000 && time >= begins ? Math.max(time, begins + length[time / 1000]) : time;
        };
        assertThat(share(run(time -> time), 3_000, 20_000)).isPositive();
        assertThat(server.busiestSecond()).isLessThanOrEqualTo(6000);
    }

    @Test
    void hiccupsOfTheLastTierTakeLittleFromTheSpare() {
        server.answersAt = time -> time < 3_000 ? time : Math.max(time, time / 1000 * 1000 + 80);

        assertThat(share(run(time -> time), 3_000, 20_000)).isBetween(0.167, 0.185);
    }

    @Test
    void aDistantLastTierThatSlowsDownTakesLittleFromTheSpare() {
        server.answersAt = time -> time + (time < 3_000 ? 50 : 120);

        assertThat(share(run(time -> time), 3_000, 15_000)).isBetween(0.167, 0.185);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 150})
    void whatWaitedUnreadThroughAHiccupDisplacesRetriesAndOnlyForASecond(int millis) {
        List<Caller> retries = run(time -> time >= 10_000 - millis ? Math.max(time, 10_000) : time);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(6000);
        assertThat(share(retries, 11_200, 12_200)).isBetween(0.167, 0.185);
        assertThat(share(retries, 11_400, 12_400)).isBetween(0.167, 0.185);
    }

    /** The server could catch up at any moment, so the wait must come out of the spare. Slots then come more slowly too. */
    @Test
    void aSteadyWaitToBeReadTurnsNoBookedRetryAway() {
        server.readAt = time -> time + 60;
        List<Caller> callers = server.traffic(RATE, 0, 40_000, caller -> {});
        server.stall(20_000, 21_000);
        server.runUntil(41_000);

        assertThat(callers.stream().filter(caller -> caller.attempts == 2)).hasSize(RATE);
        assertThat(callers).allMatch(Caller::served);
        assertThat(server.busiestSecond()).isLessThanOrEqualTo(6000 - RATE * 60 / 1000);
    }

    @Test
    void inHeavyTrafficFewAreLostWhomHiccupsTurnAwayAtTheirSlots() {
        assertThat(lostOfAStallWithAHiccupEvery(2_000, 50)).isLessThan(1.0 / 80);
    }

    /** Expected to fail: see journal/at-scale-0.6.0.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void butOneInEverySecondStillCostsMoreThanAHundredthOfThem() {
        assertThat(lostOfAStallWithAHiccupEvery(1_000, 50))
                .as("this known issue seems cured")
                .isGreaterThan(0.01)
                .as("it has grown")
                .isLessThan(0.12);
    }

    private double lostOfAStallWithAHiccupEvery(int period, int millis) {
        int rate = 30_000;
        server.landsAt = time -> time > 14_000 && time % period < millis ? time / period * period + millis : time;
        server.traffic(rate, 0, 10_000, caller -> {});
        List<Caller> stalled = server.traffic(rate, 10_000, 14_000, caller -> {});
        for (int second = 14; second < 44; second++) {
            int from = second * 1_000;
            server.at(from - 1, () -> server.traffic(rate, from, from + 1_000, caller -> {}));
        }
        server.stall(10_000, 14_000);
        server.runUntil(44_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(rate * 6 / 5);
        return (double) stalled.stream().filter(caller -> !caller.served()).count() / stalled.size();
    }

    /** Expected to fail: see journal/bugs/pacer-steady-wait-cuts-spare.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aWaitThatBeginsOnAFullBookStillTurnsBookedRetriesAway() {
        assertThat(turnedAwayByALateWaitOf(0)).isZero();
        assertThat(turnedAwayByALateWaitOf(60))
                .as("this known issue seems cured")
                .isPositive()
                .as("it has grown")
                .isLessThan(1_700);
    }

    private static long turnedAwayByALateWaitOf(int millis) {
        var server = new Server();
        server.readAt = time -> time < 21_000 ? time : time + millis;
        List<Caller> callers = server.traffic(RATE, 0, 40_000, caller -> {});
        server.stall(20_000, 21_000);
        server.runUntil(41_000);
        return callers.stream()
                .filter(caller -> caller.attempts > 2 || !caller.served())
                .count();
    }

    @Test
    void aLinkThatStaysSlowBecomesTheUsualOne() {
        server.landsAt = time -> time < 3_000 ? time : time + 400;
        List<Caller> retries = run(time -> time);

        assertThat(share(retries, 4_000, 17_000)).isZero();
        assertThat(share(retries, 17_000, 20_000)).isPositive();
    }
}
