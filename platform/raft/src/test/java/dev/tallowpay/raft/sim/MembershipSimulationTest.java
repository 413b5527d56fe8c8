package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults while replicas are voted out, taken back, moved and replaced. */
class MembershipSimulationTest {

    private static final Map<String, ToLongFunction<Reseating>> COUNTS = new TreeMap<>(Map.of(
            "writes", Reseating::writes,
            "changes", Reseating::changes,
            "moves", Reseating::moves,
            "replacements", Reseating::replacements,
            "replacements in a pair", Reseating::forced,
            "disks lost", Reseating::disksLost,
            "disks lost during a replacement", Reseating::disksLostInReplace,
            "disks refused", Reseating::disksRefused));

    @Test
    void noChangeOfMembersLosesAWriteAndEverySeatEndsHeld() {
        List<Reseating> runs = LongStream.range(Seeds.FIRST, Seeds.FIRST + Seeds.COUNT)
                .parallel()
                .mapToObj(Reseating::run)
                .toList();

        assertThat(runs.stream().filter(run -> !run.failure().isEmpty()).limit(10))
                .as("replay one with -Dsim.seeds=1 -Dsim.first=SEED")
                .isEmpty();
        COUNTS.forEach((name, count) -> {
            long total = runs.stream().mapToLong(count).sum();
            System.out.printf("%d seeds: %d %s%n", Seeds.COUNT, total, name);
            assertThat(total).as(name).isGreaterThanOrEqualTo(Seeds.COUNT / 50);
        });
    }

    @ParameterizedTest
    @MethodSource("bugs")
    void itFindsAPlantedBug(Mutant mutant, @TempDir Path scratch) throws Exception {
        Seeds.mustFind(mutant, Reseating.class, scratch);
    }

    static List<Mutant> bugs() {
        return List.of(
                new Mutant(
                        "a replica that starts believes its own membership",
                        "Rejoin",
                        ".filter(_ -> conflict.isEmpty())",
                        ".filter(_ -> false)"),
                new Mutant("a witness need not report", "Rejoin", "latest.members()", "latest.voters()"),
                new Mutant(
                        "an empty disk never votes, even in a pair",
                        "Rejoin",
                        "latest.isPair() && emptyPeers == 0",
                        "false"),
                new Mutant(
                        "a learner gets its vote in one step",
                        "Seating",
                        "current.withWitness(feed.follower())",
                        "current.isPair() ? current.withVoter(feed.follower()) : current.withWitness(feed.follower())"),
                new Mutant(
                        "a voter leaves in one step",
                        "Seating",
                        "current.withWitness(feed.follower())",
                        "current.isPair() ? current.withWitness(feed.follower()) : current.withWitness(feed.follower()).withoutWitness()"),
                new Mutant("a fenced holder is taken back", "Seating", "log.membership().fences(holder)", "false"),
                new Mutant(
                        "a change does not wait for the last",
                        "Leader",
                        "log.membership().at().index() <= log.commit()",
                        "true"),
                new Mutant(
                        "a change does not wait for the term's first entry",
                        "Leader",
                        "seatingDue && serving()",
                        "seatingDue"),
                new Mutant(
                        "a pair commits on the follower's disk alone",
                        "Leader",
                        "voters.size() == 2 ? voters.getLast().match() : 0",
                        "voters.getLast().match()"),
                new Mutant("a learner's copy counts", "Followers", "membership.votes(feed.follower())", "true"),
                new Mutant(
                        "a learner gets what is not committed",
                        "Followers",
                        "feed.flush(log.commit(), 0)",
                        "feed.flush(log.last().index(), 0)"),
                new Mutant("writes go on while there is a witness", "Raft", " && !log.membership().hasWitness()", ""),
                new Mutant("a replica without a vote stands", "Member", "membership.votes(config.self()) && ", ""),
                new Mutant(
                        "an overwritten change stays in force",
                        "RaftLog",
                        "memberships.forgetAfter(stillDurable);",
                        ""),
                new Mutant("the membership goes with the log", "Marks", ".setMembers(committed.toWire())", ""),
                new Mutant(
                        "a survivor passes over the witness",
                        "DeclaredLoss",
                        "if (membership.hasWitness())",
                        "if (false)"),
                new Mutant(
                        "a survivor's new partner is not put in the log",
                        "Leader",
                        "electors.equals(log.membership())",
                        "true"));
    }
}
