package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.Raft;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Groups of one and of five, and changes of size, in virtual time. Machine 0 leads at first. */
@ParameterizedClass
@MethodSource("seeds")
class GroupSizeTest {
    private static final long ELECTION_MILLIS = 1_000;
    private static final long UNNOTICED_MILLIS = 300;

    private final long seed;
    private Group group;

    GroupSizeTest(long seed) {
        this.seed = seed;
        group = Group.running(seed, Layout.listed(5));
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("fault.seeds", 3));
    }

    @Test
    void fiveServeWithoutTwoVoteThemOutAndThenRestart() {
        group.machine(0).destroy();
        group.machine(1).destroy();
        assertThat(group.longestOutageMillis(32_000)).isLessThan(ELECTION_MILLIS);
        assertThat(group.judge().members().members()).containsExactly(2, 3, 4);

        restart(2, 3, 4);
        assertThat(group.longestOutageMillis(2_000)).isLessThan(ELECTION_MILLIS);
    }

    @Test
    void aRestartBesideADeadReplicaCostsOneElectionAndBesideNoneNothing() {
        restart(3);
        group.world().runFor(3_000);
        assertThat(group.judge().elections()).isEqualTo(1);

        group.machine(4).destroy();
        restart(3);
        assertThat(group.longestOutageMillis(4_000)).isLessThan(ELECTION_MILLIS);
        assertThat(group.machine(3).ready()).isTrue();
        assertThat(group.judge().elections()).isEqualTo(2);
    }

    @Test
    void aColdStartWithoutTwoWaitsUntilBothAreDeclaredLost() {
        group.machine(0).destroy();
        group.machine(1).destroy();
        restart(2, 3, 4);
        declareLost(Set.of(0));
        assertThat(group.longestOutageMillis(5_000)).isGreaterThan(4_900);
        assertThat(raft(2).awaited()).containsExactly(1);

        declareLost(Set.of(0, 1));
        assertThat(group.longestOutageMillis(2_000)).isLessThan(ELECTION_MILLIS);
    }

    @Test
    void theLogNamesTheFounders() {
        assertThat(raft(4).lineage().getMembers().getVotersList()).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void aQuorumCannotBeDeclaredLost() {
        List.of(0, 1, 2).forEach(id -> group.machine(id).destroy());
        restart(3, 4);
        declareLost(Set.of(0, 1, 2));
        group.world().runFor(5_000);

        assertThat(raft(3).admitted()).isFalse();
    }

    @Test
    void oneGrowsToFiveAndShrinksToAnotherOneWithoutAStop() {
        group = Group.running(seed, Layout.listed(1));
        List.of(7, 11, 12, 40).forEach(id -> group.add(id).start());

        for (List<Integer> voters :
                List.of(List.of(0, 7, 11), List.of(0, 7, 11, 12, 40), List.of(11, 12, 40), List.of(40))) {
            want(voters);
            assertThat(group.longestOutageMillis(4_000)).isLessThan(UNNOTICED_MILLIS);
            assertThat(group.judge().members().members()).isEqualTo(voters);
        }
    }

    @Test
    void aLoneVoterRestartsByItselfButDoesNotBeginAnewOnAnEmptyDisk() {
        group = Group.running(seed, Layout.listed(1));
        restart(0);
        assertThat(group.longestOutageMillis(1_000)).isLessThan(UNNOTICED_MILLIS);

        group.machine(0).wipe();
        group.machine(0).start();
        group.world().runFor(5_000);
        assertThat(group.leaders()).isEmpty();
    }

    @Test
    void aDiskFromBeforeTheGroupGrewDoesNotGoOnAlone() {
        group = Group.running(seed, Layout.listed(1));
        Image lone = group.machine(0).image();
        List.of(1, 2).forEach(id -> group.add(id).start());
        want(List.of(0, 1, 2));
        group.world().runFor(4_000);

        group.machine(0).replaceDisk(lone);
        group.machine(0).start();
        group.world().runFor(4_000);
        group.settle();
    }

    @Test
    void aLearnerThatTheLeaderForgetsForAWhileStillGetsItsVote() {
        Machine learner = group.add(9);
        learner.start();
        want(List.of(0, 1, 2, 3, 4));
        for (int i = 0; i < 3; i++) {
            group.world().runFor(500);
            group.network().cut(0, 9);
            group.world().runFor(300);
            group.network().heal();
        }
        group.world().runFor(500);
        group.machine(0).know(List.of(0, 1, 2, 3, 4));
        group.world().runFor(300);

        want(List.of(0, 1, 2, 3, 9));
        group.world().runFor(4_000);
        assertThat(group.judge().members().members()).containsExactly(0, 1, 2, 3, 9);
    }

    private void want(List<Integer> voters) {
        for (Machine machine : group.machines()) {
            machine.know(group.machines().stream().map(Machine::self).toList());
            machine.want(voters);
        }
    }

    private void declareLost(Set<Integer> lost) {
        group.machines().forEach(machine -> machine.deliver(server -> server.declareLost(lost)));
    }

    private void restart(int... replicas) {
        for (int replica : replicas) {
            group.machine(replica).crash();
            group.machine(replica).start();
        }
    }

    private Raft raft(int replica) {
        return Objects.requireNonNull(group.machine(replica).server()).raft();
    }
}
