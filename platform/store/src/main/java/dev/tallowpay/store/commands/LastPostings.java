package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.GroupRecordOrBuilder;
import dev.tallowpay.store.api.v4.LogStamp;
import java.util.BitSet;

/**
 * For each slot, a log entry after which no merchant's event was posted there. It is this replica's own knowledge, which begins with
 * the entry at which its state was opened, so only queries may use it.
 */
public final class LastPostings {
    private final GroupRecordOrBuilder group;
    private final long openedAtIndex;
    private final long openedAtMs;
    /** In turn, a slot's index and its time, so that a sale writes one cache line. */
    private final long[] bySlot = new long[2 * Placement.SLOTS];

    LastPostings(GroupRecordOrBuilder group) {
        this.group = group;
        openedAtIndex = group.getAppliedIndex();
        openedAtMs = group.getTimeMs();
    }

    void note(int slot) {
        bySlot[2 * slot] = group.getAppliedIndex();
        bySlot[2 * slot + 1] = group.getTimeMs();
    }

    /** The latest of these slots' entries, without its checksum. */
    public LogStamp.Builder among(BitSet slots) {
        long index = openedAtIndex;
        long timeMs = openedAtMs;
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            index = Math.max(index, bySlot[2 * slot]);
            timeMs = Math.max(timeMs, bySlot[2 * slot + 1]);
        }
        return LogStamp.newBuilder().setIndex(index).setTimeMs(timeMs);
    }
}
