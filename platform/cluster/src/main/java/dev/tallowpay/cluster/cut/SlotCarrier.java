package dev.tallowpay.cluster.cut;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.ShipAgain;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.format.KnownCommands;
import java.io.IOException;
import java.util.Collections;
import java.util.function.Consumer;

/** Takes an old copy of slots to the group that has lost them, and says how old it is. */
record SlotCarrier(Groups groups, int target, Consumer<String> report) {
    interface Source {
        Shipment ship(ShipAgain step) throws IOException;
    }

    /** Before the step, so that an interruption cannot leave it untold. */
    void tell(Slots slots, String fate) {
        if (!slots.isEmpty()) {
            report.accept(
                    "%s of the %s slots, on store group %s, %s".formatted(slots.size(), Placement.SLOTS, target, fate));
        }
    }

    /** A copy in an earlier format does not say so itself. */
    private Shipment markedAsOld(Shipment shipment) throws IOException {
        if (groups.format(target) < KnownCommands.LOSS_FORMAT) {
            return shipment.toBuilder().clearLeftMs().build();
        }
        int unmarked = Slots.parse(shipment.getGranted()).size() - shipment.getLeftMsCount();
        return shipment.toBuilder()
                .addAllLeftMs(Collections.nCopies(unmarked, 0L))
                .build();
    }

    /** Returns whether the target then holds them all. */
    boolean carry(String sourceName, Source source, Slots slots) throws IOException {
        ShipAgain begin = ShipAgain.newBuilder()
                .setMove(Move.newBuilder().setTarget(target).setSlots(slots.toBytes()))
                .build();
        for (ShipAgain step = begin; ; ) {
            Shipment shipment = markedAsOld(source.ship(step));
            ShipmentReceipt receipt = shipment.getCopy() == 0
                    ? ShipmentReceipt.getDefaultInstance()
                    : groups.ask(target, "unload", shipment).getMove().getReceipt();
            if (receipt.getCaughtUp()) {
                Placement its = Placement.parse(receipt.getPlacement());
                return slots.minus(its.slotsOf(target)).isEmpty();
            }
            if (!receipt.getTaken() && !(shipment.getSequence() == 0 && receipt.getCopy() != 0)) {
                throw new IOException(
                        "the copy from %s to store group %s was broken off".formatted(sourceName, target));
            }
            // With each opening that it refuses, the target discards more of what an earlier copy left.
            step = receipt.getTaken()
                    ? ShipAgain.newBuilder().setReceipt(receipt).build()
                    : begin;
        }
    }
}
