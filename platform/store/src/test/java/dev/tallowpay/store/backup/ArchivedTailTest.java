package dev.tallowpay.store.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.store.backup.TailFinding.Kind;
import dev.tallowpay.store.folder.Seat;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group that has shipped its log, and a copy of it from before its last payment. */
class ArchivedTailTest {
    private final Path dir;
    private final ObjectStore archive;
    private final LoggedGroup lost;
    private final LoggedGroup old;
    private EntryId lastWrite;
    private long nowMs = 1_000_000;
    private int serial;

    ArchivedTailTest(@TempDir Path dir) throws IOException, InterruptedException {
        this.dir = dir;
        archive = ArchiveLocation.of(Files.createDirectory(dir.resolve("archive")))
                .open();
        lost = new LoggedGroup(dir.resolve("lost"), 0, () -> nowMs);
        old = new LoggedGroup(dir.resolve("old"), 0, () -> nowMs);
        pay(lost, lost.shopper, "both");
        pay(old, old.shopper, "both");
        lastWrite = old.lastEntry();
        ship(lost);
        pay(lost, lost.shopper, "lost");
        ship(lost);
        old.elect();
    }

    @AfterEach
    void close() {
        lost.close();
        old.close();
    }

    @Test
    void aCopyThatHasOnlyHeldElectionsGetsTheStateAtTheLogsEnd() throws Exception {
        assertThat(compare(old, false))
                .isEqualTo(new TailFinding(Kind.BEHIND, lost.applied().timeMs(), ""));

        try (StateMachine state = LoggedGroup.open(dir.resolve("next"), 0)) {
            assertThat(lost.contentsOf(state)).isEqualTo(lost.truth.lastEntry().getValue());
        }
    }

    @Test
    void aReplicaThatIsAheadOfTheArchiveKeepsItsData() throws Exception {
        pay(lost, lost.shopper, "unshipped");
        lastWrite = lost.lastEntry();

        assertThat(compare(lost, false).kind()).isEqualTo(Kind.WHOLE);
    }

    @Test
    void aCopyWithAWriteOfItsOwnKeepsItAndItsTimelineHidesNoOther() throws Exception {
        pay(old, old.shopper, "own");
        lastWrite = old.lastEntry();
        ship(old);

        assertThat(compare(old, false))
                .isEqualTo(new TailFinding(Kind.FORKED, lost.applied().timeMs(), ""));
    }

    @Test
    void soDoesOneThatHasOnlyTakenACredit() throws Exception {
        try (var other = new LoggedGroup(dir.resolve("other"), 1, () -> nowMs)) {
            other.ask(Build.transfer(other.shopper, "k", old.merchant, 1));
            old.ask(Build.deliver(
                    other.ask(Build.pull(0)).getFindings().getPulled().getParcels(0)));
        }

        assertThat(compare(old, false).kind()).isEqualTo(Kind.FORKED);
    }

    @Test
    void aDamagedChunkIsAnErrorOrElseTheLogsEnd() throws Exception {
        long readableMs = lost.applied().timeMs();
        ship(lost);
        String last = new ArchivedLog(objects()).last().orElseThrow().text();
        Files.writeString(dir.resolve("archive/0000000000000001/0/log/0").resolve(last), "wrong");

        assertThatThrownBy(() -> compare(old, false)).hasMessageContaining("does not match");
        TailFinding finding = compare(old, true);
        assertThat(finding.kind()).isEqualTo(Kind.BEHIND);
        assertThat(finding.endMs()).isEqualTo(readableMs);
        assertThat(finding.damage()).contains(last);
    }

    /** The copy's own view has founded three groups, of which two serve, and signs with token key 1. */
    @ParameterizedTest
    @CsvSource({"3, 2, 1, BEHIND", "2, 2, 0, BEHIND", "4, 2, 1, OUTGROWN", "3, 1, 1, OUTGROWN", "3, 2, 2, OUTGROWN"})
    void aCopyWhoseViewLacksAChangeOfGroupsOrKeysIsNotTakenToTheLogsEnd(int founded, int serving, int floor, Kind kind)
            throws Exception {
        old.view = view(3, 2);
        lost.view = view(founded, serving);
        lost.raiseTokenFloor(floor);
        ship(lost);

        assertThat(compare(old, false).kind()).isEqualTo(kind);
    }

    private static Optional<ClusterState> view(int founded, int serving) {
        ClusterState.Builder view = ClusterState.newBuilder().setNextGroup(founded);
        view.getTokenKeysBuilder().setCurrent(1);
        for (int group = 0; group < serving; group++) {
            view.addGroupsBuilder().setId(group).setStage(Group.Stage.SERVING);
        }
        return Optional.of(view.build());
    }

    /** See journal/catching-up-from-the-archive.md for why not. */
    @Test
    void historiesThatTouchDifferentShoppersAreNotMergedEither() throws Exception {
        pay(old, Build.ownersOn(0, 2, "shopper:", 2).getLast(), "own");
        lastWrite = old.lastEntry();

        assertThat(compare(old, false).kind()).isEqualTo(Kind.FORKED);
    }

    private static void pay(LoggedGroup group, String shopper, String key) throws IOException {
        group.ask(Build.transfer(shopper, key, group.merchant, 1));
    }

    private void ship(LoggedGroup group) throws IOException, InterruptedException {
        nowMs += 2_000;
        var shipper = new LogShipper(group, objects());
        shipper.ship();
        new BaseShipper(group, objects(), dir.resolve("base")).shipIfDue(shipper.end());
    }

    private GroupObjects objects() {
        return new GroupObjects(archive, 1, 0);
    }

    private TailFinding compare(LoggedGroup replica, boolean asFarAsReadable) throws IOException {
        Path scratch = dir.resolve("scratch" + serial++);
        replica.checkpoint(StateFiles.live(scratch));
        return new ArchivedTail(
                        archive, new Seat(1, 0, 0), 2, lastWrite, List.of(0, 1, 2), replica.view(), asFarAsReadable)
                .compare(scratch, StateFiles.live(Files.createDirectories(dir.resolve("next"))));
    }
}
