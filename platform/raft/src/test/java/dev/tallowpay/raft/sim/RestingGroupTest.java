package dev.tallowpay.raft.sim;

import static dev.tallowpay.raft.sim.Group.PREFERRED;
import static dev.tallowpay.raft.sim.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a group without callers costs when it rests, and that it minds its faults no later than one that does not. */
class RestingGroupTest {
    private static final int SEEDS = 40;

    @Test
    void itTicksAndSendsFarLess() {
        Group group = idle(1, true);
        List<Group.Letter> sent = new ArrayList<>();
        group.eavesdrop(sent::add);
        long ticks = group.ticks();

        group.world().runFor(10_000);

        assertThat((group.ticks() - ticks) / 10).as("ticks a second, of 60").isLessThanOrEqualTo(17);
        assertThat(sent.size() / 10).as("messages a second, of 80").isLessThanOrEqualTo(33);
    }

    static Stream<Named<Consumer<Group>>> faults() {
        return Stream.of(
                Named.of("a crash", group -> group.machine(PREFERRED).crash()),
                Named.of("a freeze", group -> group.machine(PREFERRED).freeze(5_000 * MILLIS)),
                Named.of("deafness", group -> {
                    group.network().cut(1, PREFERRED);
                    group.network().cut(2, PREFERRED);
                }),
                Named.of(
                        "a stop",
                        group -> group.machine(PREFERRED)
                                .deliver(server -> server.raft().retire())));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void itsLeaderIsReplacedNoLater(Consumer<Group> fault) {
        LongSummaryStatistics awake = millisToReplace(fault, false);
        LongSummaryStatistics resting = millisToReplace(fault, true);

        // The seeds draw other delays for the disks.
        assertThat(resting.getAverage()).isLessThan(awake.getAverage() + 10);
        assertThat(resting.getMax()).isLessThan(awake.getMax() + 50);
    }

    @Test
    void aStarvedLeaderHandsOverWithinASecond() {
        assertThat(millisToReplace(group -> group.machine(PREFERRED).starve(16 * MILLIS), true)
                        .getMax())
                .isLessThan(1_000);
    }

    @Test
    void pausesOfOneReplicaOrOfAllCauseNoElection() {
        for (long seed = 0; seed < SEEDS; seed++) {
            Group group = idle(seed, true);
            for (int i = 0; i < 10; i++) {
                group.machine(i % 3).freeze(group.world().between(100, 250));
                group.world().runFor(1_000);
            }
            group.machines()
                    .forEach(machine ->
                            machine.freeze(4_000 * MILLIS + group.world().between(1, 100)));
            group.world().runFor(6_000);

            assertThat(group.judge().elections()).as("seed %d", seed).isEqualTo(1);
        }
    }

    @Test
    void noFaultLosesAWriteOrKeepsItFromRecovering() {
        Stream<SimulationTest.Run> runs = LongStream.range(Seeds.FIRST, Seeds.FIRST + Seeds.COUNT / 4)
                .parallel()
                .mapToObj(seed -> {
                    Group group = new Group(seed, seed % 2 == 0 ? 0 : 0.3, Layout.SHARD);
                    group.allowRest();
                    return SimulationTest.run(seed, group, new Nemesis(group, false));
                });

        assertThat(runs.filter(run -> !run.failure().isEmpty()).limit(10)).isEmpty();
    }

    private static LongSummaryStatistics millisToReplace(Consumer<Group> fault, boolean resting) {
        return LongStream.range(0, SEEDS)
                .map(seed -> {
                    Group group = idle(seed, resting);
                    fault.accept(group);
                    long millis = 0;
                    for (; group.judge().elections() == 1 && millis < 5_000; millis++) {
                        group.world().runFor(1);
                    }
                    return millis;
                })
                .summaryStatistics();
    }

    /** Its leader has led for long enough to hand over for a slight reason. */
    private static Group idle(long seed, boolean resting) {
        Group group = Group.running(seed);
        group.setClientsActive(false);
        if (resting) {
            group.allowRest();
        }
        group.world().runFor(10_000);
        return group;
    }
}
