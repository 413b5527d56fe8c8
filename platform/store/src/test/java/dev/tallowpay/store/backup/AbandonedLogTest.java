package dev.tallowpay.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two histories of a group that part after the payment "both". */
class AbandonedLogTest implements AbandonedLog.Reader {
    private final Path dir;
    private final ObjectStore archive;
    private final GroupObjects objects;
    private final LoggedGroup lost;
    private final LoggedGroup kept;
    private final List<String> found = new ArrayList<>();
    private long nowMs = 1_000_000;

    AbandonedLogTest(@TempDir Path dir) throws IOException, InterruptedException {
        this.dir = dir;
        archive = ArchiveLocation.of(Files.createDirectory(dir.resolve("archive")))
                .open();
        objects = new GroupObjects(archive, 1, 0);
        lost = new LoggedGroup(dir.resolve("lost"), 0, () -> nowMs);
        kept = new LoggedGroup(dir.resolve("kept"), 0, () -> nowMs);
        ship(lost);
        pay(lost, "both", 1);
        kept.catchUpWith(lost);
        pay(kept, "own", 2);
    }

    @AfterEach
    void close() {
        lost.close();
        kept.close();
    }

    @Test
    void itTellsEachKeyThatOnlyTheOtherHistorySettledOnceWithItsDecision() throws Exception {
        pay(lost, "paid", 3);
        pay(lost, "paid", 3);
        pay(lost, "both", 1);
        ship(lost);
        pay(lost, "too-much", Build.OPENING_CREDIT);
        lost.ask(Build.refund(lost.merchant, "back", Build.order(lost.shopper, "paid"), 2));
        ship(lost);
        ship(kept);

        assertThat(read(1))
                .containsExactly(
                        "paid 3 APPLIED at 1002001",
                        "too-much " + Build.OPENING_CREDIT + " DECLINED at 1004000",
                        "back 2 APPLIED at 1004000");
    }

    @Test
    void aVoidHasTheAmountOfItsOrder() throws Exception {
        Request held = Build.transfer(lost.shopper, "held", lost.merchant, 7);
        lost.ask(Build.changed(held, write -> write.getCheckoutBuilder().setHoldS(60)));
        lost.ask(Build.write(lost.merchant, "void", Write.newBuilder().setVoidHold(Build.order(lost.shopper, "held"))));
        ship(lost);

        assertThat(read(1)).containsExactly("held 7 APPLIED at 1002001", "void 7 APPLIED at 1002001");
    }

    @Test
    void writesBeyondADamagedObjectAreToldWithoutTheirDecisions() throws Exception {
        pay(lost, "before", 3);
        ship(lost);
        pay(lost, "unreadable", 4);
        ship(lost);
        String damaged = new ArchivedLog(objects).last().orElseThrow().text();
        pay(lost, "after", 5);
        ship(lost);
        Files.writeString(dir.resolve("archive/0000000000000001/0/log/0").resolve(damaged), "wrong");

        assertThat(read(1))
                .startsWith("before 3 APPLIED at 1002001")
                .endsWith("after 5 undecided at 1006000")
                .anyMatch(line -> line.contains(damaged));
    }

    @Test
    void whatAnEarlierAcceptanceGaveUpIsNotToldAgain() throws Exception {
        pay(lost, "paid", 3);
        ship(lost);

        assertThat(read(1 << 20)).isEmpty();
    }

    @Override
    public void take(AbandonedWrite write) {
        found.add("%s %s %s at %s"
                .formatted(
                        Names.spell(write.write().getKey().getText()),
                        write.amount().orElseThrow(),
                        write.decision().map(it -> it.getOutcomeCase().name()).orElse("undecided"),
                        write.timeMs()));
    }

    @Override
    public void miss(String reason) {
        found.add(reason);
    }

    private List<String> read(long termOfLastWrite) throws IOException {
        ClusterState.Builder view = ClusterState.newBuilder().setFoundingGroups(2);
        view.getIdentityBuilder().setCluster(1);
        kept.checkpoint(StateFiles.live(dir.resolve("copy")));
        try (StateMachine state = LoggedGroup.open(dir.resolve("copy"), 0)) {
            new AbandonedLog(archive, view.build(), dir.resolve("scratch"), this)
                    .read(0, KeptLog.of(state, termOfLastWrite));
        }
        return found;
    }

    private static void pay(LoggedGroup group, String key, long amount) throws IOException {
        group.ask(Build.transfer(group.shopper, key, group.merchant, amount));
    }

    private void ship(LoggedGroup group) throws IOException, InterruptedException {
        nowMs += 2_000;
        var shipper = new LogShipper(group, objects);
        shipper.ship();
        new BaseShipper(group, objects, dir.resolve("base")).shipIfDue(shipper.end());
    }
}
