package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults in groups of five, and in groups that grow and shrink between one, three and five. */
class QuorumSimulationTest {
    private static final long SEEDS_BY_DEFAULT = 100;
    private static final long SEEDS = Long.getLong("sim.seeds", SEEDS_BY_DEFAULT);

    @Test
    void fiveLoseNoWriteAndRecoverWithoutOneOfThem() {
        assertAllPass(SEEDS, Five::failureOf);
    }

    @Test
    void fiveThatWaitForEveryReportSurviveTwoLostDisksAtATime() {
        Layout patient = Layout.listed(5).withPatience(Duration.ofDays(1)).withLostDisks(2);
        assertAllPass(SEEDS / 4, seed -> Five.failureOf(seed, patient, false));
    }

    @Test
    void growingAndShrinkingLoseNoWriteAndEndWithTheWantedVoters() {
        assertAllPass(SEEDS, Resizing::failureOf);
    }

    @ParameterizedTest
    @MethodSource("bugsOfFive")
    void itFindsAPlantedBugOfFive(Mutant mutant, @TempDir Path scratch) throws Exception {
        Seeds.mustFind(mutant, Five.class, SEEDS_BY_DEFAULT, scratch);
    }

    @ParameterizedTest
    @MethodSource("bugsOfResizing")
    void itFindsAPlantedBugOfResizing(Mutant mutant, @TempDir Path scratch) throws Exception {
        Seeds.mustFind(mutant, Resizing.class, SEEDS_BY_DEFAULT, scratch);
    }

    static List<Mutant> bugsOfFive() {
        String oneFewer = "followers.all().stream().mapToLong(FollowerProgress::%s).max().orElse(0)";
        return List.of(
                new Mutant(
                        "two of five commit",
                        "Leader",
                        "followers.onQuorum(log.durable(), FollowerProgress::match)",
                        "Math.min(log.durable(), " + oneFewer.formatted("match") + ")"),
                new Mutant(
                        "two of five confirm a read",
                        "Leader",
                        "followers.onQuorum(readRound, FollowerProgress::echoedRound)",
                        oneFewer.formatted("echoedRound")),
                new Mutant(
                        "two of five elect",
                        "Election",
                        "member.electedBy(votes)",
                        "Optional.of(log.membership()).filter(_ -> !votes.isEmpty())"),
                new Mutant(
                        "two pre-votes of five raise the term",
                        "Election",
                        "member.electedBy(preVotes).isPresent()",
                        "!preVotes.isEmpty()"),
                new Mutant("two reports of four will do", "Quorum", "> voters.size() - ", ">= voters.size() - "),
                new Mutant("the barrier is one term too low", "TermBarrier", "goal = asked + 1;", "goal = asked;"),
                new Mutant(
                        "reports from before the barrier count",
                        "TermBarrier",
                        "said.report().getBarrierTerm() >= asked",
                        "true"),
                new Mutant("a silent member is always awaited", "Rejoin", "&& suffice(answering)", "&& false"));
    }

    static List<Mutant> bugsOfResizing() {
        return List.of(
                new Mutant(
                        "a joint quorum leaves out the larger half",
                        "Membership",
                        "List.of(voters, members())",
                        "List.of(voters)"),
                new Mutant(
                        "a joint quorum leaves out the smaller half",
                        "Membership",
                        "List.of(voters, members())",
                        "List.of(members())"));
    }

    private static void assertAllPass(long seeds, LongFunction<String> failureOf) {
        List<String> failures = LongStream.range(Seeds.FIRST, Seeds.FIRST + Math.max(1, seeds))
                .parallel()
                .mapToObj(seed -> seed + ": " + failureOf.apply(seed))
                .filter(outcome -> !outcome.endsWith(": "))
                .toList();
        assertThat(failures.stream().limit(10))
                .as("%s fail; replay one with -Dsim.seeds=1 -Dsim.first=SEED", failures.size())
                .isEmpty();
    }

    static final class Five {
        private Five() {}

        static String failureOf(long seed) {
            // A replica that starts does without a silent one after a fifteenth of this.
            Duration patience = Duration.ofSeconds(seed % 4 == 0 ? 30 : 12);
            return failureOf(seed, Layout.listed(5).withPatience(patience), seed % 3 == 1);
        }

        static String failureOf(long seed, Layout layout, boolean oneStaysDead) {
            Group group = new Group(seed, seed % 2 == 0 ? 0 : 0.3, layout);
            Nemesis nemesis = new Nemesis(group, seed % 3 == 0 && layout.lostDisks() == 1);
            nemesis.fillDisks();
            try {
                nemesis.strike(100);
                nemesis.relent();
                if (oneStaysDead) {
                    nemesis.killOneForGood();
                }
                group.world().runFor(16_000);
                Judge.require(group.longestOutageMillis(1_000) < 500, "no progress after the faults ended");
                group.settle();
                return "";
            } catch (AssertionError | RuntimeException e) {
                return e.toString();
            }
        }
    }

    static final class Resizing {
        private static final List<Integer> FOUNDERS = List.of(3, 5, 3, 5, 5, 1, 3);

        private Resizing() {}

        static String failureOf(long seed) {
            return ChangingMembers.run(seed, Layout.listed(FOUNDERS.get((int) (seed % FOUNDERS.size()))))
                    .failure();
        }
    }
}
