package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Names;
import dev.tallowpay.store.api.Placement;

/** The store group that held each owner when the run began. */
final class StoreGroups {
    private final Placement placement;

    /** A record that does not give the number of groups is taken for one. */
    StoreGroups(RunRecord run) {
        placement = new Placement(Math.max(1, run.drill().storeGroups()));
    }

    int of(int owner) {
        return placement.shardOf(Names.subject(owner));
    }
}
