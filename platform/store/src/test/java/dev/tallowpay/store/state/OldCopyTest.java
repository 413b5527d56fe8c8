package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Reconcile;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.ShipAgain;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.moves.Holdings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shard 2 has lost four slots. Two came by way of shard 1, and two straight from shard 0. One of each pair was empty. */
class OldCopyTest {
    private static final String ROUNDABOUT = "shopper:roundabout";
    private static final String DIRECT = "merchant:direct";
    private static final String UNUSED = "shopper:unused";
    private static final String UNUSED_ROUNDABOUT = "shopper:unused-roundabout";

    private final Replica founder;
    private final Replica middle;
    private final Replica target;

    OldCopyTest(@TempDir Path dir) throws IOException {
        founder = new Replica(dir.resolve("0"), 0, 1);
        middle = new Replica(dir.resolve("1"), 1, 1);
        target = new Replica(dir.resolve("2"), 2, 1);
        founder.decide(transfer(ROUNDABOUT, "first", DIRECT, 5));
        give(founder, middle, move(1, ROUNDABOUT, UNUSED_ROUNDABOUT));
        middle.decide(transfer(ROUNDABOUT, "second", DIRECT, 7));
        try (Replica lost = new Replica(dir.resolve("lost"), 2, 1)) {
            give(founder, lost, move(2, DIRECT, UNUSED));
            give(middle, lost, move(2, ROUNDABOUT, UNUSED_ROUNDABOUT));
        }
    }

    @AfterEach
    void close() {
        Stream.of(founder, middle, target).forEach(Replica::close);
    }

    @Test
    void eachSlotComesFromItsLastHolder() {
        finish(middle, begin(middle));
        assertThat(target.ask(lookUpKey(DIRECT, "k")).hasNotHere()).isTrue();
        finish(founder, begin(founder));

        assertThat(target.balance(ROUNDABOUT)).isEqualTo(-12);
        assertThat(target.decide(lookUpKey(ROUNDABOUT, "second"))).isEqualTo(Outcome.APPLIED);
        assertThat(target.balance(DIRECT)).isEqualTo(5);
        assertThat(target.decide(lookUpKey(UNUSED, "k"))).isEqualTo(Outcome.OPEN);
    }

    @Test
    void lostSlotsOpenEmptyOnceNobodyKeepsThem() {
        middle.pass(Holdings.KEPT_MILLIS);
        middle.ask(Build.tick());
        assertThat(Slots.parse(begin(middle).getSlots()).size()).isZero();

        reopen(target, move(2, ROUNDABOUT, UNUSED_ROUNDABOUT, "shopper:stayed"), middle);

        assertThat(target.decide(lookUpKey(ROUNDABOUT, "second"))).isEqualTo(Outcome.OPEN);
        assertThat(target.decide(lookUpKey(UNUSED_ROUNDABOUT, "k"))).isEqualTo(Outcome.OPEN);
        assertThat(target.ask(lookUpKey("shopper:stayed", "k")).hasNotHere())
                .as("it was never given there")
                .isTrue();
    }

    @Test
    void aSlotThatOpensEmptyHasNoPartOfABrokenCopy(@TempDir Path dir) throws IOException {
        String passing = "shopper:passing";
        founder.decide(transfer(passing, "k", "merchant:stayed", 1));
        founder.ask(Build.step(move(1, passing)));
        var carrier = new Carrier(founder, middle);
        Shipment grant = carrier.untilAGrant().getLast();
        middle.state().checkpoint(dir.resolve("half"));
        carrier.advance(carrier.deliver(grant));
        middle.state().restore(dir.resolve("half"), () -> false);

        reopen(middle, move(1, passing), founder);

        assertThat(carrier.deliver(grant).getTaken()).isFalse();
        assertThat(middle.references(passing)).isEmpty();
        assertThat(middle.decide(lookUpKey(passing, "k"))).isEqualTo(Outcome.OPEN);
    }

    @Test
    void aSlotWhoseReturnIsLostOpensAsItLeft(@TempDir Path dir) throws IOException {
        String merchant = "merchant:returning";
        founder.decide(Build.changed(
                transfer("shopper:stayed", "held", merchant, 3),
                write -> write.getCheckoutBuilder().setHoldS(1)));
        give(founder, middle, move(1, merchant));
        founder.ask(Build.tick().toBuilder().setAfterMs(2_000).build());
        founder.state().checkpoint(dir.resolve("away"));
        give(middle, founder, move(0, merchant));
        founder.state().restore(dir.resolve("away"), () -> false);

        reopen(founder, move(0, merchant), middle);
        founder.pass(Holdings.KEPT_MILLIS);
        founder.ask(Build.tick());
        assertThat(founder.references(merchant))
                .as("it may have ended where it was")
                .containsExactly("held");
        founder.ask(Build.command(
                Command.newBuilder().setReconcile(Reconcile.newBuilder().setDoneThroughMs(Long.MAX_VALUE))));
        founder.ask(Build.tick().toBuilder().setAfterMs(4_000).build());

        assertThat(founder.references(merchant)).as("the order and its expiry").containsExactly("held", "");
    }

