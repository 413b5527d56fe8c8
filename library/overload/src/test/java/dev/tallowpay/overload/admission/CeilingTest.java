package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.Server.Caller;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that look new after a silence. Traffic is 2,000 a second, and stops at 10 s. */
class CeilingTest {
    private static final Consumer<Caller> UNMARKED = caller -> caller.marked = false;

    private final Server server = new Server();

    @ParameterizedTest
    @CsvSource({"false,true", "false,false", "true,true"})
    void unseenRetriesStayUnderTheBoundAndTheUsualRateIsServed(boolean restarts, boolean canWait) {
        Consumer<Caller> manner = UNMARKED.andThen(caller -> caller.canWait = canWait);
        server.traffic(2000, 0, 10_000, manner);
        server.at(14_000, restarts ? server::restart : () -> {});
        server.traffic(2000, 14_000, 40_000, manner);
        server.traffic(1000, 14_000, 22_000, manner);
        server.runUntil(40_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(server.served(15_000, 25_000)).isGreaterThan(20_000);
    }

    @Test
    void itsReasonCanBeAskedForBetweenTicks() {
        server.traffic(2000, 0, 10_000, UNMARKED);
        server.traffic(2000, 14_000, 16_000, UNMARKED);
        server.runUntil(9_050);
        assertThat(server.controller.ceilingReason(0)).isEmpty();

        server.runUntil(15_050);
        assertThat(server.controller.ceilingReason(0).orElseThrow()).contains("do not mark", "have gone missing");
    }

    /** What lay in its accept queue comes at once and looks new, and so do the retries of the same requests. */
    @Test
    void itsOwnLongPauseIsNoHiccup() {
        server.traffic(2000, 0, 10_000, UNMARKED);
        server.at(10_000, () -> server.frozen = true);
        server.at(14_000, () -> server.frozen = false);
        server.traffic(20_000, 14_100, 14_600, UNMARKED.andThen(caller -> caller.returnsMillis = -1));
        server.traffic(4000, 14_100, 18_000, UNMARKED);
        server.runUntil(18_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
    }

    /** A loop that wakes may read its sockets before it runs its timers. */
    @Test
    void norIsOneThatEndsWithRequestsAndNotWithATick() {
        server.traffic(2000, 0, 10_000, UNMARKED);
        server.at(10_000, () -> server.frozen = true);
        server.at(14_000, () -> server.frozen = false);
        server.traffic(2000, 14_050, 14_100, UNMARKED);
        server.traffic(5000, 14_100, 18_000, UNMARKED);
        server.runUntil(18_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(server.served(15_000, 18_000)).isGreaterThan(5_400);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 3_500, 5_000})
    void aFreezeOfYoungTrafficStartsOneToo(int ageMillis) {
        server.traffic(2000, 10_000 - ageMillis, 10_000, UNMARKED);
        server.at(10_000, () -> server.frozen = true);
        server.at(14_000, () -> server.frozen = false);
        server.traffic(5000, 14_100, 18_000, UNMARKED);
        server.runUntil(18_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(server.served(15_000, 18_000)).isGreaterThan(5_400);
    }

    /** Expected to fail: see journal/bugs/ceiling-misses-young-traffic.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aCutOfYoungTrafficStillPassesForTheEndOfABatch() {
        server.traffic(2000, 7_000, 10_000, UNMARKED);
        server.traffic(5000, 14_100, 18_000, UNMARKED);
        server.runUntil(18_000);

        assertThat(server.busiestSecond())
                .as("this known issue seems cured: expect at most 2400")
                .isGreaterThan(2400);
    }

    @Test
    void aTicketIsGoodUnderItHoweverShortTheDeadline() {
        List<Caller> callers = server.traffic(200, 0, 10_000, caller -> caller.deadlineMillis = 300);
        server.stall(9_000, 9_700);
        server.traffic(200, 12_000, 20_000, caller -> caller.returnsMillis = -1);
        server.runUntil(20_000);

        assertThat(server.controller.status(0).ceiling()).isTrue();
        assertThat(callers)
                .filteredOn(caller -> caller.beganAt > 9_450 && caller.beganAt < 9_700)
                .isNotEmpty()
                .allMatch(caller -> caller.served() && caller.attempts == 2);
    }

    @Test
    void aServerThatStopsKeepsNobodyWaitingForIt() {
        server.traffic(2000, 0, 10_000, UNMARKED);
        List<Caller> last = server.traffic(4000, 12_000, 13_000, UNMARKED.andThen(caller -> caller.returnsMillis = -1));
        server.at(13_000, () -> server.controller.leave());
        server.runUntil(13_100);

        assertThat(server.controller.hasWaiting()).isFalse();
        assertThat(last).allMatch(caller -> caller.served() || caller.hint != null);
    }

    @Test
    void aBunchAtTheEndOfAShortDelayIsDelayedAndNotRefused() {
        server.traffic(2000, 0, 10_000, caller -> {});
        List<Caller> later = server.traffic(2000, 10_240, 20_000, caller -> {});
        List<Caller> bunch = server.traffic(48_000, 15_000, 15_010, caller -> {});
        server.runUntil(21_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(bunch).allMatch(Caller::servedFirstTime);
        assertThat(later).allMatch(Caller::servedFirstTime);
    }

    @Test
    void itEndsOnceTheMissingRequestsHaveCome() {
        server.traffic(2000, 0, 10_000, caller -> {});
        server.traffic(400_000, 12_000, 12_010, caller -> caller.unreadMillis = 1_000);
        server.traffic(2000, 12_000, 15_000, caller -> {});
        List<Caller> growth = server.traffic(3000, 15_000, 20_000, caller -> {});
        server.runUntil(21_000);

        assertThat(growth).allMatch(Caller::servedFirstTime);
    }

    @Test
    void callersWhoRestOnALinkThatIsAliveMayThenHurry() {
        server.traffic(2000, 0, 10_000, UNMARKED);
        for (int millis = 10_050; millis < 12_000; millis += 250) {
            server.at(millis, () -> server.controller.linkAlive(server.nanos()));
        }
        List<Caller> hurry = server.traffic(8000, 12_000, 15_000, UNMARKED);
        server.runUntil(15_000);

        assertThat(hurry).allMatch(caller -> caller.servedFirstTime() && caller.waitedMillis() == 0);
    }

    /** A limit of the bound: the same arrivals come if most callers are cut off, and then retry. */
    @Test
    void aSurgeAfterADeepDipIsHeldToTheUsualRate() {
        server.traffic(2000, 0, 10_000, UNMARKED);
        server.traffic(500, 10_000, 14_000, UNMARKED);
        server.traffic(3500, 14_000, 18_000, UNMARKED);
        server.runUntil(18_000);

        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    @Test
    void aClassThatWasIdleIsNotHeld() {
        server.traffic(2000, 0, 10_000, UNMARKED);
        List<Caller> reads = server.traffic(4000, 12_000, 15_000, UNMARKED.andThen(caller -> caller.kind = 1));
        server.runUntil(15_000);

        assertThat(reads).allMatch(Caller::servedFirstTime);
    }

    @Test
    void aBatchIsNoUsualRate() {
        server.traffic(2000, 10_000, 12_000, UNMARKED);
        List<Caller> next = server.traffic(8000, 14_000, 15_000, UNMARKED);
        server.runUntil(15_000);

        assertThat(next).allMatch(Caller::servedFirstTime);
    }

    @Test
    void readsThatLookLikeTheirOwnRetriesStayUnderTheBound() {
        server.traffic(2000, 0, 30_000, UNMARKED.andThen(caller -> {
            caller.keyed = false;
            caller.returnsMillis = 1000;
        }));
        server.stall(10_000, 14_000);
        server.runUntil(30_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(server.served(15_000, 25_000)).isGreaterThan(20_000);
    }
}
