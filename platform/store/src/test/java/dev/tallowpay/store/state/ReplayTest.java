package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.LocalSegment;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.table.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applying depends only on the log. Whatever a replica happens to hold, it gives the leader's answers, seals the leader's
 * bytes and has the leader's digests. None of the followers can read the archive. More seeds: {@code -Dreplay.seeds=50}.
 */
class ReplayTest {
    private static final int STEPS = 1_000;

    private enum Follower {
        /** It has the least memory, so it flushes all the time and caches little. */
        SMALL,
        /** It is catching up, so its seals end long after they began, and it keeps their segments in memory. */
        BEHIND,
        /** It crashes and stops often, and now and then goes on from a snapshot of its own. */
        RESTARTING
    }

    static Stream<Arguments> logs() {
        return LongStream.rangeClosed(1, Long.getLong("replay.seeds", 1))
                .boxed()
                .flatMap(seed -> Stream.of(
                        Arguments.of(seed, KnownCommands.NEWEST_FORMAT, false),
                        Arguments.of(seed, KnownCommands.MARKET_FORMAT, true)));
    }

    /** @param asReleased the log is one of 0.6.0, whose leaders left out a sale that was archived, and said nothing of it */
    @ParameterizedTest(name = "seed {0}, format {1}")
    @MethodSource("logs")
    void replicasThatHoldDifferentThingsApplyOneLogAlike(long seed, int format, boolean asReleased, @TempDir Path dir)
            throws IOException {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        try (BusyShards shards = new BusyShards(dir, random, format, asReleased)) {
            shards.run(STEPS);
            for (BusyShards.Led led : shards.all()) {
                List<Digest> digests = Plants.scan(led.leader.state());
                for (Follower kind : Follower.values()) {
                    Path folder = dir.resolve(kind + "-" + led.number);
                    assertThat(follow(led, kind, folder, format, random))
                            .as("%s of shard %s", kind, led.number)
                            .isNotEmpty()
                            .isEqualTo(digests);
                }
            }
            assertThat(shards.all().stream()
                            .flatMap(led -> led.log.stream())
                            .flatMap(entry -> entry.answers().stream()))
                    .as("late captures")
                    .anyMatch(answer -> answer.getDecision().getDeclined().getReason() == Decline.Reason.HOLD_ENDED);
        }
    }

    private static List<Digest> follow(BusyShards.Led led, Follower kind, Path folder, int format, Random random)
            throws IOException {
        AtomicLong shown = new AtomicLong(kind == Follower.BEHIND ? 0 : Long.MAX_VALUE);
        MemoryBudget memory = kind == Follower.SMALL ? new MemoryBudget(1 << 14, 0, 1 << 16, 1 << 20) : Replica.ROOMY;
        try (Replica replica = new Replica(folder, led.number, BusyShards.FOUNDERS, memory, showing(shown))) {
            replica.stamp(format);
            StateMachine state = replica.state();
            for (int upsets = 0; state.appliedIndex() < led.log.size(); ) {
                BusyShards.Logged logged = led.log.get((int) state.appliedIndex());
                boolean answers = random.nextInt(4) > 0;
                List<byte[]> given = replica.apply(logged.entry(), answers);
                if (answers) {
                    assertThat(given.stream().map(Replica::response).map(ReplayTest::withoutMove))
                            .as("%s at entry %s", kind, logged.entry().index())
                            .containsExactlyElementsOf(logged.answers().stream()
                                    .map(ReplayTest::withoutMove)
                                    .toList());
                }
                if (kind == Follower.SMALL) {
                    state.maintain();
                    compareAndDrop(led, state.history().orElseThrow());
                } else if (kind == Follower.BEHIND && random.nextInt(200) == 0) {
                    shown.set(Math.max(shown.get(), logged.searchableBefore()));
                } else if (kind == Follower.RESTARTING && random.nextInt(100) == 0) {
                    upset(state, upsets++, folder.resolveSibling("snapshot"));
                }
            }
            shown.set(Long.MAX_VALUE);
            List<Digest> digests = Plants.scan(state);
            compareAndDrop(led, state.history().orElseThrow());
            return digests;
        }
    }

    /** Only a leader has a copy under way, and tells of it. */
    private static Answer withoutMove(Answer answer) {
        return answer.getMove().hasReceipt()
                ? answer
                : answer.toBuilder().clearMove().build();
    }

    private static void upset(StateMachine state, int turn, Path snapshot) throws IOException {
        switch (turn % 3) {
            case 0 -> state.close();
            case 1 -> state.abandon();
            default -> {
                state.checkpoint(snapshot);
                state.restore(snapshot, () -> false);
                return;
            }
        }
        state.reopen();
    }

    private static void compareAndDrop(BusyShards.Led led, History history) throws IOException {
        for (LocalSegment segment : history.localSegments()) {
            if (segment.record().hasObject()) {
                assertThat(led.archived(segment)).as("segment %s", segment.id()).isTrue();
                history.dropLocalCopy(segment.id());
                history.awaitChanges();
            }
        }
    }

    /** A history that admits to no more seals than this. */
    private static Histories showing(AtomicLong sealedBefore) {
        return (folder, saved, budget) -> {
            History history = Histories.with(SectionSource.NONE).open(folder, saved, budget);
            return PromptHistory.proxy(
                    History.class,
                    (_, method, arguments) -> method.getName().equals("searchableBefore")
                            ? Math.min(sealedBefore.get(), history.searchableBefore())
                            : PromptHistory.call(history, method, arguments));
        };
    }
}
