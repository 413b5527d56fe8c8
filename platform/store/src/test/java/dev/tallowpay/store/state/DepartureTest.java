package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.command;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.putProduct;
import static dev.tallowpay.store.state.Build.step;
import static dev.tallowpay.store.state.Build.tick;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.CloseGroup;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Detach;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a shard does once slots have left it, up to being closed. */
class DepartureTest {
    private static final String SHOPPER = ownersOn(1, 2, "shopper:", 1).getFirst();
    private static final String MERCHANT = ownersOn(1, 2, "merchant:", 1).getFirst();
    private static final Request CLOSE = command(Command.newBuilder().setCloseGroup(CloseGroup.getDefaultInstance()));

    private final Path dir;
    private final Replica staying;
    private final Replica leaving;
    private final Carrier carrier;

    DepartureTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        staying = new Replica(dir.resolve("0"), 0, 2);
        leaving = new Replica(dir.resolve("1"), 1, 2);
        carrier = new Carrier(leaving, staying);
    }

    @AfterEach
    void close() {
        staying.close();
        leaving.close();
    }

    @Test
    void anElectionRepeatsOnlyTheSliceUnderWay() {
        leaving.ask(step(all(1)));
        Set<ByteString> slices = new HashSet<>();
        carrier.until(shipment -> shipment.getSequence() == 0 && slices.add(shipment.getSlots()) && slices.size() == 4);
        leaving.beginTerm();
        assertThat(carrier.until(shipment -> shipment.getCopy() == 0).stream()
                        .mapToInt(shipment -> Slots.parse(shipment.getSlots()).size())
                        .sum())
                .isEqualTo(Placement.SLOTS / 2 - 3 * Holdings.SLICE);
    }

    /** Expected to fail its goal, a grant: see journal/bugs/move-never-ends-among-elections.md. */
    @Tag("known-issue")
    @Test
    void expectedToFailASliceArrivesThoughEachTermCarriesOnlyHalfOfIt() {
        leaving.applyEntry(IntStream.range(0, 10_000)
                .mapToObj(i -> putProduct(MERCHANT, "k" + i, "s".repeat(100) + i, 1))
                .toList());
        leaving.ask(step(all(1).toBuilder()
                .setSlots(Slots.of(IntStream.of(Placement.slotOf(MERCHANT))).toBytes())
                .build()));
        int half = carrier.until(Shipment::getCaughtUp).size() / 2;
        assertThat(half).isGreaterThan(1);

        for (int term = 0; term < 10; term++) {
            leaving.beginTerm();
            var carried = new AtomicInteger();
            assertThat(carrier.until(shipment -> (shipment.getSequence() > 0 && carried.incrementAndGet() == half)
                            || shipment.getCopy() == 0))
                    .allMatch(shipment -> shipment.getGranted().isEmpty());
        }

        assertThat(carrier.until(shipment -> shipment.getCopy() == 0))
                .anyMatch(shipment -> !shipment.getGranted().isEmpty());
    }

    @Test
    void loadIsCountedBySlotForTwoMinutesAtMostAndAnewAfterAMove() {
        leaving.decide(transfer(SHOPPER, "old", MERCHANT, 1));
        for (int minute = 0; minute < 2; minute++) {
            leaving.pass(60_000);
            leaving.decide(transfer(SHOPPER, "k" + minute, MERCHANT, 1));
        }
        assertThat(leaving.state().groupStanding().getLoad(Placement.slotOf(MERCHANT) - Placement.SLOTS / 2))
                .isEqualTo(2);
        assertThat(leaving.state().groupStanding().getLoadMillis()).isBetween(60_000, 61_000);

        leaving.ask(step(all(1)));

        assertThat(leaving.state().groupStanding().getLoadMillis()).isZero();
    }

    @Test
    void aMoveThatComesAgainDoesNotSendSlotsAwayThatHaveReturned() {
        Move away = all(7).toBuilder()
                .setSlots(Slots.of(IntStream.of(Placement.slotOf(SHOPPER))).toBytes())
                .build();
        leaving.decide(transfer(SHOPPER, "here", MERCHANT, 1));
        leaving.ask(step(away));
        carrier.finish();
        staying.decide(transfer(SHOPPER, "there", MERCHANT, 2));
        staying.ask(step(away.toBuilder().setTarget(1).build()));
        new Carrier(staying, leaving).finish();
        assertThat(leaving.ask(step(away)).getMove().getGiving().hasLeft()).isFalse();
        assertThat(leaving.references(SHOPPER)).containsExactly("here", "there");
    }

    @Test
    void theSourceFreesWhatHasLeftOnceItHasKeptItForAnHour() throws IOException {
        leaving.applyEntry(IntStream.range(0, 5_000)
                .mapToObj(i -> i % 2 == 0
                        ? transfer(SHOPPER, "k" + i, MERCHANT, 1)
                        : putProduct(MERCHANT, "k" + i, "s".repeat(100) + i, 1))
                .toList());
        leaving.ask(step(all(1)));
        carrier.finish();
        leaving.pass(Holdings.KEPT_MILLIS - 1);
        leaving.ask(tick());
        assertThat(bytesOf(".segment")).isGreaterThan(100_000);
        long tableBytes = bytesOf(".sst");
        leaving.pass(1);
        do {
            leaving.ask(tick());
        } while (leaving.state().tickAfter().isZero());
        await().pollInSameThread()
                .atMost(Duration.ofMinutes(1))
                .until(() -> bytesOf(".segment") == 0 && bytesOf(".sst") < tableBytes / 2);
        leaving.close();
        Plants.inTable(dir.resolve("1"), table -> {
            table.database()
                    .scanUncached(
                            StorageKeys.bucketsOf(RowKind.values()),
                            (key, _) -> fail("a row of kind %s is left", StorageKeys.kind(key)));
            table.delete(StorageKeys.CHANGES);
        });
        assertThat(staying.references(MERCHANT)).hasSize(2_500);
    }

    @Test
    void aGroupClosesOnlyWhenDrainedAndIsThenNoLongerWaitedFor() throws IOException {
        staying.decide(transfer(ownersOn(0, 2, "shopper:", 1).getFirst(), "late", MERCHANT, 5));
        assertThat(leaving.ask(CLOSE).getInvalid()).contains("still has slots");
        assertThat(staying.ask(detach()).getInvalid()).contains("cannot be detached");
        leaving.ask(step(all(1)));
        carrier.finish();
        assertThat(staying.ask(detach()).hasInvalid()).isFalse();
        assertThat(staying.state().groupStanding().getDetachedList())
                .as("a sale still waits to go there")
                .isEmpty();
        staying.settleWith(leaving);
        assertThat(leaving.ask(CLOSE).hasInvalid())
                .as("it has passed the sale on")
                .isTrue();
        leaving.settleWith(staying);
        assertThat(leaving.ask(CLOSE).hasInvalid()).isFalse();
        staying.reopen();
        leaving.reopen();
        staying.beginTerm();
        assertThat(staying.balance(MERCHANT)).isEqualTo(5);
        assertThat(staying.state().groupStanding().getDetachedList()).containsExactly(1);
        assertThat(staying.state().agreement().compared(staying.state().appliedTerm(), 2, List.of()))
                .isTrue();
        assertThat(staying.state().agreement().comparedWith(staying.state().appliedTerm(), List.of(1)))
                .as("the control group may still name it as live")
                .isTrue();
        Parcel comparison = Parcel.newBuilder().setDestination(1).build();
        assertThat(leaving.ask(deliver(comparison)).hasReceipts()).isTrue();
        assertThat(leaving.ask(deliver(comparison.toBuilder()
                                .addSends(ByteString.EMPTY)
                                .build()))
                        .getInvalid())
                .contains("not for this shard");
    }

    /** Or it could not tell the control group, after a restart, that it has closed. */
    @Test
    void aClosedGroupStillComparesItsHistory() {
        leaving.ask(step(all(1)));
        carrier.finish();
        staying.ask(detach());
        assertThat(leaving.ask(CLOSE).hasInvalid()).isFalse();

        leaving.beginTerm();
        leaving.settleWith(staying);

        assertThat(leaving.state().agreement().comparedWith(leaving.state().appliedTerm(), List.of(0)))
                .isTrue();
    }

    @Test
    void aCopyThatLacksTheLastReceiptOfARemovedGroupDoesNotWaitForIt() {
        staying.decide(transfer(ownersOn(0, 2, "shopper:", 1).getFirst(), "late", MERCHANT, 5));
        leaving.ask(step(all(1)));
        carrier.finish();
        staying.ask(detach());
        assertThat(staying.state().groupStanding().getDetachedList()).isEmpty();

        Request.Builder settled = detach().toBuilder();
        settled.getCommandBuilder().getDetachBuilder().setSettled(true);
        staying.ask(settled.build());

        assertThat(staying.state().groupStanding().getDetachedList()).containsExactly(1);
        assertThat(staying.state().appliedAWrite())
                .as("a write could hide a loss")
                .isFalse();
    }

    @Test
    void aCopyThatLacksARemovedGroupsSlotsKeepsNewCreditsUntilTheyAreOpen() throws IOException {
        String shopper = ownersOn(0, 2, "shopper:", 1).getFirst();
        staying.decide(transfer(shopper, "delivered", MERCHANT, 5));
        staying.state().checkpoint(dir.resolve("copy"));
        staying.settleWith(leaving);
        leaving.ask(step(all(1)));
        carrier.finish();
        staying.state().restore(dir.resolve("copy"), () -> false);
        Request.Builder settled = detach().toBuilder();
        settled.getCommandBuilder().getDetachBuilder().setSettled(true);

        assertThat(staying.ask(settled.build()).hasInvalid()).isFalse();
        assertThat(staying.decide(transfer(shopper, "new", MERCHANT, 7))).isEqualTo(Outcome.APPLIED);
        staying.reopen();
        staying.ask(settled.build());
        Command.Builder reopen = Command.newBuilder();
        reopen.getMoveBuilder()
                .getReopenBuilder()
                .setSlots(all(1).getSlots())
                .setPlacement(settled.getCommand().getDetach().getPlacement());
        staying.ask(command(reopen));
        staying.applyEntry(List.of(settled.build(), settled.build()));

        assertThat(staying.references(MERCHANT)).containsExactly("new");
        assertThat(staying.state().groupStanding().getDetachedList()).containsExactly(1);
    }

    private Request detach() {
        return command(Command.newBuilder()
                .setDetach(Detach.newBuilder()
                        .setGroup(1)
                        .setPlacement(
                                leaving.state().groupStanding().getGiving().getPlacement())));
    }

    private long bytesOf(String suffix) throws IOException {
        leaving.ask(tick());
        leaving.state().checkpoint(dir.resolve("checkpoint" + leaving.state().appliedIndex()));
        return leaving.state().files().stream()
                .filter(file -> file.toString().endsWith(suffix))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static Move all(long id) {
        return Move.newBuilder()
                .setId(id)
                .setSlots(new Placement(2).slotsOf(1).toBytes())
                .build();
    }
}
