package dev.tallowpay.ledger;

import java.util.List;

/**
 * The restores that have led to this cluster. Each has begun a history, and the one before the first is 0. See
 * journal/bugs/feed-cursor-misses-a-restore.md.
 *
 * @param all oldest first
 */
public record Restores(List<Restore> all) {
    public static final Restores NONE = new Restores(List.of());

    /** It has kept every log entry that is dated up to that time. */
    public record Restore(int history, long keptThroughMs) {}

    int presentHistory() {
        return all.isEmpty() ? 0 : all.getLast().history();
    }

    /** The time up to which all of that history is part of this one. Of one that has branched off elsewhere, nothing is known. */
    long keptThroughMs(int history) {
        long keptMs = Long.MAX_VALUE;
        for (Restore restore : all.reversed()) {
            if (restore.history() == history) {
                return keptMs;
            }
            keptMs = Math.min(keptMs, restore.keptThroughMs());
        }
        return history == 0 ? keptMs : 0;
    }
}
