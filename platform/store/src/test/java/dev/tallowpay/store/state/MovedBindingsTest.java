package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Reprieve;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.ShipAgain;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.commands.Reprieves;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a shard keeps for all of its slots goes with those that leave. */
class MovedBindingsTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long GRACE_MS = Reprieves.GRACE.toMillis();
    private static final String SHOPPER = Build.ownersOn(0, 2, "shopper:s", 1).getFirst();
    private static final String MOVING = Build.ownersOn(0, 2, "merchant:m", 1).getFirst();
    private static final String BYSTANDER =
            Build.ownersOn(1, 2, "merchant:b", 1).getFirst();

    private final Replica first;
    private final Replica second;
    private final Replica third;

    MovedBindingsTest(@TempDir Path dir) throws IOException {
        first = new Replica(dir.resolve("0"), 0, 2);
        second = new Replica(dir.resolve("1"), 1, 2);
        third = new Replica(dir.resolve("2"), 2, 2);
        tickAt(0);
    }

    @AfterEach
    void close() {
        all().forEach(Replica::close);
    }

    @Test
    void theGraceForAllHoldsFollowsItsSlotsAndNoOthers() throws IOException {
        for (String merchant : List.of(MOVING, BYSTANDER)) {
            first.ask(Build.changed(
                    Build.transfer(SHOPPER, merchant, merchant, 7),
                    write -> write.getCheckoutBuilder().setHoldS(10)));
        }
        first.settleWith(second);
        first.ask(Build.command(
                Command.newBuilder().setReprieve(Reprieve.newBuilder().setAllWaitedMs(Long.MAX_VALUE))));

        move(MOVING, first, second, 1);
        second.reopen();
        tickAt(GRACE_MS / 2);
        assertThat(List.of(held(MOVING, second), held(BYSTANDER, second))).containsExactly(7L, 0L);

        move(MOVING, second, third, 2);
        tickAt(GRACE_MS - 1);
        assertThat(held(MOVING, third)).isEqualTo(7);
        tickAt(GRACE_MS);
        assertThat(held(MOVING, third)).isZero();
    }

    @Test
    void aReservationThatWasFencedForAllStaysFenced() {
        first.ask(Build.command(Command.newBuilder().setFenceAll(9)));

        move(SHOPPER, first, third, 2);

        assertThat(third.ask(payWith(9)).getRejection().getReason()).isEqualTo(Rejection.Reason.RESERVATION_FENCED);
        assertThat(third.ask(payWith(10)).getDecision().hasApplied()).isTrue();
    }

    /** Its taker has lost the slots, and with them all that came with their first grant. */
    @Test
    void aCopyThatWasKeptCarriesThemAgain() {
        first.ask(Build.command(Command.newBuilder().setFenceAll(9)));
        move(SHOPPER, first, second, 1);

        Shipment shipment = shipAgain(ShipAgain.newBuilder().setMove(moveOf(SHOPPER, 1)));
        while (shipment.getGranted().isEmpty()) {
            assertThat(shipment.getCopy()).isNotZero();
            shipment = shipAgain(ShipAgain.newBuilder()
                    .setReceipt(ShipmentReceipt.newBuilder()
                            .setCopy(shipment.getCopy())
                            .setSequence(shipment.getSequence())
                            .setTaken(true)));
        }

        assertThat(shipment.getFencedThrough()).isEqualTo(9);
    }

    private Shipment shipAgain(ShipAgain.Builder step) {
        return first.ask(Build.query(Query.newBuilder().setShipAgain(step)))
                .getFindings()
                .getShipment();
    }

    private static Move moveOf(String owner, int target) {
        Slots slots = Slots.of(Stream.of(owner).mapToInt(Placement::slotOf));
        return Move.newBuilder().setTarget(target).setSlots(slots.toBytes()).build();
    }

    private static Request payWith(long reservation) {
        return Build.changed(
                Build.transfer(SHOPPER, "k" + reservation, MOVING, 7),
                write -> write.getCheckoutBuilder().setReservation(reservation));
    }

    private static void move(String owner, Replica source, Replica target, int number) {
        source.ask(Build.step(moveOf(owner, number)));
        new Carrier(source, target).finish();
    }

    private void tickAt(long millis) {
        all().forEach(replica -> replica.ask(
                Build.tick().toBuilder().setAfterMs(START_MS + millis).build()));
    }

    private static long held(String merchant, Replica replica) {
        return replica.ask(Build.account(merchant)).getFindings().getAccount().getHeld();
    }

    private Stream<Replica> all() {
        return Stream.of(first, second, third);
    }
}
