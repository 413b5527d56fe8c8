package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.Step;

/**
 * What binds all of a shard's slots, and is in none of their rows. It goes with the shipment that grants them. They are frozen by
 * then, so they take along all that was answered for them.
 */
record Bindings(Bars bars, Fences fences, Reprieves reprieves, Warrants warrants, Step step) {
    Shipment addTo(Shipment shipment) {
        if (shipment.getGranted().isEmpty()) {
            return shipment;
        }
        Shipment.Builder bound = shipment.toBuilder().setBarredBeforeMs(bars.latestMs());
        if (step.format() >= KnownCommands.BINDINGS_FORMAT) {
            bound.setFencedThrough(fences.allStoppedThrough())
                    .addAllGraces(reprieves.inForceFor(Slots.parse(shipment.getGranted())))
                    .setRevokedOperators(warrants.revokedOperators());
        }
        return bound.build();
    }

    /** After the shipment has been unloaded. It may come more than once. */
    void takeFrom(Shipment shipment) {
        bars.raiseAll(Math.min(shipment.getBarredBeforeMs(), step.timeMs()));
        fences.stopAllThrough(shipment.getFencedThrough());
        reprieves.adopt(shipment.getGracesList());
        warrants.adopt(shipment.getRevokedOperators());
    }
}
