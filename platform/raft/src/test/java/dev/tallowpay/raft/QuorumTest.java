package dev.tallowpay.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tries every set of replicas, as a bit mask, against every membership of up to seven. */
class QuorumTest {
    private static final int MOST = 7;
    private static final List<Integer> SETS =
            IntStream.range(0, 1 << MOST).boxed().toList();

    @Test
    void replicasThatMayRejoinAnotherMeetEveryQuorumOfTheMembershipAndOfTheNext() {
        for (int size = 1; size < MOST; size++) {
            Membership smaller = plain(size);
            Membership joint = smaller.withPending(size);
            Membership larger = plain(size + 1);
            List.of(smaller, joint, larger).forEach(next -> assertMeets(joint, next));
            Stream.of(smaller, larger).forEach(plain -> {
                assertMeets(plain, plain);
                assertMeets(plain, joint);
            });
        }
    }

    @Test
    void withoutTheJointStepTheyCouldMissAQuorum() {
        assertThat(plain(4).quorum().intersectedBy(in(0b1010))).isTrue();
        assertThat(plain(3).quorum().reachedBy(in(0b0101))).isTrue();
    }

    @Test
    void theHighestValueIsTheHighestThatAQuorumHasReached() {
        for (Membership members :
                List.of(plain(1), plain(4), plain(5), plain(3).withPending(3), plain(4).withPending(4))) {
            Quorum quorum = members.quorum();
            for (int set : SETS) {
                assertThat(quorum.highest(id -> in(set).test(id) ? 9 : 2)).isEqualTo(quorum.reachedBy(in(set)) ? 9 : 2);
            }
        }
    }

    private static void assertMeets(Membership known, Membership actual) {
        List<Integer> quorums =
                SETS.stream().filter(set -> actual.quorum().reachedBy(in(set))).toList();
        assertThat(SETS.stream()
                        .filter(set -> known.quorum().intersectedBy(in(set))
                                || known.quorum().reachedBy(in(set))))
                .isNotEmpty()
                .allMatch(heard -> quorums.stream().allMatch(quorum -> (heard & quorum) != 0));
    }

    private static Membership plain(int size) {
        return Membership.foundedBy(IntStream.range(0, size).boxed().toList());
    }

    private static IntPredicate in(int set) {
        return id -> (set >> id & 1) == 1;
    }
}
