package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.Server.Caller;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who gets the spare, and that it is spent only once. Faults begin at 10 s. */
class SpareTest {
    private final Server server = new Server();

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void whoeverComesBackWhenToldIsServedWithinTheBound(boolean marked, boolean canWait) {
        List<Caller> callers = server.traffic(2000, 0, 45_000, caller -> {
            caller.marked = marked;
            caller.canWait = canWait;
        });
        server.stall(10_000, 14_000);
        server.runUntil(45_000);

        assertThat(server.busiestSecond()).isBetween(2300, 2400);
        assertThat(callers).allMatch(Caller::served);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void callersWhoIgnoreHintsNeitherPassTheBoundNorTakeAnothersSlot(boolean canWait) {
        List<Caller> obedient = server.traffic(1000, 0, 45_000, caller -> caller.canWait = canWait);
        server.traffic(1000, 0, 45_000, caller -> {
            caller.canWait = canWait;
            caller.marked = false;
            caller.returnsMillis = 1000;
        });
        server.stall(10_000, 14_000);
        server.runUntil(45_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(obedient).allMatch(Caller::served);
    }

    @ParameterizedTest
    @CsvSource({"1,4000", "10,600", "1000,100"})
    void aTotalOutageRespectsTheBoundAtAnyRate(int perSecond, int seconds) {
        List<Caller> callers = server.traffic(perSecond, 0, 1000 * seconds, caller -> {});
        server.stall(20_000, Integer.MAX_VALUE);
        // After every hundredth request, so that ten steps are a window.
        List<Integer> attempts = new ArrayList<>();
        for (int millis = 0; millis <= 1000 * seconds; millis += 100_000 / perSecond) {
            server.runUntil(millis);
            attempts.add(callers.stream().mapToInt(caller -> caller.attempts).sum());
        }

        assertThat(callers).anyMatch(caller -> caller.attempts > 1);
        for (int step = 10; step < attempts.size(); step++) {
            assertThat(attempts.get(step) - attempts.get(step - 10)).isLessThanOrEqualTo(1200);
        }
    }

    @Test
    void fiveStallsOfFourSecondsLoseHardlyAnybody() {
        List<Caller> callers = server.traffic(2000, 0, 250_000, caller -> {});
        server.service =
                shard -> server.nanos() / 1_000_000_000 % 40 / 4 == 5 && server.nanos() < 220_000 * Server.MILLI
                        ? Reason.STALLED
                        : null;
        server.runUntil(250_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(callers.stream().filter(caller -> !caller.served()).count())
                .as("of 40,000")
                .isLessThanOrEqualTo(400);
    }

    /** The second stall, and the hiccups before it, fall on a full book. */
    @ParameterizedTest
    @CsvSource({"200", "2000"})
    void noShortDeadlineIsRefusedLate(int perSecond) {
        server.landsAt = time -> time > 12_000 && time % 1000 < 120 ? time / 1000 * 1000 + 120 : time;
        List<Caller> callers = server.traffic(perSecond, 0, 30_000, caller -> {});
        server.service = shard ->
                List.of(10L, 11L, 16L, 17L, 18L).contains(server.nanos() / 1_000_000_000) ? Reason.STALLED : null;
        server.runUntil(30_000);

        assertThat(callers).anyMatch(caller -> caller.attempts > 2);
        assertThat(callers).allMatch(caller -> caller.slowestRefusalMillis <= 50);
    }

    /** Expected to fail, as another case of the next test's known issue. It passes for as long as the bug shows. */
    @Test
    void aCloseThatAStallFindsInItsLineIsStillRefusedLate() {
        server.traffic(2000, 0, 15_000, caller -> {});
        List<Caller> closes = server.traffic(1000, 9_000, 10_000, caller -> {
            caller.attempts = 1;
            caller.close = true;
            caller.returnsMillis = -1;
        });
        server.stall(10_000, 14_000);
        server.runUntil(15_000);

        assertThat(closes).as("this known issue seems cured").anyMatch(close -> close.slowestRefusalMillis > 100);
    }

    /** Expected to fail: see journal/bugs/closes-in-line-refused-late.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aRequestThatAStallFindsUnderTheCeilingIsStillRefusedLate() {
        server.traffic(2000, 0, 10_000, caller -> {});
        List<Caller> held = server.traffic(4000, 12_000, 13_000, caller -> caller.returnsMillis = -1);
        server.stall(13_000, 17_000);
        server.runUntil(17_000);

        assertThat(held).as("this known issue seems cured").anyMatch(caller -> caller.slowestRefusalMillis > 100);
    }

    @ParameterizedTest
    @CsvSource({"2000,true,13500", "2000,false,13000", "200,true,13800", "200,false,15000"})
    void aSurgeThatAStallFindsUnderTheCeilingIsRefusedInTime(int perSecond, boolean marked, int stallsAt) {
        server.traffic(perSecond, 0, 10_000, caller -> caller.marked = marked);
        List<Caller> held = server.traffic(2 * perSecond, 12_000, stallsAt, caller -> {
            caller.marked = marked;
            caller.returnsMillis = -1;
        });
        server.stall(stallsAt, stallsAt + 4_000);
        server.runUntil(stallsAt + 4_000);

        assertThat(held).allMatch(caller -> caller.slowestRefusalMillis <= 100);
        assertThat(server.served(stallsAt - 1_000, stallsAt)).isBetween(perSecond, perSecond * 6 / 5);
    }

    /** It is cold, so it reads late, and its route takes 150 ms to notice that nothing behind it answers. */
    @ParameterizedTest
    @CsvSource({"45", "70"})
    void aServerThatOpensInAStallRefusesInTime(int unreadMillis) {
        server.traffic(600, 0, 10_000, caller -> {});
        server.at(10_000, () -> server.frozen = true);
        server.at(13_500, () -> {
            server.restart();
            server.frozen = false;
        });
        server.answersAt = time -> time < 14_000 ? time : Math.max(time, 18_000);
        server.stall(14_150, 18_000);
        List<Caller> callers = server.traffic(1500, 14_000, 15_000, caller -> {
            caller.unreadMillis = unreadMillis;
            caller.returnsMillis = -1;
        });
        server.runUntil(18_000);

        assertThat(callers.stream().filter(caller -> unreadMillis + caller.slowestRefusalMillis > 100))
                .isEmpty();
        assertThat(callers).anyMatch(caller -> caller.reason == Reason.STALLED);
    }

    /** No answer comes between two batches, since no call is out. */
    @ParameterizedTest
    @CsvSource({"1000,200,10", "2000,100,5", "4000,150,2"})
    void batchesUnderTheCeilingDoNotPassForAStall(int perSecond, int periodMillis, int answerMillis) {
        server.answersAt = time -> time + answerMillis;
        server.traffic(perSecond, 0, 10_000, caller -> {});
        List<Caller> callers = new ArrayList<>();
        for (int at = 12_000; at < 17_000; at += periodMillis) {
            callers.addAll(
                    server.traffic(perSecond * periodMillis / 2, at, at + 1, caller -> caller.returnsMillis = -1));
        }
        server.runUntil(19_000);

        assertThat(callers.stream().filter(Caller::servedFirstTime).count()).isEqualTo(callers.size());
        assertThat(callers).as("the ceiling is on").anyMatch(caller -> caller.waitedMillis() > 20);
    }

    /** The callers of the other shard keep the line for the ceiling from ever being empty. */
    @Test
    void whoeverAHiccupTurnsBackUnderTheCeilingIsServedBeforeNewcomers() {
        server.traffic(2000, 0, 10_000, caller -> caller.marked = false);
        Consumer<Caller> once = caller -> {
            caller.marked = false;
            caller.returnsMillis = -1;
        };
        server.traffic(3000, 12_000, 16_000, once);
        List<Caller> held = server.traffic(1000, 12_000, 16_000, once.andThen(caller -> caller.shard = 1));
        server.service = shard -> shard == 1 && server.nanos() / (100 * Server.MILLI) == 123 ? Reason.OVERLOADED : null;
        server.runUntil(19_000);

        assertThat(held).allMatch(caller -> caller.slowestRefusalMillis <= 100);
        assertThat(server.busiestSecond()).isBetween(2000, 2400);
    }

    @Test
    void closesGoBeforeOtherRetries() {
        server.traffic(2000, 0, 30_000, caller -> {});
        List<Caller> closes = server.traffic(500, 12_000, 13_000, caller -> {
            caller.marked = false;
            caller.close = true;
        });
        server.stall(10_000, 14_000);
        server.runUntil(30_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(closes).allMatch(close -> close.served() && close.servedAt < 20_000);
    }

    @Test
    void newKeysThatClaimToBeRetriesDoNotTakeTheSlots() {
        List<Caller> honest = server.traffic(1000, 0, 40_000, caller -> {});
        server.traffic(2000, 5_000, 20_000, liar -> {
            liar.attempts = 1;
            liar.returnsMillis = -1;
        });
        server.stall(10_000, 12_000);
        server.runUntil(40_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(1200);
        assertThat(honest).allMatch(Caller::served);
    }

    @Test
    void aCrowdThatIsRefusedAsUnfairLeavesTheSlotsToItsBystanders() {
        List<Caller> bystanders = server.traffic(1000, 0, 40_000, caller -> {});
        server.traffic(4000, 10_000, 25_000, fan -> fan.shard = 1);
        server.service =
                shard -> shard == 1 ? Reason.UNFAIR : server.nanos() / 1_000_000_000 == 20 ? Reason.OVERLOADED : null;
        server.runUntil(40_000);

        assertThat(bystanders).allMatch(caller -> caller.served() && caller.waitedMillis() < 12_000);
    }

    /** Ten first attempts a second would take a minute to earn as much. */
    @Test
    void inLightTrafficAWindowsSpareIsLentButOnlyOnce() {
        server.traffic(10, 0, 60_000, caller -> {});
        List<Caller> batch = server.traffic(400, 11_000, 12_000, caller -> {
            caller.marked = false;
            caller.close = true;
        });
        server.stall(10_000, 14_000);
        server.runUntil(44_000);

        assertThat(batch.stream().filter(close -> close.served() && close.servedAt < 20_000))
                .hasSizeGreaterThan(150);
        assertThat(server.served(14_000, 44_000)).isLessThanOrEqualTo(300 + 200);
    }

    @Test
    void theLastCallersFinishThoughNobodyEarnsForThem() {
        List<Caller> callers = server.traffic(10, 10_000, 11_000, caller -> caller.canWait = false);
        server.stall(10_000, 11_000);
        server.runUntil(20_000);

        assertThat(callers).allMatch(Caller::served);
    }

    @Test
    void theFifthFaultIsHandledLikeTheFirst() {
        List<Caller> callers = server.traffic(1000, 0, 110_000, caller -> {});
        server.service = shard -> server.nanos() / 1_000_000_000 % 20 / 2 == 5 ? Reason.STALLED : null;
        server.runUntil(110_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(1200);
        assertThat(callers).allMatch(Caller::served);
    }

    @ParameterizedTest
    @CsvSource({"1,true", "1,false", "30,false", "5000,true", "5000,false"})
    void anIsolatedFailureIsRetriedSoonAtAnyRate(int perSecond, boolean canWait) {
        List<Caller> callers = server.traffic(perSecond, 0, 15_000, caller -> caller.canWait = canWait);
        server.stall(10_000, 10_001);
        server.runUntil(15_000);

        assertThat(callers).allMatch(caller -> caller.served() && caller.waitedMillis() < 1_500);
    }

    @Test
    void aReadThatWasNeverRefusedPassesWhileThoseOfADeadShardKeepComing() {
        Consumer<Caller> read = caller -> {
            caller.marked = false;
            caller.keyed = false;
            caller.returnsMillis = 1000;
        };
        server.traffic(200, 0, 150_000, read.andThen(caller -> caller.shard = 1));
        List<Caller> others = new ArrayList<>(server.traffic(1000, 0, 150_000, read));
        others.addAll(server.traffic(1000, 60_000, 150_000, read));
        server.service = shard -> {
            long seconds = server.nanos() / 1_000_000_000;
            return shard == 1 && seconds >= 10 && seconds < 130 ? Reason.UNAVAILABLE : null;
        };
        server.runUntil(150_000);

        assertThat(others).allMatch(caller -> caller.servedFirstTime() && caller.waitedMillis() == 0);
        assertThat(server.busiestSecond()).isLessThanOrEqualTo((int) (1.2 * 2200));
    }

    @ParameterizedTest
    @CsvSource({"10,95,320", "1,320,320", "1000000,0,320"})
    void anAddressThatKeepsAskingForRoomGetsWhatDevicesLeave(
            int deviceEveryMillis, int leastToDevices, int leastInAll) {
        server.traffic(2000, 0, 20_000, caller -> {});
        int[] invited = new int[2];
        for (int millis = 10_000; millis < 20_000; millis++) {
            long device = millis % deviceEveryMillis == 0 ? millis : 0;
            server.at(millis, () -> {
                invited[0] += server.controller.invite(77) ? 1 : 0;
                invited[1] += device != 0 && server.controller.invite(device) ? 1 : 0;
            });
        }
        server.runUntil(20_000);

        assertThat(invited[1] / 10).isGreaterThanOrEqualTo(leastToDevices);
        assertThat((invited[0] + invited[1]) / 10).isBetween(leastInAll, 350);
    }

    @Test
    void aReportInAnotherFormatIsIgnored() {
        byte[] report = server.controller.tick();
        for (byte[] strange : List.of(new byte[0], Arrays.copyOf(report, report.length + 1), new byte[report.length])) {
            server.controller.hear(ByteBuffer.wrap(strange));
            server.controller.restore(ByteBuffer.wrap(strange), Duration.ZERO);
        }
        List<Caller> callers = server.traffic(1000, 0, 1_000, caller -> {});
        server.runUntil(1_000);

        assertThat(callers).allMatch(Caller::servedFirstTime);
    }

    @Test
    void callersWhoAskForRoomGetOnlyTheSlotsThatNobodyHolds() {
        server.traffic(2000, 0, 45_000, caller -> {});
        server.stall(10_000, 12_000);
        int[] invited = new int[45];
        for (int millis = 14_000; millis < 40_000; millis++) {
            int second = millis / 1000;
            server.at(millis, () -> invited[second] += server.controller.invite(0) ? 1 : 0);
        }
        server.runUntil(45_000);

        assertThat(invited[18]).isLessThan(10);
        assertThat(invited[35]).isBetween(300, 360);
    }
}