    @Test
    void aRetryThatWasSearchedBeforeItsSlotArrivedDoesNotPayAgain() {
        String moving = "shopper:moving";
        Request payment = transfer(moving, "k", "merchant:stayed", 1);
        founder.decide(payment);
        byte[] stale = middle.prepare(payment);
        give(founder, middle, move(1, moving));

        assertThat(middle.apply(List.of(stale)).getFirst().hasNotHere()).isTrue();
        assertThat(middle.apply(List.of(middle.prepare(payment)))
                        .getFirst()
                        .getDecision()
                        .getReplayed())
                .isTrue();
        assertThat(middle.balance(moving)).isEqualTo(-1);
    }

    @Test
    void aSlotThatIsStillOpenAtTheSourceIsNotGranted() {
        String stayed = "shopper:stayed";
        founder.decide(transfer(stayed, "k", "merchant:stayed", 1));

        finish(founder, ship(founder, ShipAgain.newBuilder().setMove(move(2, stayed))));

        assertThat(target.ask(lookUpKey(stayed, "k")).hasNotHere()).isTrue();
    }

    @Test
    void aCopyEndsWhenAnotherSourcesOpeningDiscardsItsSlots() {
        Shipment next =
                after(founder, unload(ship(founder, ShipAgain.newBuilder().setMove(move(2, ROUNDABOUT)))));
        Shipment opening = begin(middle);
        unload(opening);
        assertThat(unload(next).getTaken()).isFalse();
        finish(middle, opening);
        assertThat(target.balance(ROUNDABOUT)).isEqualTo(-12);
    }

    @Test
    void whatAnUnfinishedImportLeftIsNoCopy(@TempDir Path dir) throws IOException {
        String passing = "shopper:passing";
        founder.decide(closeKey(passing, "closed"));
        founder.ask(Build.step(move(1, passing)));
        var carrier = new Carrier(founder, middle);
        Shipment grant = carrier.untilAGrant().getLast();
        middle.state().checkpoint(dir.resolve("half"));
        carrier.advance(carrier.deliver(grant));
        carrier.finish();
        try (Replica lost = new Replica(dir.resolve("gone"), 2, 1)) {
            give(middle, lost, move(2, passing));
            middle.state().restore(dir.resolve("half"), () -> false);
            middle.beginTerm();
            Parcel comparison =
                    Parcel.newBuilder().setSource(1).setDestination(2).build();
            middle.ask(acknowledge(lost.ask(deliver(comparison)).getReceipts().getReceiptsList()));
        }
        middle.reopen();

        finish(middle, ship(middle, ShipAgain.newBuilder().setMove(move(2, passing))));
        assertThat(target.ask(lookUpKey(passing, "closed")).hasNotHere()).isTrue();

        finish(founder, ship(founder, ShipAgain.newBuilder().setMove(move(2, passing))));
        assertThat(target.decide(lookUpKey(passing, "closed"))).isEqualTo(Outcome.NOT_APPLIED);
    }

    private static void reopen(Replica group, Move lost, Replica witness) {
        Request.Builder request = Request.newBuilder();
        request.getCommandBuilder()
                .getMoveBuilder()
                .getReopenBuilder()
                .setSlots(lost.getSlots())
                .setPlacement(witness.state().groupStanding().getGiving().getPlacement());
        group.ask(request.build());
    }

    private Shipment begin(Replica source) {
        Move move = source.equals(founder)
                ? move(2, DIRECT, UNUSED)
                : move(2, ROUNDABOUT, UNUSED_ROUNDABOUT, DIRECT, UNUSED);
        return ship(source, ShipAgain.newBuilder().setMove(move));
    }

    private void finish(Replica source, Shipment opening) {
        for (ShipmentReceipt receipt = unload(opening);
                !receipt.getCaughtUp();
                receipt = unload(after(source, receipt))) {
            assertThat(receipt.getTaken()).isTrue();
        }
    }

    private ShipmentReceipt unload(Shipment shipment) {
        return new Carrier(founder, target).deliver(shipment);
    }

    private static Shipment after(Replica source, ShipmentReceipt receipt) {
        return ship(source, ShipAgain.newBuilder().setReceipt(receipt));
    }

    private static Shipment ship(Replica source, ShipAgain.Builder step) {
        return source.ask(query(Query.newBuilder().setShipAgain(step)))
                .getFindings()
                .getShipment();
    }

    private static void give(Replica source, Replica to, Move move) {
        source.ask(Build.step(move));
        new Carrier(source, to).finish();
    }

    private static Move move(int to, String... owners) {
        return Move.newBuilder()
                .setTarget(to)
                .setSlots(
                        Slots.of(Stream.of(owners).mapToInt(Placement::slotOf)).toBytes())
                .build();
    }
}
