package dev.tallowpay.pricing;

import dev.tallowpay.domain.Routing;
import dev.tallowpay.domain.SlotRound;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Whereabouts;

/** The slots that a copy of one shard's prices can speak for: those that were open there when it was last confirmed, or since. */
final class Coverage {
    private final int shard;
    private final Routing routing;

    /** Nearly every answer says the same, so the last is remembered with its meaning. */
    private Whereabouts lastHeard = Whereabouts.getDefaultInstance();

    private Slots lastOpen = Slots.NONE;

    private Slots covered = Slots.NONE;
    private Slots coveredAtLastPoll = Slots.NONE;
    private boolean grown;

    Coverage(int shard, Routing routing) {
        this.shard = shard;
        this.routing = routing;
    }

    /** Also tells the routing where the other slots are. */
    Slots openIn(Whereabouts whereabouts) {
        if (!whereabouts.equals(lastHeard)) {
            routing.learn(whereabouts);
            lastHeard = whereabouts;
            lastOpen = SlotRound.openOn(shard, whereabouts);
        }
        return lastOpen;
    }

    boolean includes(int slot) {
        return covered.contains(slot);
    }

    Slots within(Slots open) {
        return covered.equals(open) ? open : covered.within(open);
    }

    void become(Slots open) {
        if (!open.equals(covered)) {
            grown |= !covered.isEmpty() && !open.minus(covered).isEmpty();
            covered = open;
        }
    }

    /** Call at each poll. Slots arrive a few at a time, and their prices are worth fetching only once all are there. */
    boolean hasSettledAfterGrowing() {
        boolean settled = grown && covered.equals(coveredAtLastPoll);
        grown &= !settled;
        coveredAtLastPoll = covered;
        return settled;
    }
}
