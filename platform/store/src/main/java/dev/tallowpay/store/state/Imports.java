package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.state.records.ImportRecord;

/**
 * The taking half of a move. Each source has one copy under way here, whose shipments are taken once and in order. An opening
 * ends that copy for good, so what a slot holds when it is granted comes from one copy alone.
 */
final class Imports {
    private final Holdings holdings;
    private final Table table;
    private final Unloading unloading;

    Imports(Holdings holdings, Table table, Unloading unloading) {
        this.holdings = holdings;
        this.table = table;
        this.unloading = unloading;
    }

    static ImportRecord latestFrom(int source, Table table) {
        return Records.parse(ImportRecord.parser(), table, StorageKeys.importFrom(source));
    }

    ShipmentReceipt take(Shipment shipment, long nowMillis) {
        InvalidRequest.unless(
                shipment.getTarget() == holdings.number()
                        && Integer.compareUnsigned(shipment.getSource(), holdings.number()) < 0
                        && shipment.getCopy() != 0,
                "a shipment is not for this shard");
        ImportRecord.Builder copy = latestFrom(shipment.getSource(), table).toBuilder();
        if (shipment.hasOpening() && shipment.getCopy() != copy.getCopy()) {
            open(shipment, copy);
        }
        // A copy's opening may come again after another's, and then has a new attempt that its old shipments lack.
        boolean belongs = shipment.getCopy() == copy.getCopy()
                && (shipment.hasOpening() || shipment.getAttempt() == copy.getAttempt())
                && copy.getSoiled().isEmpty();
        if (belongs && shipment.getSequence() == copy.getSequence() + 1) {
            unload(shipment, copy, nowMillis);
        }
        table.put(StorageKeys.importFrom(shipment.getSource()), copy.build().toByteArray());
        boolean taken = belongs && shipment.getSequence() <= copy.getSequence();
        return ShipmentReceipt.newBuilder()
                .setTarget(holdings.number())
                .setCopy(shipment.getCopy())
                .setSequence(shipment.getSequence())
                .setTaken(taken)
                .setCaughtUp(taken && shipment.getCaughtUp())
                .setAttempt(copy.getAttempt())
                .setPlacement(holdings.describe().getPlacement())
                .build();
    }

    /** If the last copy left more than one step can discard, this one is not taken, and the next opening goes on. */
    private void open(Shipment shipment, ImportRecord.Builder copy) {
        Shipment.Opening opening = shipment.getOpening();
        holdings.learn(Holdings.placementIn(opening.getPlacement()));
        if (opening.getAccountsInHeads()) {
            unloading.expectAccountsInHeads();
        }
        Slots used = Slots.parse(copy.getSequence() > 0 ? copy.getAwaited() : copy.getSoiled());
        breakOffCopiesOf(notYetHere(used));
        copy.setAttempt(Math.max(copy.getAttempt(), shipment.getAttempt()) + 1)
                .setCopy(shipment.getCopy())
                .setSequence(0)
                .setAwaited(notYetHere(Slots.parse(opening.getSlots())).toBytes())
                .setSoiled(unloading.discard(notYetHere(used)).toBytes());
    }

    /** Several sources may have an {@link OldCopy} of one slot, and none may go on from what is being discarded. */
    private void breakOffCopiesOf(Slots discarded) {
        for (int source = 0; source < holdings.number() && !discarded.isEmpty(); source++) {
            ImportRecord other = latestFrom(source, table);
            if (!Slots.parse(other.getAwaited()).within(discarded).isEmpty()) {
                table.put(
                        StorageKeys.importFrom(source),
                        other.toBuilder().clearCopy().build().toByteArray());
            }
        }
    }

    private void unload(Shipment shipment, ImportRecord.Builder copy, long nowMillis) {
        Slots awaited = notYetHere(Slots.parse(copy.getAwaited()));
        Slots granted = Slots.parse(shipment.getGranted());
        InvalidRequest.unless(granted.minus(awaited).isEmpty(), "a shipment grants slots that were not copied");
        unloading.unload(shipment, awaited, nowMillis);
        if (!granted.isEmpty()) {
            holdings.open(granted);
        }
        copy.setSequence(shipment.getSequence());
    }

    private Slots notYetHere(Slots slots) {
        return Slots.of(slots.stream().filter(slot -> holdings.placement().shardOfSlot(slot) < holdings.number()));
    }
}
