package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.AMPLE;
import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.replica.TestShard.increment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.state.Build;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ReplicaTest {
    private static final Duration SEVERAL_ELECTION_TIMEOUTS = Duration.ofSeconds(2);

    private final TestShard shard;

    ReplicaTest(@TempDir Path folder) throws IOException {
        shard = new TestShard(folder);
    }

    @AfterEach
    void stop() throws IOException {
        shard.close();
    }

    @Test
    void writesThatArriveTogetherShareAnEntry() {
        TestReplica leader = shard.steadyLeader();
        long before = (long) leader.status("commit");

        List<Reply> replies = join(leader.onLoop(() -> send(leader, 500)));

        assertThat(replies).hasOnlyElementsOfType(Reply.Answer.class);
        assertThat((long) leader.status("commit") - before).isLessThan(50);
        assertThat(shard.count()).isEqualTo(500);
    }

    @Test
    void aFollowerRefusesWritesAndReads() {
        TestReplica follower = shard.others(shard.steadyLeader()).getFirst();

        assertThat(follower.call(increment("k"), AMPLE).join()).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
        assertThat(follower.call(TestShard.READ, AMPLE).join()).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
        assertThat(shard.count()).isZero();
    }

    @Test
    void anExpiredWriteIsNeverAppended() {
        TestReplica leader = shard.steadyLeader();
        AtomicInteger appends = new AtomicInteger();
        leader.observer = (_, _, _) -> appends.incrementAndGet();

        assertThat(leader.call(increment("k"), Duration.ZERO).join()).isEqualTo(new Reply.Refused(Cause.EXPIRED));
        assertThat(appends).hasValue(0);
        assertThat(shard.count()).isZero();
    }

    @Test
    void theWritesBeforeAnExpiredOneAndThoseThatItsRefusalBringsAreEachAppendedOnce() {
        TestReplica leader = shard.steadyLeader();
        shard.ask(increment("warm"));
        AtomicInteger appends = new AtomicInteger();
        leader.observer = (_, _, _) -> appends.incrementAndGet();
        Supplier<List<CompletableFuture<Reply>>> many = () -> IntStream.range(0, 100)
                .mapToObj(i -> leader.callNow(increment("after" + i), AMPLE))
                .toList();

        List<Reply> brought = join(leader.onLoop(() -> {
                    var _ = leader.callNow(increment("first"), AMPLE);
                    return leader.callNow(increment("late"), Duration.ZERO).thenApply(_ -> many.get());
                })
                .join());

        assertThat(brought).hasOnlyElementsOfType(Reply.Answer.class);
        assertThat(appends).hasValue(101);
        assertThat(shard.count()).isEqualTo(102);
    }

    @Test
    void aWriteThatExpiresBetweenTheCheckAndTheAppendIsFencedOnEveryReplica() {
        TestReplica leader = shard.steadyLeader();
        shard.ask(increment("warm"));
        AtomicInteger appends = new AtomicInteger();
        leader.observer = (_, context, _) -> {
            appends.incrementAndGet();
            while (!context.deadline().expiredAt(System.nanoTime())) {
                LockSupport.parkNanos(1_000_000);
            }
        };

        // On a slow machine the write may expire before the check, which is not the case under test.
        for (int tries = 0; tries < 50 && appends.get() == 0; tries++) {
            assertThat(leader.call(increment("late"), Duration.ofMillis(100)).join())
                    .isEqualTo(new Reply.Refused(Cause.EXPIRED));
        }

        assertThat(appends).hasValue(1);
        assertThat(shard.count()).isEqualTo(1);
        shard.allowElections();
        leader.stop();
        assertThat(shard.count()).isEqualTo(1);
    }

    @Test
    void aNewLeaderWithMuchToApplyHandsOverToAFollowerThatIsReady() {
        TestReplica old = shard.steadyLeader();
        TestReplica firstInLine = shard.replicas().get((old.self().index() + 1) % 3);
        CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
        firstInLine.beforeState = _ -> caughtUp.join();
        try {
            shard.ask(increment("k"));
            eventually().until(() -> firstInLine.status("commit").equals(old.status("commit")));
            old.isolated = true;
            shard.allowElections();

            assertThat(shard.count()).isEqualTo(1);
        } finally {
            caughtUp.complete(true);
        }
    }

    @Test
    void aLeaderThatIsCutOffAnswersNothingAndCallsItsWriteUnknown() {
        TestReplica old = shard.steadyLeader();
        AtomicInteger appends = new AtomicInteger();
        old.observer = (_, _, _) -> appends.incrementAndGet();
        old.isolated = true;

        CompletableFuture<Reply> write = old.call(increment("stranded"), AMPLE);
        CompletableFuture<Reply> read = old.call(TestShard.READ, AMPLE);
        eventually().until(() -> appends.get() > 0);
        shard.allowElections();

        assertThat(write.join()).isEqualTo(new Reply.Unknown(Cause.UNAVAILABLE));
        assertThat(read.join()).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
        shard.ask(increment("elsewhere"));
        old.isolated = false;
        eventually().until(() -> old.status("applied").equals(shard.leader().status("applied")));
        assertThat(shard.count()).isEqualTo(1);
    }

    @Test
    void nothingIsAcknowledgedWhileTwoDisksAreFullAndWritesResumeWhenThereIsSpace() {
        TestReplica leader = shard.steadyLeader();
        List<TestReplica> followers = shard.others(leader);
        followers.forEach(follower -> follower.diskFull = true);

        CompletableFuture<Reply> write = leader.call(increment("k"), AMPLE);
        assertLeadsOnBesideFullDisks(leader);
        assertThat(shard.count()).isZero();
        assertThat(write).isNotDone();

        followers.getFirst().diskFull = false;
        assertThat(write.join()).isInstanceOf(Reply.Answer.class);
    }

    @Test
    void aLeaderWithAFullDiskHandsOver() {
        TestReplica old = shard.leader();
        old.diskFull = true;
        shard.ask(increment("a"));

        eventually().until(() -> !shard.leader().equals(old));
        shard.ask(increment("b"));
        assertThat(shard.count()).isEqualTo(2);
    }

    @Test
    void theBacklogIsBoundedAndWhatItRefusesNeverApplies() {
        TestReplica leader = shard.steadyLeader();

        shard.replicas().forEach(replica -> replica.diskFull = true);
        List<CompletableFuture<Reply>> writes = send(leader, Backlog.SMALL_HEAP_REQUESTS + 100);
        writes.getLast().join();
        shard.replicas().forEach(replica -> replica.diskFull = false);
        List<Reply> replies = join(writes);

        assertThat(replies.subList(Backlog.SMALL_HEAP_REQUESTS, replies.size()))
                .containsOnly(new Reply.Refused(Cause.OVERLOADED));
        assertCountMatches(replies);
    }

    @Test
    void writesThatExpireWhileTwoDisksAreFullLeaveTheBacklog() {
        TestReplica leader = shard.steadyLeader();
        AtomicInteger appends = new AtomicInteger();
        leader.observer = (_, _, _) -> appends.incrementAndGet();
        shard.others(leader).forEach(follower -> follower.diskFull = true);
        for (int i = 1; i <= Writes.MAX_UNCOMMITTED_ENTRIES; i++) {
            leader.call(increment("stuck" + i), AMPLE);
            int expected = i;
            eventually().until(() -> appends.get() == expected);
        }
        assertLeadsOnBesideFullDisks(leader);

        CompletableFuture<Reply> waiting = leader.call(increment("k"), Duration.ofMillis(100));

        assertThat(waiting).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(new Reply.Refused(Cause.EXPIRED));
        assertThat(leader.status("backlog")).isEqualTo(Writes.MAX_UNCOMMITTED_ENTRIES);
    }

    @Test
    void aCrowdOfLargeReadsIsAnsweredOnlyAsFarAsThereIsMemory() {
        TestReplica leader = shard.steadyLeader();
        shard.ask(Build.write("shopper:bob", "long", Build.payment("merchant:m", 1, "x".repeat(100_000))));
        Request page = Build.events("shopper:bob", 0, 1);

        List<Reply> replies = join(leader.onLoop(() -> IntStream.range(0, 1_000)
                .mapToObj(_ -> leader.call(page, AMPLE))
                .toList()));

        assertThat(replies.stream().filter(Reply.Answer.class::isInstance).count())
                .isBetween(10L, 500L);
        assertThat(replies)
                .filteredOn(reply -> !(reply instanceof Reply.Answer))
                .containsOnly(new Reply.Refused(Cause.OVERLOADED));
    }

    @Test
    void aStoppingLeaderLeavesNoWriteUnknown() {
        TestReplica leader = shard.steadyLeader();
        shard.ask(increment("k0"));
        List<CompletableFuture<Reply>> writes = leader.onLoop(() -> send(leader, 200));
        var _ = CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
                .thenRun(shard::allowElections);

        leader.stop();

        assertThat(join(writes)).hasOnlyElementsOfType(Reply.Answer.class);
        assertThat(shard.count()).isEqualTo(200);
    }

    @Test
    void aStoppingLeaderGivesItsWritesASecondToCommit() {
        TestReplica leader = shard.steadyLeader();
        shard.ask(increment("k0"));
        shard.others(leader).forEach(follower -> follower.diskFull = true);
        List<CompletableFuture<Reply>> writes = leader.onLoop(() -> send(leader, 200));
        CompletableFuture<?> stopped = CompletableFuture.runAsync(leader::stop, Thread.ofPlatform()::start);
        eventually().until(() -> !leader.serving());

        shard.skip(Duration.ofMillis(999));
        AtomicInteger heartbeats = shard.others(leader).getFirst().appendsHeard;
        heartbeats.set(0);
        eventually().until(() -> stopped.isDone() || heartbeats.get() > 3);
        shard.others(leader).forEach(follower -> follower.diskFull = false);

        assertThat(join(writes)).hasOnlyElementsOfType(Reply.Answer.class);
        shard.allowElections();
        stopped.join();
        assertThat(shard.count()).isEqualTo(200);
    }

    @Test
    void anEmptyReplicaIsRebuiltFromASnapshotAndCanThenLead() throws IOException {
        TestReplica victim = shard.others(shard.leader()).getFirst();
        AtomicInteger written = outgrowTheLog();
        victim.stop();
        Folders.delete(shard.dataDir(victim.self()));

        TestReplica rebuilt = shard.restart(victim);
        eventually().until(() -> !rebuilt.status("role").equals("rejoining"));
        eventually().until(() -> {
            TestReplica leader = shard.leader();
            if (!leader.equals(rebuilt)) {
                // With its log behind, the third replica cannot win the election.
                TestReplica third = shard.others(rebuilt).stream()
                        .filter(other -> !other.equals(leader))
                        .findAny()
                        .orElseThrow();
                third.isolated = true;
                shard.ask(increment("k" + written.incrementAndGet()));
                leader.isolated = true;
                third.isolated = false;
                shard.leader();
                leader.isolated = false;
            }
            return leader.equals(rebuilt);
        });

        assertThat(shard.count()).isEqualTo(written.get());
    }

    @Test
    void aSnapshotThatCannotBeInstalledIsFetchedAgain() {
        TestReplica victim = shard.others(shard.leader()).getFirst();
        AtomicInteger installs = new AtomicInteger();
        victim.beforeState = method -> {
            if (method.equals("restore") && installs.incrementAndGet() == 1) {
                throw new IOException("No space left on device");
            }
        };
        victim.isolated = true;
        outgrowTheLog();
        victim.isolated = false;

        eventually().until(() -> victim.status("applied").equals(shard.leader().status("applied")));
        assertThat(installs).hasValueGreaterThan(1);
    }

    /** It can acknowledge no write meanwhile, so restarting another replica would stop the shard. */
    @Test
    void aFollowerThatNeedsASnapshotIsNotReadyUntilItIsBackOnTheLog() {
        TestReplica victim = shard.others(shard.leader()).getFirst();
        eventually().until(victim::ready);
        AtomicInteger installs = new AtomicInteger();
        victim.beforeState = method -> {
            if (method.equals("restore")) {
                installs.incrementAndGet();
                throw new IOException("No space left on device");
            }
        };
        victim.isolated = true;
        outgrowTheLog();
        victim.isolated = false;

        eventually().until(() -> installs.get() > 0);
        assertThat(victim.ready()).isFalse();

        victim.beforeState = _ -> {};
        eventually().until(victim::ready);
        assertThat(victim.status("fetching_snapshot")).isEqualTo(false);
    }

    @Test
    void aSnapshotThatIsNotAtItsAnnouncedEntryIsNotInstalled() {
        TestReplica victim = shard.others(shard.leader()).getFirst();
        AtomicInteger received = new AtomicInteger();
        AtomicInteger installs = new AtomicInteger();
        victim.beforeState = method -> {
            received.addAndGet(method.equals("indexOf") ? 1 : 0);
            installs.addAndGet(method.equals("restore") ? 1 : 0);
        };
        victim.snapshotsFallShortBy = 1;
        victim.isolated = true;
        outgrowTheLog();
        victim.isolated = false;

        eventually().until(() -> received.get() > 1 || installs.get() > 0);
        assertThat(installs).hasValue(0);
        victim.snapshotsFallShortBy = 0;
        eventually().until(() -> victim.status("applied").equals(shard.leader().status("applied")));
    }

    @Test
    void aReplicaStoppedInTheMiddleOfAnApplyAnswersItsCallers() {
        TestReplica leader = shard.steadyLeader();
        CompletableFuture<Boolean> applying = new CompletableFuture<>();
        CompletableFuture<Boolean> gaveUpWaiting = new CompletableFuture<>();
        leader.beforeState = method -> {
            if (method.equals("apply")) {
                applying.complete(true);
                gaveUpWaiting.join();
            }
        };
        CompletableFuture<Reply> write = leader.call(increment("k"), AMPLE);
        applying.join();
        shard.allowElections();

        CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(() -> gaveUpWaiting.complete(true));
        leader.stop();

        assertThat(write).as("a node exits only once every call is answered").isCompleted();
        assertCountMatches(List.of(write.join()));
    }

    /** Writes until no replica that is in touch has the log's beginning, and returns how many writes that took. */
    private AtomicInteger outgrowTheLog() {
        AtomicInteger written = new AtomicInteger();
        eventually().until(() -> {
            shard.ask(increment("k" + written.incrementAndGet()));
            return shard.replicas().stream()
                    .noneMatch(replica -> !replica.isolated
                            && Files.exists(shard.dataDir(replica.self()).resolve("log/0000000000000001.log")));
        });
        return written;
    }

    private void assertLeadsOnBesideFullDisks(TestReplica leader) {
        eventually()
                .until(() ->
                        shard.others(leader).stream().allMatch(follower -> (boolean) follower.status("disk_failing")));
        shard.assertLeadsFor(leader, SEVERAL_ELECTION_TIMEOUTS);
    }

    private void assertCountMatches(List<Reply> replies) {
        long answered = replies.stream().filter(Reply.Answer.class::isInstance).count();
        long unknown = replies.stream().filter(Reply.Unknown.class::isInstance).count();
        assertThat(shard.count()).isBetween(answered, answered + unknown);
    }

    private static List<CompletableFuture<Reply>> send(TestReplica replica, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> replica.call(increment("k" + i), AMPLE))
                .toList();
    }

    private static List<Reply> join(List<CompletableFuture<Reply>> replies) {
        return replies.stream().map(CompletableFuture::join).toList();
    }
}
