package dev.tallowpay.overload.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import dev.tallowpay.overload.admission.Server.Caller;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Callers whose deadlines let them wait out a fault. Faults begin at 10 s. */
class WaitingTest {
    private static List<Caller> patient(Server server, int perSecond, int toMillis) {
        return server.traffic(perSecond, 0, toMillis, caller -> caller.deadlineMillis = 30_000);
    }

    @Test
    void aStallCostsNobodyMuchMoreThanItsLength() {
        var server = new Server();
        List<Caller> callers = patient(server, 2000, 40_000);
        server.stall(10_000, 14_000);
        server.runUntil(40_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(callers).allMatch(caller -> caller.servedFirstTime() && caller.waitedMillis() < 4_200);
    }

    @Test
    void norDoesItIfAShardIsRemovedMeanwhile() {
        assertNobodyIsOvertaken(slot -> slot % 2, slot -> 0);
    }

    @Test
    void norDoesItIfShardsAreAddedMeanwhile() {
        assertNobodyIsOvertaken(slot -> 0, slot -> slot % 4);
    }

    /** The slots go from one shard to the other just after a stall of 9 s. */
    private static void assertNobodyIsOvertaken(IntUnaryOperator before, IntUnaryOperator after) {
        var server = new Server();
        List<Caller> callers = server.traffic(1000, 0, 60_000, caller -> caller.deadlineMillis = 21_000);
        Consumer<IntUnaryOperator> place =
                holder -> callers.forEach(caller -> caller.shard = holder.applyAsInt(Math.floorMod(caller.key, 1024)));
        place.accept(before);
        server.stall(10_000, 19_000);
        server.at(19_500, () -> place.accept(after));
        server.runUntil(60_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(1200);
        assertThat(callers.stream()
                        .limit(50_000)
                        .filter(caller -> !caller.servedFirstTime() || caller.waitedMillis() > 9_500)
                        .count())
                .isZero();
    }

    @Test
    void catchingUpAtCapacityEmptiesTheQueueAtOnceAndPassesTheBound() {
        var server = new Server(CatchUp.CAPACITY);
        List<Caller> callers = patient(server, 2000, 20_000);
        server.stall(10_000, 14_000);
        server.runUntil(20_000);

        assertThat(callers).allMatch(caller -> caller.servedAt < 14_200 || caller.waitedMillis() == 0);
        assertThat(server.served(0, 20_000)).isEqualTo(callers.size());
        assertThat(server.busiestSecond()).isGreaterThan(2400);
    }

    @Test
    void afterTenSecondsOfAFaultItsPathIsRefusedAtOnceAndOthersAreUnharmed() {
        var server = new Server();
        List<Caller> others = patient(server, 1000, 80_000);
        List<Caller> hit = server.traffic(1000, 0, 80_000, caller -> {
            caller.deadlineMillis = 30_000;
            caller.shard = 1;
        });
        server.service = shard -> {
            long seconds = server.nanos() / 1_000_000_000;
            return shard == 1 && seconds >= 10 && seconds < 70 ? Reason.UNAVAILABLE : null;
        };
        server.runUntil(80_000);

        assertThat(hit.subList(21_000, 70_000))
                .allMatch(caller -> !caller.served() && caller.slowestRefusalMillis == 0);
        assertThat(hit.subList(70_000, 80_000)).allMatch(caller -> caller.served() && caller.waitedMillis() == 0);
        assertThat(others).allMatch(caller -> caller.served() && caller.waitedMillis() == 0);
        assertThat(server.controller.status(0).bookedAheadNanos()).isZero();
    }

    @Test
    void lastingOverloadIsRefusedAndNotKeptWaiting() {
        var server = new Server();
        List<Caller> callers = patient(server, 1000, 12_000);
        server.service = shard -> server.nanos() > 10_000 * Server.MILLI ? Reason.OVERLOADED : null;
        server.runUntil(12_000);

        assertThat(callers.subList(10_001, 12_000))
                .allMatch(caller -> caller.reason != null && caller.slowestRefusalMillis < 100);
    }

    @Test
    void whoeverHangsUpIsNeverSent() {
        var server = new Server();
        List<Caller> callers = patient(server, 1000, 30_000);
        server.stall(10_000, 12_000);
        List<Caller> gone = callers.subList(10_000, 11_000);
        server.at(
                11_500,
                () -> gone.forEach(caller -> {
                    caller.hungUp = true;
                    caller.returnsMillis = -1;
                }));
        server.runUntil(30_000);

        assertThat(gone).allMatch(caller -> !caller.served() && caller.reason == Reason.EXPIRED);
    }

    @Test
    void whatLayUnreadThroughAPauseLeavesWithinTheBound() {
        var server = new Server();
        patient(server, 2000, 10_000);
        List<Caller> unread = server.traffic(400_000, 12_000, 12_010, caller -> {
            caller.deadlineMillis = 30_000;
            caller.unreadMillis = 1_000;
        });
        server.traffic(2000, 12_000, 35_000, caller -> caller.deadlineMillis = 30_000);
        server.runUntil(35_000);

        assertThat(server.busiestSecond()).isLessThanOrEqualTo(2400);
        assertThat(unread).allMatch(Caller::servedFirstTime);
    }
}
