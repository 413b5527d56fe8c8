package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The shipped core under random faults. */
class SimulationTest {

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
        List<Run> runs = runAll(Seeds.FIRST, Seeds.COUNT);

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
        List<Run> runs = runAll(0, 100);

        assertThat(List.<ToLongFunction<Run>>of(
                        Run::writes, Run::reads, Run::fenced, Run::elections, Run::disksLost, Run::snapshots))
                .allSatisfy(count -> assertThat(total(runs, count)).isGreaterThan(100));
    }

    @Test
    void withoutTheRejoinRuleAnAcknowledgedWriteIsLost(@TempDir Path scratch) throws Exception {
        Seeds.mustFind(askingOnly("nobody", "false"), LostWrites.class, scratch);
    }

    @Test
    void askingOnlyAMajorityIsNotEnough(@TempDir Path scratch) throws Exception {
        Seeds.mustFind(askingOnly("one peer", "from == (self + 1) % 3"), LostWrites.class, scratch);
    }

    /** All other peers seem to have answered, with nothing that it does not know. */
    private static Mutant askingOnly(String whom, String asked) {
        return new Mutant(
                "a replica that starts asks " + whom,
                "Rejoin",
                "reports.credible(own, member.loss(), majority);",
                "reports.credible(own, member.loss(), majority);"
                        + " for (int from : member.host().peers()) if (!(" + asked + ")) heard.put(from,"
                        + " new Heard(0, report(false).setBlank(true).build()));");
    }

    /** The same runs, in which only the damage itself counts. */
    static final class LostWrites {
        private LostWrites() {}

        static String failureOf(long seed) {
            Group group = group(seed);
            group.judge().awaitDamage();
            Run run = run(seed, group, new Nemesis(group, false));
            return run.lostAWrite() ? run.failure() : "";
        }
    }

    @Test
    void aForeignDiskIsRefusedAndLosesNothing() {
        List<Run> runs = runWithForeignDisks(Seeds.FIRST, Seeds.COUNT / 2, _ -> {});

        assertThat(runs.stream().filter(run -> !run.failure().isEmpty()).limit(10))
                .isEmpty();
        assertThat(total(runs, Run::disksRefused)).isGreaterThan(runs.size());
        System.out.printf("%d seeds: %d foreign disks refused%n", runs.size(), total(runs, Run::disksRefused));
    }

    @Test
    void withoutTheCheckOfIdentityAForeignDiskLosesAnAcknowledgedWrite() {
        List<Run> runs = runWithForeignDisks(0, 300, group -> {
            group.hideAncestry();
            group.judge().awaitDamage();
        });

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
                    Group group = group(seed);
                    change.accept(group);
                    return run(seed, group, new Nemesis(group, true));
                })
                .toList();
    }

    @ParameterizedTest
    @MethodSource("bugs")
    void itFindsAPlantedBug(Mutant mutant, @TempDir Path scratch) throws Exception {
        Seeds.mustFind(mutant, SimulationTest.class, scratch);
    }

    static List<Mutant> bugs() {
        return List.of(
                new Mutant(
                        "vote not spent",
                        "Rejoin",
                        "Ballot.SPENT",
                        "highestTerm == log.term() ? log.ballot().votedFor() : Ballot.NOBODY"),
                new Mutant("term not adopted", "Rejoin", "Math.max(reported, ", "Math.max(0, "),
                new Mutant("votes below the floor", "Rejoin", " && candidate.covers(floor)", ""),
                new Mutant("stands below the floor", "Election", "rejoin.caughtUp()", "rejoin.informed()"),
                new Mutant("caught up before the term is synced", "Rejoin", "log.durableTerm() >= highestTerm && ", ""),
                new Mutant("old reports count", "Rejoin", "report.getIncarnation() == member.incarnation()", "true"),
                new Mutant("old votes count", "Election", "vote.getIncarnation() != member.incarnation()", "false"),
                new Mutant("votes twice", "Election", "votedFor == Ballot.NOBODY || votedFor == from", "true"),
                new Mutant("follower acks before sync", "Follower", "Math.min(verified, log.durable())", "verified"),
                new Mutant(
                        "leader counts itself before sync",
                        "Leader",
                        "onQuorum(log.durable(),",
                        "onQuorum(log.last().index(),"),
                new Mutant("commits earlier terms by count", "Leader", "onQuorum >= openingIndex", "true"),
                new Mutant("match never goes back", "FollowerProgress", "match = 0;", ""),
                new Mutant(
                        "reads unconfirmed",
                        "Leader",
                        "followers.onQuorum(readRound, FollowerProgress::echoedRound)",
                        "readRound"),
                new Mutant(
                        "no fence",
                        "fence/Fence",
                        "batch.getLogTimeMicros() < batch.getDeadlineMicros(command)",
                        "true"),
                new Mutant(
                        "a leader reports only what is durable", "Rejoin", "leads ? log.last()", "false ? log.last()"),
                new Mutant(
                        "a report leaves out what is committed",
                        "Rejoin",
                        "Math.max(log.durable(), log.commit())",
                        "Math.max(log.durable(), log.base().index())"));
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(7)).isEqualTo(run(7));
    }

    private static long total(List<Run> runs, ToLongFunction<Run> count) {
        return runs.stream().mapToLong(count).sum();
    }

    private static List<Run> runAll(long first, long seeds) {
        return LongStream.range(first, first + seeds)
                .parallel()
                .mapToObj(seed -> run(seed))
                .toList();
    }

    /** For {@link Mutant}, which calls it in another class loader. */
    static String failureOf(long seed) {
        return run(seed).failure();
    }

    private static Run run(long seed) {
        Group group = group(seed);
        return run(seed, group, new Nemesis(group, false));
    }

    private static Group group(long seed) {
        return new Group(seed, seed % 2 == 0 ? 0 : 0.3, Layout.SHARD);
    }

    static Run run(long seed, Group group, Nemesis nemesis) {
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
