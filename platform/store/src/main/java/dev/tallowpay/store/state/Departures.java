package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Giving;
import dev.tallowpay.store.api.Move;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.ShipAgain;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.Slots;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The giving half of a move. What it decides is in {@link Holdings}, and the same on every replica. The {@link Export} is only
 * in the memory of the leader that is asked for shipments, because replicas lay the same data out differently.
 */
final class Departures {
    /** How long a move waits for a relay that died with a shipment. */
    private static final long LEASE_MILLIS = 300;

    private final Holdings holdings;
    private final Links links;
    private final Function<Supplier<Slots>, Cargo> cargoOf;

    private @Nullable Export export;
    private @Nullable OldCopy oldCopy;
    private long exportTerm;
    private long advancedMillis;

    /** Of all copies, since each step in which the target discards an old one is the opening of another. */
    private long receipts;

    Departures(Holdings holdings, Links links, Function<Supplier<Slots>, Cargo> cargoOf) {
        this.holdings = holdings;
        this.links = links;
        this.cargoOf = cargoOf;
    }

    void beginEntry() {
        if (export != null && (exportTerm != links.term() || holdings.leaving().isEmpty() || export.isOverrun())) {
            dropExport();
        }
    }

    Giving give(Move move) {
        Slots slots = Slots.parse(move.getSlots());
        if (!slots.isEmpty() && holdings.leaving().isEmpty()) {
            checkTarget(move);
            dropExport();
            holdings.beginMove(move.getTarget(), slots);
        }
        Giving.Builder giving =
                Giving.newBuilder().setPlacement(holdings.describe().getPlacement());
        if (!holdings.leaving().isEmpty()) {
            giving.setMove(Move.newBuilder()
                    .setTarget(holdings.target())
                    .setSlots(holdings.leaving().toBytes()));
            if (export != null) {
                giving.setUncopiedBytes(export.uncopiedBytes()).setShipments(receipts);
            }
        }
        return giving.build();
    }

    /** The part of an {@link Advance} that every replica makes. */
    void advance(ShipmentReceipt receipt, long nowMillis) {
        Placement targets = Holdings.placementIn(receipt.getPlacement());
        advancedMillis = nowMillis;
        if (holdings.leaving().isEmpty() || receipt.getTarget() != holdings.target()) {
            return;
        }
        holdings.hearFromTarget(targets, receipt.getAttempt());
        // A shard that has lost history may yet get a better copy of its data, and must keep its slots until that is
        // decided.
        if (receipt.getCaughtUp() && receipt.getAttempt() == holdings.attempt() && !links.lostHistory()) {
            holdings.freezeSlice();
        }
    }

    /** The answer to it. Of two relays, the one whose receipt comes second is sent home. */
    Shipment shipmentAfter(ShipmentReceipt receipt) {
        if (holdings.leaving().isEmpty()) {
            return Shipment.getDefaultInstance();
        }
        if (export != null && export.awaits(receipt)) {
            receipts++;
            if (export.shipNext(receipt)) {
                return export.underWay();
            }
            dropExport();
        } else if (export != null && receipt.getCopy() != 0) {
            return Shipment.getDefaultInstance();
        }
        if (export == null) {
            dropExport();
            export = new Export(holdings, cargoOf.apply(holdings::leaving));
            exportTerm = links.term();
        }
        return export.underWay();
    }

    /** Changes nothing here. The answer is empty if the copy has been broken off, as by a move or an election. */
    Shipment shipAgain(ShipAgain request) {
        if (!holdings.leaving().isEmpty()) {
            return Shipment.getDefaultInstance();
        }
        if (request.hasMove()) {
            Move move = request.getMove();
            checkTarget(move);
            Slots gone = Slots.of(Slots.parse(move.getSlots()).stream().filter(holdings::gaveAway));
            dropExport();
            oldCopy = new OldCopy(holdings, move.getTarget(), gone, cargoOf.apply(() -> gone));
        } else if (oldCopy == null || !oldCopy.shipNext(request.getReceipt())) {
            return Shipment.getDefaultInstance();
        }
        Shipment next = oldCopy.underWay();
        if (next.getCaughtUp()) {
            dropExport();
        }
        return next;
    }

    boolean waitsForARelay(long nowMillis) {
        return !holdings.leaving().isEmpty() && Math.abs(nowMillis - advancedMillis) >= LEASE_MILLIS;
    }

    private void checkTarget(Move move) {
        InvalidRequest.unless(
                move.getTarget() > holdings.number() && move.getTarget() < Placement.SLOTS,
                "slots move only to a shard with a higher number");
    }

    private void dropExport() {
        if (oldCopy != null) {
            oldCopy.close();
            oldCopy = null;
        }
        if (export != null) {
            export.close();
            export = null;
        }
    }
}
