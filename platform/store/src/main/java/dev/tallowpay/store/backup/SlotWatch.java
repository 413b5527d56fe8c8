package dev.tallowpay.store.backup;

import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.state.RocksStateMachine;
import java.util.HashMap;
import java.util.Map;

/** Follows a replay, and notes for each of some slots the last state that had it: open, frozen or kept. */
final class SlotWatch {
    private final RocksStateMachine state;
    private final Holdings holdings;
    private final long cluster;
    private final BaseName base;
    private final LostSlots lost;
    private final Map<Integer, SlotCopy> found = new HashMap<>();
    private final long[] heldAtMs = new long[Placement.SLOTS];
    private Slots watched;

    // As of the last look.
    private ArchivedState seen;
    private long changes = -1;
    private Slots held = Slots.NONE;
    private Slots kept = Slots.NONE;
    private Placement epochs;

    SlotWatch(RocksStateMachine state, long cluster, BaseName base, Slots watched, LostSlots lost) {
        this.state = state;
        this.cluster = cluster;
        this.base = base;
        this.watched = watched;
        this.lost = lost;
        holdings = state.parts().holdings;
        epochs = holdings.placement();
        seen = now();
    }

    /** Call before each entry is applied. */
    void before(Batch entry) {
        look();
        if (holdings.number() == lost.group()) {
            Slots creditedAgain = lost.sentAgainTo(entry).within(held);
            if (!creditedAgain.isEmpty()) {
                note(creditedAgain);
                watched = watched.minus(creditedAgain);
            }
        }
    }

    Map<Integer, SlotCopy> end() {
        look();
        note(held.plus(kept));
        return found;
    }

    private void look() {
        if (holdings.changes() != changes) {
            changes = holdings.changes();
            held.stream().forEach(slot -> heldAtMs[slot] = seen.timeMs());
            note(held.plus(kept).minus(holdings.held()).minus(holdings.kept()));
            held = holdings.held();
            kept = holdings.kept();
            epochs = holdings.keptAsOf().merge(holdings.placement(), held::contains);
        }
        seen = now();
    }

    private void note(Slots slots) {
        slots.within(watched).stream().forEach(slot -> {
            boolean left = kept.contains(slot);
            found.put(slot, new SlotCopy(seen, epochs.epochOfSlot(slot), left, left ? heldAtMs[slot] : seen.timeMs()));
        });
    }

    private ArchivedState now() {
        return new ArchivedState(cluster, holdings.number(), base, state.appliedIndex(), state.timeMs());
    }
}
