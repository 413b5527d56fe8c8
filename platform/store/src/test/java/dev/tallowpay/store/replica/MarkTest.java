package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.AMPLE;
import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.replica.TestShard.increment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.state.Outcome;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A group whose hosts go back whole, so that only the control group or the archive remembers how far it had come. */
@Execution(ExecutionMode.CONCURRENT)
class MarkTest {
    @TempDir
    Path folder;

    @TempDir
    Path copies;

    @Test
    void theOnlyGroupNoticesItsRollbackUntilTheLossIsAccepted() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            writeAndMark(shard, "kept");
            restartWithCopy(shard);
            writeAndMark(shard, "lost");
            goBack(shard);

            assertLostUntilAccepted(shard);
        }
    }

    @Test
    void aHistoryThatHasReachedTheMarksTermAndIndexASecondTimeIsStillLost() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            writeAndMark(shard, "kept");
            shard.control.keepsMarks = false;
            shard.replicas().forEach(TestReplica::stop);
            LogPosition.Builder other = shard.control.mark.toBuilder();
            other.setOpeningCrc32C(~other.getOpeningCrc32C());
            other.getLastWriteBuilder().setOpeningCrc32C(~other.getLastWrite().getOpeningCrc32C());
            shard.control.mark = other.build();
            restart(shard);
            shard.control.keepsMarks = true;

            assertLostUntilAccepted(shard);
        }
    }

    /** That is what machines hear that have gone back with their memory, and have written as much again. */
    @Test
    void aLeaderWithoutDoubtStopsAtAMarkOfAnotherWriteInItsOwnTerm() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            writeAndMark(shard, "kept");
            shard.control.keepsMarks = false;
            Confirmation.Builder other = shard.control.confirmation(0).toBuilder();
            LogPosition.Builder write = other.getMarkBuilder().getLastWriteBuilder();
            write.setChecksum(~write.getChecksum());

            shard.replicas().forEach(each -> each.instruct(replica -> replica.confirm(other.build())));

            assertLostUntilAccepted(shard);
        }
    }

    @Test
    void theArchiveShowsARollbackThatTookTheControlGroupAlong(@TempDir Path archive) throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            markALaterWriteIn(archive, shard);

            goBack(shard);

            assertLostUntilAccepted(shard);
        }
    }

    @Test
    void anArchiveThatComesBackAfterOtherWritesStillShowsTheRollback() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            Path archive = Files.createDirectory(copies.resolve("archive"));
            markALaterWriteIn(archive, shard);
            shard.replicas().forEach(TestReplica::stop);
            Path away = Files.move(archive, copies.resolve("away"));
            goBack(shard);
            assertThat(write(shard, "other")).isEqualTo(Outcome.APPLIED);
            assertThat(write(shard, "another")).isEqualTo(Outcome.APPLIED);

            List<Path> before = backupIn(away);
            Files.move(away, archive);

            eventually().until(() -> shard.statusOfLeader().containsKey("history_lost"));
            assertThat(write(shard, "lost")).isEqualTo(Outcome.HISTORY_LOST);
            assertThat(backupIn(archive)).isEqualTo(before);
        }
    }

    @Test
    void afterAColdStartNoSecondHistoryBeginsBeforeTheArchiveIsRead() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            Path archive = Files.createDirectory(copies.resolve("archive"));
            markALaterWriteIn(archive, shard);
            shard.replicas().forEach(TestReplica::stop);
            Path away = Files.move(archive, copies.resolve("away"));
            shard.control.markFromDisk = true;
            shard.control.mark = LogPosition.newBuilder().setIndex(1).setTerm(1).build();

            goBack(shard);

            eventually().until(() -> awaited(shard).contains("archive"));
            assertTakesNoKey(shard);
            Files.move(away, archive);
            assertThat(write(shard, "lost")).isEqualTo(Outcome.HISTORY_LOST);
        }
    }

    /** So it is after a restore, whose control group begins without marks. */
    @Test
    void aGroupWithDataWaitsForTheArchiveEvenWithoutAMark() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            Path archive = Files.createDirectory(copies.resolve("archive"));
            markALaterWriteIn(archive, shard);
            shard.replicas().forEach(TestReplica::stop);
            Path away = Files.move(archive, copies.resolve("away"));
            shard.control.markFromDisk = true;
            goBack(shard);

            eventually().until(() -> awaited(shard).contains("archive"));
            assertTakesNoKey(shard);
            Files.move(away, archive);
            assertThat(write(shard, "lost")).isEqualTo(Outcome.HISTORY_LOST);
        }
    }

    @Test
    void afterAColdStartItIsEnoughThatAFollowerGetsToTheArchive(@TempDir Path archive) throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            awaitAMissingArchive(shard);
            long allHaveLed = shard.control.mark.getTerm() + shard.replicas().size();
            eventually().until(() -> shard.leader().report().getLeader().getTerm() >= allHaveLed);

            shard.archiveIn(archive, shard.others(shard.leader()).getFirst());

            assertThat(write(shard, "next")).isEqualTo(Outcome.APPLIED);
        }
    }

    /** A limit: see docs/promises.md. */
    @Test
    void aColdStartNeedsTheArchiveEvenOnTheNewestDisks() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            awaitAMissingArchive(shard);

            assertThat(shard.leader().call(increment("next"), AMPLE).join()).isInstanceOf(Reply.Refused.class);
        }
    }

    private void awaitAMissingArchive(TestShard shard) {
        shard.archiveIn(copies.resolve("not mounted"));
        writeAndMark(shard, "kept");
        shard.control.markFromDisk = true;
        restart(shard);
        eventually().until(() -> awaited(shard).contains("archive"));
    }

    @Test
    void theOperatorEndsTheWaitForAnArchive() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            awaitAMissingArchive(shard);

            shard.ask(ProbationTest.ACCEPT_LOSS);

            assertThat(write(shard, "next")).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void theArchivesMarkCoversEveryWriteOfItsLog(@TempDir Path archive) throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            shard.archiveIn(archive);
            // An election makes the test repeat a write, and the two marks may then name different copies of it.
            shard.steadyLeader();
            for (String key : List.of("first", "second", "third")) {
                writeAndMark(shard, key);
                long written = shard.control.mark.getLastWrite().getIndex();
                eventually()
                        .ignoreExceptions()
                        .until(() -> namesIn(archive, "log").anyMatch(name -> Long.parseLong(name[3]) >= written));

                assertThat(namesIn(archive, "marks").map(name -> ~HexFormat.fromHexDigitsToLong(name[1])))
                        .contains(written);
            }
        }
    }

    /** The parts of each object's name. */
    private static Stream<String[]> namesIn(Path archive, String kind) {
        return namesIn(archive.resolve("0000000000000001/0").resolve(kind).toFile());
    }

    private static Stream<String[]> namesIn(File file) {
        File[] within = file.listFiles(each -> !each.isHidden());
        return within == null
                ? Stream.<String[]>of(file.getName().split("-", -1))
                : Stream.of(within).flatMap(MarkTest::namesIn);
    }

    private static List<Path> backupIn(Path archive) throws IOException {
        try (Stream<Path> all = Files.walk(archive.resolve("0000000000000001/0"))) {
            return all.map(archive::relativize).sorted().toList();
        }
    }

    /** Expected to fail: see journal/what-stays-open.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aLostKeyPaysAgainWhileItsOnlyWitnessIsOutOfReach() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            Path archive = Files.createDirectory(copies.resolve("archive"));
            markALaterWriteIn(archive, shard);
            shard.replicas().forEach(TestReplica::stop);
            Files.move(archive, copies.resolve("away"));

            goBack(shard);

            assertThat(write(shard, "lost")).as("this known issue seems cured").isEqualTo(Outcome.APPLIED);
        }
    }

    private void markALaterWriteIn(Path archive, TestShard shard) throws IOException {
        write(shard, "kept");
        restartWithCopy(shard);
        write(shard, "lost");
        shard.archiveIn(archive);
        eventually().ignoreExceptions().until(() -> {
            try (Stream<Path> marks = Files.list(archive.resolve("0000000000000001/0/marks"))) {
                return marks.anyMatch(mark -> !mark.toFile().isHidden());
            }
        });
    }

    @Test
    void anArchiveThatIsGoneStopsNothing() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            shard.archiveIn(copies.resolve("not mounted"));
            writeAndMark(shard, "kept");
            restart(shard);

            assertThat(write(shard, "next")).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void aCopyThatLacksNoWriteIsNoLoss() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            writeAndMark(shard, "kept");
            restartWithCopy(shard);
            shard.count();
            goBack(shard);

            assertThat(write(shard, "next")).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void aRestartedGroupWaitsForALiveGroupButNotForADeadOne() throws IOException {
        try (TestShard shard = new TestShard(folder, RaftConfig.PATIENCE, 1)) {
            shard.ask(ProbationTest.ACCEPT_LOSS);
            writeAndMark(shard, "kept");
            shard.control.liveGroups = List.of(1);
            restart(shard);
            eventually().until(() -> awaited(shard).contains("other groups"));
            assertTakesNoKey(shard);

            shard.control.liveGroups = List.of();
            assertThat(write(shard, "next")).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void aGroupWithoutAMarkWaitsForADeadGroupButNotForOneThatHasYetToBegin() throws IOException {
        try (TestShard shard = new TestShard(folder, RaftConfig.PATIENCE, 1)) {
            shard.ask(ProbationTest.ACCEPT_LOSS);
            write(shard, "kept");
            restart(shard);
            eventually().until(() -> awaited(shard).contains("other groups"));
            assertTakesNoKey(shard);

            shard.control.unusedGroups = List.of(1);
            assertThat(write(shard, "next")).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void disksThatHaveGoneBackWaitForADeadGroupThoughTheMarkShowsNoLostWrite() throws IOException {
        try (TestShard shard = new TestShard(folder, RaftConfig.PATIENCE, 1)) {
            shard.ask(ProbationTest.ACCEPT_LOSS);
            writeAndMark(shard, "kept");
            restartWithCopy(shard);
            shard.count();
            eventually().until(() -> shard.leader().status("term").equals(shard.control.mark.getTerm()));
            shard.control.keepsMarks = false;
            write(shard, "after the mark");
            goBack(shard);

            eventually().until(() -> awaited(shard).contains("other groups"));
            assertTakesNoKey(shard);
        }
    }

    @Test
    void aRestartedGroupWaitsForTheControlGroupAndTakesNoEarlierAnswer() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            writeAndMark(shard, "kept");
            shard.control.answers = false;
            restart(shard);
            long earlier =
                    eventually().until(() -> shard.leader().report().getLeader().getDoubt(), doubt -> doubt != 0);
            restart(shard);
            shard.leader().instruct(replica -> replica.confirm(shard.control.confirmation(earlier)));

            assertThat(awaited(shard)).contains("control group");
            assertTakesNoKey(shard);
            assertThat(shard.ask(increment("kept")).getDecision().getReplayed()).isTrue();
            shard.control.answers = true;
            assertThat(write(shard, "next")).isEqualTo(Outcome.APPLIED);
        }
    }

    private static void assertLostUntilAccepted(TestShard shard) {
        for (int start = 0; start < 2; start++) {
            assertThat(write(shard, "lost")).isEqualTo(Outcome.HISTORY_LOST);
            assertThat(write(shard, "kept")).isEqualTo(Outcome.APPLIED);
            shard.leader().instruct(replica -> replica.raiseTokenFloor(2));
            restart(shard);
        }
        assertThat(write(shard, "lost")).isEqualTo(Outcome.HISTORY_LOST);
        // The control group misses the acceptance, and hands the old mark back.
        shard.control.keepsMarks = false;
        shard.ask(ProbationTest.ACCEPT_LOSS);
        restart(shard);

        assertThat(write(shard, "lost")).isEqualTo(Outcome.APPLIED);
        assertThat(shard.count()).isEqualTo(2);
    }

    private static void assertTakesNoKey(TestShard shard) {
        assertThat(shard.leader().call(increment("next"), AMPLE).join()).isInstanceOf(Reply.Refused.class);
    }

    private static String awaited(TestShard shard) {
        return String.valueOf(shard.statusOfLeader().get("awaits_comparison"));
    }

    private static Outcome write(TestShard shard, String key) {
        return Outcome.of(shard.ask(increment(key)));
    }

    private static void writeAndMark(TestShard shard, String key) {
        long before = shard.control.mark.getLastWrite().getIndex();
        assertThat(write(shard, key)).isEqualTo(Outcome.APPLIED);
        shard.control.keepsMarks = true;
        eventually().until(() -> shard.control.mark.getLastWrite().getIndex() > before);
    }

    private static void restart(TestShard shard) {
        shard.replicas().forEach(TestReplica::stop);
        List.copyOf(shard.replicas()).forEach(shard::restart);
    }

    private void restartWithCopy(TestShard shard) throws IOException {
        shard.replicas().forEach(TestReplica::stop);
        for (TestReplica replica : shard.replicas()) {
            Folders.copy(
                    shard.dataDir(replica.self()), copies.resolve(replica.self().name()));
        }
        restart(shard);
    }

    private void goBack(TestShard shard) throws IOException {
        shard.replicas().forEach(TestReplica::stop);
        for (TestReplica replica : shard.replicas()) {
            Path data = shard.dataDir(replica.self());
            Folders.delete(data);
            Folders.copy(copies.resolve(replica.self().name()), data);
            Files.deleteIfExists(StoreSettings.in(data).watermark());
        }
        restart(shard);
    }
}
