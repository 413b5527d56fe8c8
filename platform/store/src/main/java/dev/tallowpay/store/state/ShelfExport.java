package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Changes;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Tail;
import java.util.List;
import java.util.function.Supplier;

/** Copies the prices of the merchants that are leaving: one scan of the shelf, and the changes that are published meanwhile. */
final class ShelfExport {
    private final Owners owners;
    private final PublishedChanges published;
    private final Supplier<Slots> leaving;
    private String scannedThrough = "";
    private boolean scanned;
    private long position;

    ShelfExport(Owners owners, PublishedChanges published, Supplier<Slots> leaving) {
        this.owners = owners;
        this.published = published;
        this.leaving = leaving;
        position = published.position();
    }

    boolean isOverrun() {
        return published.position() - position > PublishedChanges.KEPT;
    }

    /** Returns whether nothing is left. */
    boolean fill(Shipment.Builder shipment) {
        for (int pages = 0; pages < StoreLimits.PAGED_READS && !scanned; pages++) {
            Found page = Reads.find(
                            owners.forReading(Shelves.OWNER),
                            List.of(Ops.scan("", scannedThrough, StoreLimits.PAGE_ITEMS)))
                    .getFirst();
            page.getRowsList().forEach(row -> add(shipment, row));
            scanned = !page.getMore();
            scannedThrough = scanned ? "" : page.getRowsList().getLast().getName();
        }
        Changes changes = published.tail(Tail.newBuilder()
                .setAfter(position)
                .setLimit(StoreLimits.PAGE_ITEMS)
                .build());
        changes.getChangesList().stream()
                .filter(change -> Shelves.isShelf(change.getOwner()))
                .forEach(change -> add(shipment, change.getRow()));
        position = changes.getPosition();
        return scanned && !changes.getMore();
    }

    private void add(Shipment.Builder shipment, Row row) {
        if (leaving.get().contains(Shelves.slotOfRow(row.getName()))) {
            shipment.addPrices(row);
        }
    }
}
