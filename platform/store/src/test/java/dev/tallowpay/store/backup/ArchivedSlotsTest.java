package dev.tallowpay.store.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.ShipAgain;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.state.Build;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group 1 gives a shopper's slot to group 0, which then loses all of its history. */
class ArchivedSlotsTest {
    private static final ArchivedSlots.Unreadable STRICT = fault -> {
        throw fault;
    };

    private final Path dir;
    private final Path root;
    private final ObjectStore archive;
    private final LoggedGroup source;
    private final LoggedGroup lost;
    private final LoggedGroup target;
    private final String shopper;
    private final Slots slots;
    private final ClusterState.Builder view =
            ClusterState.newBuilder().setFoundingGroups(2).setNextGroup(2);
    private long nowMs = Duration.ofHours(500_000).toMillis();

    /** A search fetches on several threads at once. */
    private final AtomicInteger callsUntilAFailure = new AtomicInteger(-1);

    ArchivedSlotsTest(@TempDir Path dir) throws Exception {
        this.dir = dir;
        view.getIdentityBuilder().setCluster(1);
        root = Files.createDirectory(dir.resolve("archive"));
        archive = new FailingStore(ArchiveLocation.of(root).open(), () -> callsUntilAFailure.decrementAndGet() == 0);
        source = new LoggedGroup(dir.resolve("source"), 1, () -> nowMs);
        lost = new LoggedGroup(dir.resolve("lost"), 0, () -> nowMs);
        target = new LoggedGroup(dir.resolve("target"), 0, () -> nowMs);
        shopper = source.shopper;
        slots = Slots.of(IntStream.of(Placement.slotOf(shopper)));
        ship(source);
        ship(lost);
        pay(source, "first");
    }

    @AfterEach
    void close() {
        Stream.of(source, lost, target).forEach(LoggedGroup::close);
    }

    @Test
    void aSlotComesBackAsItLeftAfterItsSourceHasFreedIt() throws Exception {
        move();
        source.logTimeMs += Holdings.KEPT_MILLIS;
        source.ask(Build.tick());
        assertThat(standing(source).getGiving().getKept()).isEmpty();
        shipWithABase(source);

        assertThat(recover(strictly()).left()).isTrue();
        assertThat(paid("first")).containsExactly("first");
        assertThat(gain()).isEqualTo(-1);
    }

    @Test
    void aRestoredClusterFindsASlotInItsOriginsLogUpToTheCut() throws Exception {
        ship(source);
        view.getIdentityBuilder().setCluster(2);
        view.getOriginBuilder().setCluster(1).setTimeMs(nowMs + 1_000);
        nowMs += 2_000;
        pay(source, "later");
        move();
        shipWithABase(source);
        settle(target, source);
        target.ask(Build.acceptLoss());

        recover(search(STRICT));

        assertThat(paid("first", "later")).containsExactly("first");
        assertThat(gain()).isEqualTo(-1);
    }

    @Test
    void theLostLogGivesWhatCameAfterTheMove() throws Exception {
        move();
        pay(lost, "second");
        ship(source);
        ship(lost);

        assertThat(recover(strictly()).state().group()).isZero();
        assertThat(paid("first", "second")).containsExactly("first", "second");
        assertThat(gain()).isEqualTo(-2);
    }

    @Test
    void anOlderCopyThatTheLoserStillKeepsDoesNotHideItsLostLog() throws Exception {
        int slot = Placement.slotOf(lost.shopper);
        Slots own = Slots.of(IntStream.of(slot));
        move(own, lost, source, 1);
        try (var sourceThen = new LoggedGroup(dir.resolve("then"), 1, () -> nowMs)) {
            move(own, target, sourceThen, 1);
        }
        move(own, source, lost, 0);
        ship(lost);
        acceptLoss();
        Placement known = new Placement(2).with(own, 1).with(own, 0);

        assertThat(search(own, known, STRICT).latest()).hasEntrySatisfying(slot, copy -> {
            assertThat(copy.epoch()).isEqualTo(known.epochOfSlot(slot));
            assertThat(copy.state().index()).isEqualTo(lost.applied().index());
        });
    }

