package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random faults in groups of five, and in groups that grow and shrink between one, three and five. */
class QuorumSimulationTest {
    @Test
    void fiveLoseNoWriteAndRecoverWithoutOneOfThem() {
        assertAllPass(Seeds.COUNT / 4, Five::failureOf);
    }

    @Test
    void fiveThatWaitForEveryReportSurviveTwoLostDisksAtATime() {
        Layout patient = Layout.listed(5).withPatience(Duration.ofDays(1)).withLostDisks(2);
        assertAllPass(Seeds.COUNT / 10, seed -> Five.failureOf(seed, patient, false));
    }

    @Test
    void growingAndShrinkingLoseNoWriteAndEndWithTheWantedVoters() {
        assertAllPass(Seeds.COUNT / 4, Resizing::failureOf);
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
