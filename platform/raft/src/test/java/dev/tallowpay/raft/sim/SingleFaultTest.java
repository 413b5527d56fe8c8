package dev.tallowpay.raft.sim;

import static dev.tallowpay.raft.sim.Group.PREFERRED;
import static dev.tallowpay.raft.sim.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.Raft;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** What each fault costs, in virtual time. The clients' own gaps between writes reach about 150 ms. */
@ParameterizedClass
@MethodSource("seeds")
class SingleFaultTest {
    private static final long ELECTION_MILLIS = 800;
    private static final long UNNOTICED_MILLIS = 250;

    private final Group group;
    private final Machine leader;
    private final Machine second;
    private final Machine third;

    SingleFaultTest(long seed) {
        group = Group.running(seed);
        assertThat(group.leaders()).containsExactly(PREFERRED);
        leader = group.machine(0);
        second = group.machine(1);
        third = group.machine(2);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("fault.seeds", 10));
    }

    @Test
    void aKilledLeaderIsReplaced() {
        leader.crash();

        assertThat(group.longestOutageMillis(3_000)).isLessThan(ELECTION_MILLIS);
    }

    @Test
    void aFrozenLeaderIsReplacedAndReturnsQuietly() {
        leader.freeze(2_000 * MILLIS);

        assertThat(group.longestOutageMillis(5_000)).isLessThan(ELECTION_MILLIS);
        assertThat(group.judge().elections()).isEqualTo(2);
    }

    @Test
    void aLeaderThatCanSpeakButNotHearIsReplaced() {
        group.network().cut(1, 0);
        group.network().cut(2, 0);

        assertThat(group.longestOutageMillis(3_000)).isLessThan(ELECTION_MILLIS);
        assertThat(group.leaders()).hasSize(1).doesNotContain(0);
    }

    @Test
    void aLeaderWithAStalledDiskKeepsCommittingAndHandsOver() {
        leader.stallDisk(10_000 * MILLIS);

        assertThat(group.longestOutageMillis(3_000)).isLessThan(UNNOTICED_MILLIS);
        assertThat(group.leaders()).hasSize(1).doesNotContain(0);
    }

    @Test
    void aLeaderWithASlowDiskHandsOverAndGetsItsPlaceBackWhenWell() {
        leader.slowDisk(60 * MILLIS);
        group.world().runFor(60_000);
        assertThat(group.leaders()).hasSize(1).doesNotContain(PREFERRED);

        leader.slowDisk(0);
        assertThat(group.longestOutageMillis(35_000)).isLessThan(UNNOTICED_MILLIS);
        assertThat(group.leaders()).containsExactly(PREFERRED);
        assertThat(group.judge().elections()).isEqualTo(3);
    }

    @Test
    void aMildlyStarvedLeaderHandsOverAtOnceAndGetsItsPlaceBackOnlyWhenWell() {
        group.world().runFor(10_000);
        leader.starve(16 * MILLIS);
        assertThat(group.longestOutageMillis(2_000)).isLessThan(UNNOTICED_MILLIS);
        assertThat(group.leaders()).hasSize(1).doesNotContain(PREFERRED);
        group.world().runFor(60_000);

        leader.starve(0);
        group.world().runFor(40_000);
        assertThat(group.leaders()).containsExactly(PREFERRED);
        assertThat(group.judge().elections()).isEqualTo(3);
    }

    @Test
    void anAcutelyStarvedLeaderHandsOverSooner() {
        group.world().runFor(10_000);
        leader.starve(24 * MILLIS);
        group.world().runFor(300);

        assertThat(group.leaders()).hasSize(1).doesNotContain(PREFERRED);
    }

    @Test
    void starvationThatFollowsTheLeadershipMovesItSeldom() {
        for (int step = 0; step < 300; step++) {
            group.machines().forEach(machine -> machine.starve(machine.is(Raft.State.LEADER) ? 16 * MILLIS : 0));
            group.world().runFor(100);
        }

        assertThat(group.judge().elections()).isBetween(2L, 4L);
    }

    @Test
    void aMildlySlowDiskOrMachinesThatAreAllStarvedMoveNothing() {
        leader.slowDisk(15 * MILLIS);
        group.world().runFor(20_000);
        group.machines().forEach(machine -> machine.starve(40 * MILLIS));
        group.world().runFor(20_000);

        assertThat(group.judge().elections()).isEqualTo(1);
    }

    @Test
    void disksThatAreAllSlowMoveNothing() {
        group.machines().forEach(machine -> machine.slowDisk(150 * MILLIS));
        group.world().runFor(20_000);

        assertThat(group.judge().elections()).isEqualTo(1);
    }

    @Test
    void aLeaderIsElectedEvenIfASyncOutlastsTheTimeout() {
        group.machines().forEach(machine -> machine.slowDisk(900 * MILLIS));
        leader.crash();
        group.world().runFor(10_000);

        assertThat(group.leaders()).hasSize(1);
    }

    @Test
    void aLeaderIsElectedOverSlowLinks() {
        group.network().setDelayMillis(150);
        leader.crash();
        group.world().runFor(10_000);

        assertThat(group.leaders()).hasSize(1);
    }

    @Test
    void schedulingPausesCauseNoElection() {
        for (int i = 0; i < 100; i++) {
            group.machine(group.world().random().nextInt(3))
                    .freeze(group.world().between(100, 250));
            group.world().runFor(300);
        }

        assertThat(group.judge().elections()).isEqualTo(1);
    }

    @Test
    void aPauseOfTheWholeMachineCausesNoElection() {
        for (Machine machine : group.machines()) {
            machine.freeze(4_000 * MILLIS + group.world().between(1, 100));
        }
        group.world().runFor(6_000);

        assertThat(group.judge().elections()).isEqualTo(1);
    }

    @Test
    void aFollowerThatComesAndGoesDisturbsNobody() {
        group.network().isolate(1);
        group.world().after(2_000 * MILLIS, group.network()::heal);
        group.world().after(3_000 * MILLIS, second::wipe);
        group.world().after(3_500 * MILLIS, second::start);
        group.world().after(6_000 * MILLIS, () -> group.network().cut(0, 2));
        group.world().after(8_000 * MILLIS, group.network()::heal);

        assertThat(group.longestOutageMillis(10_000)).isLessThan(UNNOTICED_MILLIS);
        assertThat(group.judge().elections()).isEqualTo(1);
        group.settle();
    }

    @Test
    void aColdRestartOfAllThreeTakesNoLongerThanAnElection() {
        group.machines().forEach(Machine::crash);
        group.machines().forEach(Machine::start);

        assertThat(group.longestOutageMillis(3_000)).isLessThan(ELECTION_MILLIS);
    }

    @Test
    void aRestartedReplicaWaitsUntilBothOthersAnswer() {
        third.crash();
        second.crash();
        second.start();
        group.world().runFor(5_000);
        assertThat(second.is(Raft.State.REJOINING)).isTrue();
        assertThat(group.leaders()).isEmpty();

        third.start();
        assertThat(group.longestOutageMillis(3_000)).isLessThan(ELECTION_MILLIS);
        group.settle();
    }

    @Test
    void twoEmptyDisksStopTheGroupInsteadOfElectingAReplicaThatIsBehind() {
        third.crash();
        group.world().runFor(1_000);
        leader.wipe();
        second.wipe();
        group.machines().forEach(Machine::start);
        group.world().runFor(10_000);

        assertThat(group.leaders()).isEmpty();
    }
}
