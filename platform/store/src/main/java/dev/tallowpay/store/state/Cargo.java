package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.Slots;
import java.util.function.Supplier;

/** All that a shard has of some slots, as it fills shipments. It follows what changes meanwhile. Only one may be open. */
final class Cargo implements AutoCloseable {
    private final Origins origins;
    private final Owners owners;
    private final TableExport table;
    private final ShelfExport shelf;
    private final JournalExport journal;

    /** @param slots may shrink */
    Cargo(Supplier<Slots> slots, Storage storage, Owners owners, PublishedChanges published) {
        this.owners = owners;
        origins = storage.origins();
        table = new TableExport(storage.table(), slots);
        shelf = new ShelfExport(owners, published, slots);
        journal = new JournalExport(storage.archive().journal(), origins, slots);
    }

    boolean accountsInHeads() {
        return origins.accountsInHeads();
    }

    /** Whether more has changed than it can keep track of, as when the target has been away. */
    boolean isOverrun() {
        return table.isOverrun() || shelf.isOverrun();
    }

    long uncopiedBytes() {
        return journal.unreadBytes();
    }

    /** Returns whether nothing is left. */
    boolean fill(Shipment.Builder next) {
        owners.save();
        boolean whole = table.fill(next);
        whole &= shelf.fill(next);
        // Facts build on the accounts that format 1 left in heads.
        whole &= table.isScanned() && journal.fill(next);
        return whole;
    }

    @Override
    public void close() {
        table.close();
    }
}
