package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Mark;
import java.util.List;

/** Tells whether one state of a group continues an earlier one. */
public final class Forks {
    private Forks() {}

    /**
     * Whether the later history opened a term where the earlier, which ends at this entry, did not. A group that goes back
     * to an old copy does that as it starts.
     */
    public static boolean partsFrom(Lineage later, Lineage earlier, long index) {
        List<Mark> known = earlier.getOpeningsList();
        return !known.isEmpty()
                && Openings.through(later, index).getOpeningsList().stream()
                        .anyMatch(opening ->
                                opening.getIndex() >= known.getFirst().getIndex() && !known.contains(opening));
    }
}
