package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.Server.Caller;
import java.util.List;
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
    void callersWhoAskForRoomGetOnlyTheSlotsThatNobodyHolds() {
        server.traffic(2000, 0, 45_000, caller -> {});
        server.stall(10_000, 12_000);
        int[] invited = new int[45];
        for (int millis = 14_000; millis < 40_000; millis++) {
            int second = millis / 1000;
            server.at(millis, () -> invited[second] += server.controller.invite() ? 1 : 0);
        }
        server.runUntil(45_000);

        assertThat(invited[18]).isLessThan(10);
        assertThat(invited[35]).isBetween(300, 360);
    }
}