    @Test
    void logsThatEndBeforeTheMoveGiveWhatTheyHave() throws Exception {
        ship(source);
        pay(source, "second");
        move();

        assertThat(recover(strictly()).left()).isFalse();
        assertThat(paid("first", "second")).containsExactly("first");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCreditWhoseReceiptWasLostCountsOnce(boolean aBaseHasIt) throws Exception {
        String operator = Build.ownersOn(1, 2, "operator:", 1).getFirst();
        move();
        source.ask(Build.transfer(operator, "acknowledged", shopper, 10));
        settle(source, lost);
        pay(lost, "second");
        source.ask(Build.transfer(operator, "unacknowledged", shopper, 100));
        lost.ask(Build.deliver(parcelFrom(source)));
        if (aBaseHasIt) {
            shipWithABase(lost);
        }
        ship(lost);

        recover(strictly());
        settle(source, target);

        assertThat(paid("first", "second")).containsExactly("first", "second");
        assertThat(gain()).isEqualTo(108);
    }

    @Test
    void noCallThatFailsPassesForALackOfCopies() throws Exception {
        move();
        ship(lost);
        ArchivedSlots search = strictly();
        callsUntilAFailure.set(0);
        assertThat(search.latest()).hasSize(1);

        for (int call = -callsUntilAFailure.get(); call > 0; call--) {
            callsUntilAFailure.set(call);
            assertThatThrownBy(search::latest).hasMessage("injected");
        }
    }

    @Test
    void aGapInALogIsPassedOverOnlyIfTheOperatorSaysSo() throws Exception {
        move();
        pay(lost, "second");
        ship(lost);
        List<Path> earlier = chunks();
        pay(lost, "third");
        ship(lost);
        List<Path> gap =
                chunks().stream().filter(chunk -> !earlier.contains(chunk)).toList();
        ship(lost);
        for (Path chunk : gap) {
            Files.delete(chunk);
        }

        assertThatThrownBy(strictly()::latest).hasMessageContaining("the archive is damaged");
        List<IOException> passedOver = new ArrayList<>();
        recover(search(passedOver::add));

        assertThat(passedOver).hasSize(1);
        assertThat(paid("first", "second", "third")).containsExactly("first", "second");
    }

    private ArchivedSlots strictly() throws IOException, InterruptedException {
        acceptLoss();
        return search(STRICT);
    }

    private void acceptLoss() throws IOException, InterruptedException {
        settle(target, source);
        target.ask(Build.acceptLoss());
        ship(target);
    }

    private ArchivedSlots search(ArchivedSlots.Unreadable unreadable) throws IOException {
        return search(slots, new Placement(2).with(slots, 0), unreadable);
    }

    private ArchivedSlots search(Slots sought, Placement known, ArchivedSlots.Unreadable unreadable)
            throws IOException {
        var wanted = new LostSlots(0, sought, known, standing(target).getResumedAfterMap());
        return new ArchivedSlots(archive, view.build(), wanted, dir.resolve("scratch"), unreadable);
    }

    private SlotCopy recover(ArchivedSlots search) throws IOException {
        SlotCopy copy = Objects.requireNonNull(search.latest().get(Placement.slotOf(shopper)));
        try (OfflineSource from = search.open(copy.state(), slots)) {
            ShipAgain.Builder step =
                    ShipAgain.newBuilder().setMove(Move.newBuilder().setSlots(slots.toBytes()));
            while (!step.getReceipt().getCaughtUp()) {
                step.setReceipt(target.ask(Build.step(from.ship(step.build())))
                        .getMove()
                        .getReceipt());
                assertThat(step.getReceipt().getTaken()).isTrue();
            }
        }
        target.awaitHistory();
        return copy;
    }

    private void move() throws IOException {
        move(slots, source, lost, 0);
    }

    private static void move(Slots moved, LoggedGroup from, LoggedGroup to, int toNumber) throws IOException {
        from.ask(Build.step(
                Move.newBuilder().setTarget(toNumber).setSlots(moved.toBytes()).build()));
        Shipment next = from.ask(Build.step(ShipmentReceipt.getDefaultInstance()))
                .getMove()
                .getShipment();
        while (next.getCopy() != 0) {
            next = from.ask(Build.step(to.ask(Build.step(next)).getMove().getReceipt()))
                    .getMove()
                    .getShipment();
        }
    }

    private void pay(LoggedGroup group, String key) throws IOException {
        assertThat(group.ask(Build.transfer(shopper, key, group.merchant, 1))
                        .getDecision()
                        .hasApplied())
                .isTrue();
    }

    private static void settle(LoggedGroup from, LoggedGroup to) throws IOException {
        from.ask(Build.acknowledge(
                to.ask(Build.deliver(parcelFrom(from))).getReceipts().getReceiptsList()));
    }

    private static Parcel parcelFrom(LoggedGroup group) throws IOException {
        Pulled pulled = group.ask(Build.pull(0)).getFindings().getPulled();
        return pulled.getParcelsCount() > 0 ? pulled.getParcels(0) : pulled.getComparisons(0);
    }

    private List<String> paid(String... keys) throws IOException {
        List<String> paid = new ArrayList<>();
        for (String key : keys) {
            if (target.ask(Build.lookUpKey(shopper, key)).getFindings().getKey().getState()
                    == KeyStatus.State.APPLIED) {
                paid.add(key);
            }
        }
        return paid;
    }

    private long gain() throws IOException {
        return Build.gainOf(
                shopper, target.ask(Build.account(shopper)).getFindings().getAccount());
    }

    private static GroupStanding standing(LoggedGroup group) throws IOException {
        return group.ask(Build.query(Query.newBuilder().setStanding(Nothing.getDefaultInstance())))
                .getFindings()
                .getStanding();
    }

    private void shipWithABase(LoggedGroup group) throws IOException, InterruptedException {
        nowMs += Duration.ofDays(1).toMillis();
        ship(group);
    }

    private void ship(LoggedGroup group) throws IOException, InterruptedException {
        nowMs += 2_000;
        var objects = new GroupObjects(archive, 1, group.equals(source) ? 1 : 0);
        var log = new LogShipper(group, objects);
        log.ship();
        new BaseShipper(group, objects, dir.resolve("base")).shipIfDue(log.end());
    }

    private List<Path> chunks() throws IOException {
        try (Stream<Path> all = Files.walk(root)) {
            return all.filter(file -> Files.isRegularFile(file)
                            && root.relativize(file).toString().contains("/log/"))
                    .toList();
        }
    }
}
