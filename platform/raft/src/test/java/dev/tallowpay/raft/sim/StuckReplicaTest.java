package dev.tallowpay.raft.sim;

import static dev.tallowpay.raft.sim.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.Raft;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that answer but cannot write, and those that stay away, in virtual time. Machine 0 leads at first. */
@ParameterizedClass
@MethodSource("seeds")
class StuckReplicaTest {
    private static final long RECOVERY_MILLIS = 1_500;

    private final Group group;

    StuckReplicaTest(long seed) {
        group = Group.running(seed);
    }

    static LongStream seeds() {
        return SingleFaultTest.seeds();
    }

    @Test
    void noLogIsKeptForAFollowerThatStoresNothing() {
        group.machine(1).setDiskFull(true);
        group.world().runFor(1_000);
        assertThat(raft(0).neededAfter()).isLessThan(raft(0).commitIndex() - 20);

        group.world().runFor(5_000);
        assertThat(raft(0).neededAfter()).isEqualTo(raft(0).commitIndex());

        group.machine(1).setDiskFull(false);
        group.settle();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void nobodyIsVotedOutBesideAFullDiskEvenInAnIdleGroup(int full) {
        group.machine(2).crash();
        group.setClientsActive(false);
        group.world().runFor(1_000);
        group.machine(full).setDiskFull(true);
        group.world().runFor(40_000);

        group.machine(2).start();
        group.setClientsActive(true);
        assertThat(group.longestOutageMillis(5_000)).isLessThan(RECOVERY_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void twoReplicasRejoinBesideOneThatHoldsEntriesInMemoryOnly(int full) {
        group.setClientsActive(false);
        group.world().runFor(200);
        group.machines().forEach(machine -> machine.setDiskFull(true));
        group.setClientsActive(true);
        group.world().runFor(1_000);

        List<Machine> mended = group.machines().stream()
                .filter(machine -> machine.self() != full)
                .toList();
        mended.forEach(Machine::crash);
        group.world().runFor(1_000);
        mended.forEach(machine -> machine.setDiskFull(false));
        mended.forEach(Machine::start);
        assertThat(group.longestOutageMillis(5_000)).isLessThan(RECOVERY_MILLIS);
    }

    /** Only the full replica has the floor, and it cannot lead. */
    @Test
    void twoReplicasRejoinBesideAFullDiskThatIsAheadOfThem() {
        List<Machine> mended = List.of(group.machine(1), group.machine(2));
        mended.forEach(machine -> machine.setDiskFull(true));
        group.world().runFor(1_000);
        group.machine(0).setDiskFull(true);
        mended.forEach(Machine::crash);
        group.world().runFor(1_000);
        mended.forEach(machine -> machine.setDiskFull(false));
        mended.forEach(Machine::start);

        assertThat(group.longestOutageMillis(5_000)).isLessThan(RECOVERY_MILLIS);
        group.machine(0).setDiskFull(false);
        group.settle();
    }

    @Test
    void aSilentVoterIsVotedOutThoughTheLeaderKeepsChanging() {
        group.machine(2).crash();
        for (long seconds = 10; seconds < 40; seconds += 9) {
            group.world()
                    .after(
                            seconds * 1_000 * MILLIS,
                            () -> raft(group.leaders().getFirst()).retire());
        }
        group.world().runFor(29_000);
        assertThat(raft(0).membership().voters()).hasSize(3);

        group.world().runFor(11_000);
        assertThat(group.judge().elections()).isEqualTo(5);
        assertThat(raft(0).membership().voters()).containsExactly(0, 1);
    }

    private Raft raft(int holder) {
        return Objects.requireNonNull(group.machine(holder).server()).raft();
    }
}
