package dev.tallowpay.raft.sim;

import static dev.tallowpay.raft.sim.Group.PREFERRED;
import static dev.tallowpay.raft.sim.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that feeds one follower only once a tick sends less, and no fault costs it more than that tick. */
class SparedFollowerTest {
    private static final int SEEDS = 20;

    @Test
    void itSendsItsEntriesInFewerMessages() {
        assertThat(messagesWithEntries(true)).isLessThan(messagesWithEntries(false) * 2 / 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aFrozenFollowerHoldsWritesUpForATickAtMost(int follower) {
        for (long seed = 0; seed < SEEDS; seed++) {
            Group group = crowded(seed, true);
            group.machine(follower).freeze(5_000 * MILLIS);

            assertThat(group.longestOutageMillis(200)).as("seed %d", seed).isLessThan(110);
            assertThat(group.longestOutageMillis(1_000)).as("seed %d", seed).isLessThan(35);
        }
    }

    @Test
    void aHandoverTakesNoTimeout() {
        for (long seed = 0; seed < SEEDS; seed++) {
            Group group = crowded(seed, true);
            group.machine(PREFERRED).deliver(server -> server.raft().retire());

            assertThat(group.longestOutageMillis(1_000)).as("seed %d", seed).isLessThan(150);
            assertThat(group.leaders()).hasSize(1).doesNotContain(PREFERRED);
        }
    }

    @Test
    void noFaultLosesAWriteOrKeepsItFromRecovering() {
        Stream<SimulationTest.Run> runs = LongStream.range(Seeds.FIRST, Seeds.FIRST + Seeds.COUNT / 4)
                .parallel()
                .mapToObj(seed -> {
                    Group group = new Group(seed, seed % 2 == 0 ? 0 : 0.3, Layout.SHARD);
                    group.spareFollowers();
                    return SimulationTest.run(seed, group, new Nemesis(group, false));
                });

        assertThat(runs.filter(run -> !run.failure().isEmpty()).limit(10)).isEmpty();
    }

    private static long messagesWithEntries(boolean sparing) {
        Group group = crowded(1, sparing);
        List<Group.Letter> sent = new ArrayList<>();
        group.eavesdrop(sent::add);
        group.world().runFor(5_000);
        return sent.stream()
                .filter(letter -> letter.message().getAppend().getEntriesCount() > 0)
                .count();
    }

    /** Its leader gets a write every 10 ms. */
    private static Group crowded(long seed, boolean sparing) {
        Group group = Group.running(seed);
        if (sparing) {
            group.spareFollowers();
        }
        write(group);
        group.world().runFor(1_000);
        return group;
    }

    private static void write(Group group) {
        for (Machine machine : group.machines()) {
            machine.deliver(server -> server.application().write(1_000 * MILLIS, () -> {}));
        }
        group.world().after(10 * MILLIS, () -> write(group));
    }
}
