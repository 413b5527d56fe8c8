package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.raft.Witnesses;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The shipped core under random faults. Choose the seeds with {@code -Dsim.first=N -Dsim.seeds=COUNT}. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("sim.first", 0);
    private static final long SEEDS = Long.getLong("sim.seeds", 1_000);

    record Run(
            long seed,
            String failure,
            long writes,
            long reads,
            long fenced,
            long elections,
            long disksLost,
            long disksRefused,
            long snapshots) {
        boolean lostAWrite() {
            return failure.contains(Judge.LOST_WRITE);
        }
    }

    @Test
    void noFaultLosesAWriteOrStalesAReadAndTheGroupAlwaysRecovers() {
        List<Run> runs = runAll(FIRST_SEED, SEEDS, self -> Witnesses.ALL);

        assertThat(runs.stream().filter(run -> !run.failure().isEmpty()).limit(10))
                .as("replay one with -Dsim.seeds=1 -Dsim.first=SEED")
                .isEmpty();
        System.out.printf(
                "%d seeds: %d writes, %d reads, %d fenced, %d elections, %d disks lost, %d snapshots%n",
                runs.size(),
                total(runs, Run::writes),
                total(runs, Run::reads),
                total(runs, Run::fenced),
                total(runs, Run::elections),
                total(runs, Run::disksLost),
                total(runs, Run::snapshots));
    }

    @Test
    void theFaultsReachEveryMechanism() {
        List<Run> runs = runAll(0, 100, self -> Witnesses.ALL);

        assertThat(List.<ToLongFunction<Run>>of(
                        Run::writes, Run::reads, Run::fenced, Run::elections, Run::disksLost, Run::snapshots))
                .allSatisfy(count -> assertThat(total(runs, count)).isGreaterThan(100));
    }

    @Test
    void withoutTheRejoinRuleAnAcknowledgedWriteIsLost() {
        assertThat(lostWrites("no witness", self -> peer -> false)).isPositive();
    }

    @Test
    void askingOnlyAMajorityIsNotEnough() {
        assertThat(lostWrites("one witness", self -> peer -> peer == (self + 1) % RaftConfig.REPLICAS))
                .isPositive();
    }

    @Test
    void aForeignDiskIsRefusedAndLosesNothing() {
        List<Run> runs = runWithForeignDisks(FIRST_SEED, SEEDS / 2, _ -> {});

        assertThat(runs.stream().filter(run -> !run.failure().isEmpty()).limit(10))
                .isEmpty();
        assertThat(total(runs, Run::disksRefused)).isGreaterThan(runs.size());
        System.out.printf("%d seeds: %d foreign disks refused%n", runs.size(), total(runs, Run::disksRefused));
    }

    @Test
    void withoutTheCheckOfIdentityAForeignDiskLosesAnAcknowledgedWrite() {
        List<Run> runs = runWithForeignDisks(0, 300, Group::hideAncestry);

        long lost = runs.stream().filter(Run::lostAWrite).count();
        long failed = runs.stream().filter(run -> !run.failure().isEmpty()).count();
        System.out.printf(
                "no identity: %d of %d seeds fail, %d by losing an acknowledged write%n", failed, runs.size(), lost);
        assertThat(lost).isPositive();
    }

    private static List<Run> runWithForeignDisks(long first, long seeds, Consumer<Group> change) {
        return LongStream.range(first, first + seeds)
                .parallel()
                .mapToObj(seed -> {
                    Group group = group(seed, self -> Witnesses.ALL);
                    change.accept(group);
                    return run(seed, group, new Nemesis(group, true));
                })
                .toList();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(7, self -> Witnesses.ALL)).isEqualTo(run(7, self -> Witnesses.ALL));
    }

    private static long lostWrites(String variant, IntFunction<Witnesses> witnesses) {
        List<Run> runs = runAll(0, 1_000, witnesses);
        long lost = runs.stream().filter(Run::lostAWrite).count();
        System.out.printf("%s: %d of %d seeds lose an acknowledged write%n", variant, lost, runs.size());
        return lost;
    }

    private static long total(List<Run> runs, ToLongFunction<Run> count) {
        return runs.stream().mapToLong(count).sum();
    }

    static List<Run> runAll(long first, long seeds, IntFunction<Witnesses> witnesses) {
        return LongStream.range(first, first + seeds)
                .parallel()
                .mapToObj(seed -> run(seed, witnesses))
                .toList();
    }

    private static Run run(long seed, IntFunction<Witnesses> witnesses) {
        Group group = group(seed, witnesses);
        return run(seed, group, new Nemesis(group, false));
    }

    private static Group group(long seed, IntFunction<Witnesses> witnesses) {
        return new Group(seed, seed % 2 == 0 ? 0 : 0.3, witnesses);
    }

    private static Run run(long seed, Group group, Nemesis nemesis) {
        Judge judge = group.judge();
        String failure = "";
        try {
            nemesis.strike(100);
            nemesis.relent();
            // The longest fault runs on for 3 s, and the latest message arrives after 5.
            group.world().runFor(6_500);
            Judge.require(group.longestOutageMillis(1_000) < 500, "no progress after the faults ended");
            group.settle();
        } catch (AssertionError | RuntimeException e) {
            failure = e.toString();
        }
        return new Run(
                seed,
                failure,
                judge.lastAcknowledgedWrite(),
                judge.reads(),
                judge.fenced(),
                judge.elections(),
                nemesis.disksLost(),
                nemesis.disksRefused(),
                group.snapshots());
    }
}
