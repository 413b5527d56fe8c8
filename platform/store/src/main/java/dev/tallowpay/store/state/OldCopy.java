package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.Slots;
import java.util.BitSet;

/**
 * What a shard still has of slots that it gave away, as a row of shipments for a target that has lost them. Release 0.4.0
 * did not note which slots passed a shard by, so it grants only those for which it finds any data, and those that it began
 * with. The last shipment is marked as caught up.
 */
final class OldCopy implements AutoCloseable {
    private final Cargo cargo;
    private final BitSet held = new BitSet();
    private Shipment underWay;

    OldCopy(Holdings holdings, int target, Slots slots, Cargo cargo) {
        this.cargo = cargo;
        slots.within(holdings.foundedWith()).stream().forEach(held::set);
        underWay = Export.opening(holdings, target, slots, cargo);
    }

    Shipment underWay() {
        return underWay;
    }

    /** Returns false if the receipt is another's, or this copy cannot go on. */
    boolean shipNext(ShipmentReceipt receipt) {
        if (!Export.answers(receipt, underWay) || !receipt.getTaken() || cargo.isOverrun()) {
            return false;
        }
        Shipment.Builder next = Export.following(underWay, receipt);
        boolean whole = cargo.fill(next);
        next.getEntriesList()
                .forEach(entry -> held.set(StorageKeys.slot(entry.getKey().toByteArray())));
        next.getFactsList()
                .forEach(fact -> held.set(
                        StorageKeys.slot(StorageKeys.owner(Unloading.parse(fact).subject()))));
        next.getPricesList().forEach(row -> held.set(Shelves.slotOfRow(row.getName())));
        if (whole) {
            next.setGranted(Slots.of(held.stream()).toBytes()).setCaughtUp(true);
        }
        underWay = next.build();
        return true;
    }

    @Override
    public void close() {
        cargo.close();
    }
}
