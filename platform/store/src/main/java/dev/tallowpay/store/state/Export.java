package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.Slots;
import java.security.SecureRandom;

/**
 * One copy of the slots that are leaving, as a row of shipments. The shard goes on changing meanwhile, and the copy follows.
 * Whenever nothing is left to ship, the target has the leaving slots exactly as they are here.
 */
final class Export implements AutoCloseable {
    private static final SecureRandom IDS = new SecureRandom();

    private final Holdings holdings;
    private final Cargo cargo;

    /** It is given out again until its receipt comes. */
    private Shipment underWay;

    Export(Holdings holdings, Cargo cargo) {
        this.holdings = holdings;
        this.cargo = cargo;
        underWay = opening(holdings, holdings.target(), holdings.leaving(), cargo);
    }

    static Shipment opening(Holdings holdings, int target, Slots slots, Cargo cargo) {
        return Shipment.newBuilder()
                .setSource(holdings.number())
                .setTarget(target)
                .setCopy(IDS.nextLong() | 1)
                .setAttempt(holdings.attempt())
                .setOpening(Shipment.Opening.newBuilder()
                        .setSlots(slots.toBytes())
                        .setPlacement(holdings.describe().getPlacement())
                        .setAccountsInHeads(cargo.accountsInHeads()))
                .build();
    }

    static Shipment.Builder following(Shipment last, ShipmentReceipt receipt) {
        return Shipment.newBuilder()
                .setSource(last.getSource())
                .setTarget(last.getTarget())
                .setCopy(last.getCopy())
                .setAttempt(last.hasOpening() ? receipt.getAttempt() : last.getAttempt())
                .setSequence(last.getSequence() + 1);
    }

    static boolean answers(ShipmentReceipt receipt, Shipment shipment) {
        return receipt.getCopy() == shipment.getCopy() && receipt.getSequence() == shipment.getSequence();
    }

    Shipment underWay() {
        return underWay;
    }

    boolean awaits(ShipmentReceipt receipt) {
        return answers(receipt, underWay);
    }

    boolean isOverrun() {
        return cargo.isOverrun();
    }

    long uncopiedBytes() {
        return cargo.uncopiedBytes();
    }

    /** Takes the receipt that it {@link #awaits}. Returns false if this copy cannot go on. */
    boolean shipNext(ShipmentReceipt receipt) {
        Shipment.Builder next = following(underWay, receipt);
        if (!receipt.getTaken() || next.getAttempt() != holdings.attempt() || isOverrun()) {
            return false;
        }
        if (cargo.fill(next)) {
            next.setGranted(holdings.frozen().toBytes())
                    .setCaughtUp(holdings.frozen().isEmpty());
        }
        underWay = next.build();
        return true;
    }

    @Override
    public void close() {
        cargo.close();
    }
}
