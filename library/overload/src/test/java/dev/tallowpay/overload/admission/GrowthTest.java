package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.Server.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Traffic that grows or pauses is refused only as far as a silence demands. Few retry. */
class GrowthTest {
    private static final Consumer<Caller> ONCE = caller -> caller.returnsMillis = -1;

    private final Server server = new Server();
    private final List<Caller> callers = new ArrayList<>();
    private Consumer<Caller> manner = ONCE;

    private void send(int perSecond, int fromMillis, int toMillis) {
        callers.addAll(server.traffic(perSecond, fromMillis, toMillis, manner));
    }

    private long refused() {
        server.runUntil(26_000);
        return callers.stream().filter(caller -> !caller.served()).count();
    }

    private int servedIn(int second) {
        server.runUntil(26_000);
        return server.served(1000 * second, 1000 * second + 1000);
    }

    @Test
    void honestGrowthPassesAtOnce() {
        send(1000, 0, 10_000);
        send(4000, 10_000, 25_000);

        assertThat(refused()).isZero();
    }

    @Test
    void afterAGapTrafficIsHeldNearItsOldRateUntilTheShortfallIsMadeUp() {
        send(1000, 0, 10_000);
        send(2000, 14_000, 25_000);

        assertThat(servedIn(14)).isBetween(950, 1100);
        assertThat(servedIn(17)).isBetween(950, 1100);
        assertThat(servedIn(21)).isGreaterThan(1900);
    }

    @Test
    void growthAfterASilenceLosesLittleMoreThanTheSilenceLeftMissing() {
        send(1000, 0, 10_000);
        send(1000, 10_300, 12_000);
        send(4000, 12_000, 25_000);

        assertThat(refused()).isLessThan(400);
    }

    @Test
    void aPauseOfTheCallersThatIsMadeUpAtOnceCostsNobodyAndLeavesNoCeiling() {
        send(10_000, 0, 10_000);
        send(2_000_000, 10_200, 10_201);
        send(10_000, 10_200, 12_000);
        send(20_000, 12_000, 14_000);

        assertThat(servedIn(12)).isGreaterThan(19_500);
        assertThat(refused()).isZero();
    }

    @Test
    void ourOwnPauseLeavesNoCeiling() {
        send(1000, 0, 10_000);
        server.traffic(300_000, 10_300, 10_301, ONCE.andThen(caller -> caller.unreadMillis = 300));
        send(1000, 10_300, 11_000);
        send(2000, 11_000, 20_000);

        assertThat(refused()).isZero();
    }

    @Test
    void trafficThatAlwaysComesInBatchesIsNeverHeld() {
        for (int millis = 1000; millis < 25_000; millis += 1000) {
            send(1_000_000, millis, millis + 1);
        }

        assertThat(refused()).isZero();
    }

    @Test
    void aClimbAfterAPauseIsNotHeldAtTheRateOfTheWorkBefore() {
        send(2000, 0, 4_000);
        for (int second = 6; second < 20; second++) {
            send(300 * Math.min(second - 5, 10), 1000 * second, 1000 * second + 1000);
        }

        assertThat(servedIn(16)).isGreaterThan(2850);
    }

    @Test
    void aSilenceIsNotHeldAtTheRateOfWorkThatEndedLongAgo() {
        send(4000, 0, 4_000);
        send(1000, 5_000, 19_000);
        send(2000, 21_000, 25_000);

        assertThat(servedIn(21)).isLessThan(1150);
    }

    @Test
    void aSlowLinkThatWorksOffItsBacklogIsNoGrowth() {
        send(10_000, 0, 10_000);
        send(5000, 10_200, 14_000);
        send(11_000, 14_000, 19_000);
        send(100_000, 19_000, 19_100);
        send(10_000, 19_100, 21_000);

        assertThat(servedIn(19)).isLessThan(12_000);
    }

    @Test
    void aPauseOfFewCallersIsNoSilence() {
        manner = ONCE.andThen(caller -> caller.owner = 1L + Math.floorMod(caller.key, 8));
        send(1000, 0, 10_000);
        send(4000, 12_000, 25_000);

        assertThat(refused()).isZero();
    }

    @Test
    void aCutThatFollowsARestIsASilence() {
        server.at(10_300, () -> server.controller.linkAlive(server.nanos()));
        send(1000, 0, 10_000);
        send(4000, 13_000, 25_000);

        assertThat(servedIn(13)).isLessThan(2500);
        assertThat(server.served(13_000, 13_400)).isBetween(380, 440);
    }

    /** Expected to fail: see journal/at-scale-0.6.0.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void shortCeilingsDuringDatedGrowthStillLeaveAStallsSlotsAtTheOldRate() {
        assertThat(finishedOfAStallAfterGrowthWithGapsOf(0)).isGreaterThan(0.99);
        assertThat(finishedOfAStallAfterGrowthWithGapsOf(200))
                .as("this known issue seems cured")
                .isBetween(0.2, 0.3);
    }

    /** Traffic grows fivefold at 10 s. From then until the stall at 30 s, it has a gap in every two seconds. */
    private static double finishedOfAStallAfterGrowthWithGapsOf(int millis) {
        var server = new Server();
        Consumer<Caller> dated = caller -> caller.dated = true;
        server.traffic(1000, 0, 10_000, dated);
        for (int from = 10_000; from < 30_000; from += 2_000) {
            server.traffic(5000, from + millis, from + 2_000, dated);
        }
        List<Caller> stalled = server.traffic(5000, 30_000, 34_000, dated);
        server.traffic(5000, 34_000, 64_000, dated);
        server.stall(30_000, 34_000);
        server.runUntil(64_000);
        return (double) stalled.stream().filter(Caller::served).count() / stalled.size();
    }

    @Test
    void aRiseInTroubleCountsOnlyOnceCalmHasConfirmedIt() {
        var baseline = new Baseline();
        for (int second = 0; second < 20; second++) {
            baseline.tick(1, second < 10 ? 1000 : 2000, 0, second < 10 ? 0 : 1000, false);
        }
        assertThat(baseline.perSecond()).isLessThan(1100);

        for (int tenth = 0; tenth < 25; tenth++) {
            baseline.tick(0.1, 200, 0, 0, false);
        }
        assertThat(baseline.perSecond()).isGreaterThan(1900);
    }
}
