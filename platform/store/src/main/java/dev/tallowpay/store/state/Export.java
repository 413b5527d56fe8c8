package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.ShipmentReceipt;
import java.security.SecureRandom;

/**
 * One copy of the slots that are leaving, as a row of shipments. The shard goes on changing meanwhile, and the copy follows.
 * Whenever nothing is left to ship, the target has the leaving slots exactly as they are here.
 */
final class Export implements AutoCloseable {
    private static final SecureRandom IDS = new SecureRandom();

    private final Holdings holdings;
    private final Owners owners;
    private final TableExport table;
    private final ShelfExport shelf;
    private final JournalExport journal;

    /** It is given out again until its receipt comes. */
    private Shipment underWay;

    Export(Holdings holdings, Storage storage, Owners owners, PublishedChanges published) {
        this.holdings = holdings;
        this.owners = owners;
        table = new TableExport(storage.table(), holdings);
        shelf = new ShelfExport(owners, published, holdings);
        journal = new JournalExport(storage.archive().journal(), storage.origins(), holdings);
        underWay = Shipment.newBuilder()
                .setSource(holdings.number())
                .setTarget(holdings.target())
                .setCopy(IDS.nextLong() | 1)
                .setAttempt(holdings.attempt())
                .setOpening(Shipment.Opening.newBuilder()
                        .setSlots(holdings.leaving().toBytes())
                        .setPlacement(holdings.describe().getPlacement())
                        .setAccountsInHeads(storage.origins().accountsInHeads()))
                .build();
    }

    Shipment underWay() {
        return underWay;
    }

    boolean awaits(ShipmentReceipt receipt) {
        return receipt.getCopy() == underWay.getCopy() && receipt.getSequence() == underWay.getSequence();
    }

    /** Whether more has changed than it can keep track of, as when the target has been away. */
    boolean isOverrun() {
        return table.isOverrun() || shelf.isOverrun();
    }

    long uncopiedBytes() {
        return journal.unreadBytes();
    }

    /** Takes the receipt that it {@link #awaits}. Returns false if this copy cannot go on. */
    boolean shipNext(ShipmentReceipt receipt) {
        long attempt = underWay.hasOpening() ? receipt.getAttempt() : underWay.getAttempt();
        if (!receipt.getTaken() || attempt != holdings.attempt() || isOverrun()) {
            return false;
        }
        Shipment.Builder next = Shipment.newBuilder()
                .setSource(underWay.getSource())
                .setTarget(underWay.getTarget())
                .setCopy(underWay.getCopy())
                .setAttempt(attempt)
                .setSequence(underWay.getSequence() + 1);
        owners.save();
        boolean whole = table.fill(next);
        whole &= shelf.fill(next);
        // Facts build on the accounts that format 1 left in heads.
        whole &= table.isScanned() && journal.fill(next);
        if (whole) {
            next.setGranted(holdings.frozen().toBytes())
                    .setCaughtUp(holdings.frozen().isEmpty());
        }
        underWay = next.build();
        return true;
    }

    @Override
    public void close() {
        table.close();
    }
}
