package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.replica.TestShard.increment;
import static dev.tallowpay.store.state.Build.tick;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Landmark;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster's only group, whose data folders go back to copies. */
@Execution(ExecutionMode.CONCURRENT)
class WatermarkTest {
    @TempDir
    Path copies;

    private TestShard shard;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        shard = new TestShard(folder);
        assertThat(write("kept")).isEqualTo(Outcome.APPLIED);
        restartAll(replica -> copy(replica, "old"));
    }

    @AfterEach
    void stop() throws IOException {
        shard.close();
    }

    @Test
    void aLostKeyIsNotPaidAgainUntilTheLossIsAccepted() throws IOException {
        write("lost");
        awaitLossGauge(0);
        restartAll(replica -> putBack(replica, "old"));
        for (int start = 0; start < 2; start++) {
            assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);
            assertThat(write("kept")).isEqualTo(Outcome.APPLIED);
            assertThat(shard.statusOfLeader()).containsKey("history_lost");
            awaitLossGauge(1);
            restartAll(_ -> {});
        }

        awaitLossGauge(1);
        shard.ask(ProbationTest.ACCEPT_LOSS);
        awaitLossGauge(0);
        restartAll(_ -> {});

        assertThat(write("lost")).isEqualTo(Outcome.APPLIED);
        assertThat(shard.count()).isEqualTo(2);
    }

    @Test
    void aReplicaReportsItsWatermarkAndTheEndOfItsLog() {
        shard.count();
        long before = shard.leader().report().getLogEnd().getIndex();
        assertThat(write("second")).isEqualTo(Outcome.APPLIED);

        for (TestReplica replica : shard.replicas()) {
            eventually().untilAsserted(() -> {
                var report = replica.report();
                assertThat(report.getWatermark().getIndex())
                        .isGreaterThan(before)
                        .isLessThanOrEqualTo(report.getLogEnd().getIndex());
            });
        }
    }

    @Test
    void oldDataSaysThatItIsOldAndDeniesNoCredit() throws IOException {
        Request events = Build.events("shopper:ann", 0, 10);
        Request credit = Build.query(Build.about("shopper:ann")
                .setFindCredit(CreditQuery.newBuilder()
                        .setPayer(Build.party("operator:o"))
                        .setSerial(Build.order("shopper:ann", "k").getSerial())));
        write("lost");
        assertThat(shard.ask(events).getFromOldData()).isFalse();

        restartAll(replica -> putBack(replica, "old"));

        assertThat(Outcome.of(shard.ask(credit))).isEqualTo(Outcome.HISTORY_LOST);
        assertThat(shard.ask(events).getFromOldData()).isTrue();
    }

    @Test
    void theNewestDataServesAgainOnceItIsBack() throws IOException {
        write("second");
        restartAll(replica -> copy(replica, "newest"));
        shard.count();
        restartAll(replica -> putBack(replica, "old"));
        assertThat(write("third")).isEqualTo(Outcome.HISTORY_LOST);

        restartAll(replica -> putBack(replica, "newest"));

        assertThat(write("third")).isEqualTo(Outcome.APPLIED);
        assertThat(shard.count()).isEqualTo(3);
    }

    @Test
    void aReplicaThatWentOnFromOldDataDoesNotOverwriteTheNewestThatHadCrashed() throws IOException {
        goOnFromOldData();

        restartAll(replica -> {
            if (replica.self().index() < 2) {
                putBackNewestAsAfterACrash(replica);
            }
        });

        assertThat(write("second")).isEqualTo(Outcome.APPLIED);
        assertThat(shard.count()).isEqualTo(2);
    }

    @Test
    void withoutWatermarksNeitherSideIsOverwritten() throws IOException {
        goOnFromOldData();

        restartAll(replica -> {
            loseWatermark(replica);
            if (replica.self().index() < 2) {
                putBackNewestAsAfterACrash(replica);
                // A power cut can lose this one too.
                Files.deleteIfExists(shard.dataDir(replica.self()).resolve("log/applied"));
            }
        });
        eventually()
                .until(() -> shard.replicas().stream()
                        .anyMatch(
                                replica -> replica.serving() || replica.status().containsKey("problem")));
        assertThat(shard.replicas()).noneMatch(TestReplica::serving);
        restartAll(replica -> {
            if (replica.self().index() == 2) {
                Folders.delete(shard.dataDir(replica.self()));
            }
        });

        assertThat(shard.count()).isEqualTo(2);
    }

    @Test
    void newestDataThatIsPutBackAloneBesideTheRunningForkIsNotOverwritten() throws IOException {
        goOnFromOldData();
        restartAll(this::loseWatermark);
        shard.count();
        awaitFollowers();

        TestReplica stopped = shard.replicas().getFirst();
        stopped.stop();
        putBackNewestAsAfterACrash(stopped);
        TestReplica newest = shard.restart(stopped);

        eventually()
                .until(() -> newest.status().containsKey("problem")
                        || newest.status("role").equals("follower"));
        assertThat(newest.status())
                .hasEntrySatisfying(
                        "problem", said -> assertThat(said).asString().contains("another history"));
    }

    @Test
    void aCallerThatComesLateStopsTheGroupBeforeItsOwnWrite() throws IOException {
        write("lost");
        Landmark lost = landmark();
        putBackWholeHosts("old");

        handBack(lost);

        assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);
    }

    @Test
    void aCallerThatComesAfterTicksStillStopsTheGroup() throws IOException {
        handBack(loseAWriteAndTickToItsPlace());

        assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);
    }

    /** The caller tells it only once, since the next answer gives it a later watermark. */
    @Test
    void aLossThatLaterWritesHaveOvertakenIsRememberedThoughOnlyAFollowerHearsOfIt() throws IOException {
        write("lost");
        Landmark lost = landmark();
        putBackWholeHosts("old");
        for (int round = 0; landmark().term() <= lost.term(); round++) {
            if (round > 0) {
                shard.restart(shard.leader());
            }
            assertThat(write("other" + round)).isEqualTo(Outcome.APPLIED);
            assertThat(write("another" + round)).isEqualTo(Outcome.APPLIED);
        }

        TestReplica follower = shard.others(shard.leader()).getFirst();
        follower.loop().execute(() -> follower.recollections().takeBack(lost));

        awaitLossGauge(1);
        restartAll(_ -> {});
        assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);
        shard.ask(ProbationTest.ACCEPT_LOSS);
        handBack(lost);
        assertThat(write("lost")).isEqualTo(Outcome.APPLIED);
    }

    /** The group must hold the write's term again, which a split vote prevents. */
    private Landmark loseAWriteAndTickToItsPlace() throws IOException {
        for (int attempt = 0; attempt < 20; attempt++) {
            write("lost");
            Landmark lost = landmark();
            putBackWholeHosts("old");
            while (ofLeader("commit") < lost.index()) {
                shard.ask(tick());
            }
            assertThat(shard.count()).isEqualTo(1);
            if (ofLeader("term") == lost.term()) {
                return lost;
            }
            putBackWholeHosts("old");
        }
        throw new IllegalStateException("the group never held the same term again");
    }

    @Test
    void aCallerThatMissedTheAcceptanceStopsNothing() throws IOException {
        Landmark missed = acceptALossThatReachesFurtherThanItsWitnessKnows();

        handBack(missed);

        assertThat(write("accepted")).isEqualTo(Outcome.APPLIED);
        restartAll(_ -> {});
        assertThat(write("restarted")).isEqualTo(Outcome.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "accepted"})
    void aSecondLossIsHeededAndCanBeAccepted(String copy) throws IOException {
        Landmark missed = acceptALossThatReachesFurtherThanItsWitnessKnows();
        restartAll(replica -> copy(replica, "accepted"));
        write("lost again");
        Landmark second = landmark();
        putBackWholeHosts(copy);

        handBack(copy.equals("old") ? missed : second);

        assertThat(write("lost again")).isEqualTo(Outcome.HISTORY_LOST);
        shard.ask(ProbationTest.ACCEPT_LOSS);
        handBack(second);
        assertThat(write("lost again")).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aCallerThatMissedTheLossOfTwoAcceptancesStopsNothing() throws IOException, InterruptedException {
        write("lost");
        Landmark early = landmark();
        Landmark missed = early;
        for (int loss = 0; loss < 2; loss++) {
            putBackWholeHosts("old");
            handBack(missed);
            assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);
            shard.ask(ProbationTest.ACCEPT_LOSS);
            missed = landmark();
        }
        // The leap goes by the real clock, and no operator is quicker than this.
        Thread.sleep(1_100);
        putBackWholeHosts("old");
        handBack(early);
        assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);
        shard.ask(ProbationTest.ACCEPT_LOSS);

        handBack(missed);

        assertThat(write("accepted")).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void anAcceptedLossWouldOutlastAPowerCut() throws IOException {
        write("lost");
        restartAll(replica -> putBack(replica, "old"));
        assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);

        shard.ask(ProbationTest.ACCEPT_LOSS);

        assertThat(shard.replicas()).anyMatch(replica -> replica.synced.contains(watermarkOf(replica)));
    }

    /** The leader that took the first may have died before it had synced or answered. */
    @Test
    void soWouldAnAcceptanceThatIsRepeated() {
        shard.ask(ProbationTest.ACCEPT_LOSS);
        shard.replicas().forEach(replica -> replica.synced.clear());

        shard.ask(ProbationTest.ACCEPT_LOSS);

        assertThat(shard.replicas()).anyMatch(replica -> replica.synced.contains(watermarkOf(replica)));
    }

    /** Leaves a copy of the newest data, which has the key "second". */
    private void goOnFromOldData() throws IOException {
        write("second");
        awaitFollowers();
        restartAll(replica -> {
            copy(replica, "newest");
            putBack(replica, "old");
        });
        assertThat(write("second")).isEqualTo(Outcome.HISTORY_LOST);
        awaitFollowers();
    }

    /** Returns the end of what was lost. */
    private Landmark acceptALossThatReachesFurtherThanItsWitnessKnows() throws IOException {
        write("lost");
        Landmark known = landmark();
        for (int election = 0; election < 4; election++) {
            restartAll(_ -> {});
            write("lost" + election);
        }
        Landmark end = landmark();
        putBackWholeHosts("old");
        handBack(known);
        assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);
        shard.ask(ProbationTest.ACCEPT_LOSS);
        return end;
    }

    /** What the leader tells its callers. */
    private Landmark landmark() {
        TestReplica leader = shard.leader();
        return leader.onLoop(() -> Objects.requireNonNull(leader.recollections().reached()));
    }

    private long ofLeader(String fact) {
        return (Long) shard.statusOfLeader().getOrDefault(fact, 0L);
    }

    private void handBack(Landmark landmark) {
        for (TestReplica replica : shard.replicas()) {
            replica.loop().execute(() -> replica.recollections().takeBack(landmark));
        }
    }

    private void putBackWholeHosts(String name) throws IOException {
        restartAll(replica -> {
            putBack(replica, name);
            loseWatermark(replica);
        });
        shard.count();
    }

    private Path watermarkOf(TestReplica replica) {
        return StoreSettings.in(shard.dataDir(replica.self())).watermark();
    }

    private void loseWatermark(TestReplica replica) throws IOException {
        Files.deleteIfExists(watermarkOf(replica));
    }

    private void putBackNewestAsAfterACrash(TestReplica replica) throws IOException {
        putBack(replica, "newest");
        // Only the log has the last writes.
        Path state = shard.dataDir(replica.self()).resolve("state");
        Folders.delete(state);
        Folders.copy(copies.resolve("old" + replica.self().name()).resolve("state"), state);
    }

    @Test
    void oneWatermarkIsEnoughThoughTheOthersAreDamagedOrGone() throws IOException {
        write("lost");
        long written = (Long) shard.statusOfLeader().getOrDefault("applied", 0L);
        eventually().until(() -> (Long) shard.replicas().get(2).status("applied") >= written);
        restartAll(replica -> {
            putBack(replica, "old");
            Path watermark = StoreSettings.in(shard.dataDir(replica.self())).watermark();
            switch (replica.self().index()) {
                case 0 -> Files.deleteIfExists(watermark);
                case 1 -> Files.writeString(watermark, "\177".repeat(64));
                default -> {}
            }
        });

        assertThat(write("lost")).isEqualTo(Outcome.HISTORY_LOST);
    }

    @Test
    void oldDisksBesideOneThatHasEverythingStopNothing() throws IOException {
        write("second");
        TestReplica whole = shard.leader();
        restartAll(replica -> {
            if (!replica.equals(whole)) {
                putBack(replica, "old");
            }
        });

        assertThat(write("third")).isEqualTo(Outcome.APPLIED);
        assertThat(shard.count()).isEqualTo(3);
    }

    private void awaitLossGauge(int value) {
        eventually().until(() -> shard.leader().gauge("tallowpay_store_history_lost") == value);
    }

    private void awaitFollowers() {
        long applied = (Long) shard.statusOfLeader().getOrDefault("applied", 0L);
        shard.replicas().forEach(replica -> eventually().until(() -> (Long) replica.status("applied") >= applied));
    }

    private interface WhileStopped {
        void with(TestReplica replica) throws IOException;
    }

    private void restartAll(WhileStopped action) throws IOException {
        List<TestReplica> replicas = List.copyOf(shard.replicas());
        replicas.forEach(TestReplica::stop);
        for (TestReplica replica : replicas) {
            action.with(replica);
        }
        replicas.forEach(shard::restart);
    }

    private void copy(TestReplica replica, String name) throws IOException {
        Folders.copy(
                shard.dataDir(replica.self()),
                copies.resolve(name + replica.self().name()));
    }

    private void putBack(TestReplica replica, String name) throws IOException {
        Folders.delete(shard.dataDir(replica.self()));
        Folders.copy(copies.resolve(name + replica.self().name()), shard.dataDir(replica.self()));
    }

    private Outcome write(String key) {
        return Outcome.of(shard.ask(increment(key)));
    }
}
