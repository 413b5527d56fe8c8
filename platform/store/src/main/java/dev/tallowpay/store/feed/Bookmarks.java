package dev.tallowpay.store.feed;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.history.BlockSnapshot;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** What readers have learned of each slot's blocks, so that one near the end need not look at old ones. Any thread may use it. */
final class Bookmarks {
    /** The order events in so many blocks were all posted before that time. */
    private record Mark(long version, int blocks, long beforeMs) {}

    private final AtomicReferenceArray<@Nullable Mark> marks = new AtomicReferenceArray<>(Placement.SLOTS);

    /** How many blocks are known to have nothing of that time or later. */
    int blocksBefore(long timeMs, int slot, BlockSnapshot snapshot) {
        Mark mark = current(slot, snapshot);
        return mark != null && mark.beforeMs <= timeMs ? Math.min(mark.blocks, snapshot.blocksOf(slot)) : 0;
    }

    void note(int slot, int blocks, long beforeMs, BlockSnapshot snapshot) {
        Mark mark = current(slot, snapshot);
        if (mark == null || blocks > mark.blocks || (blocks == mark.blocks && beforeMs < mark.beforeMs)) {
            marks.set(slot, new Mark(snapshot.version(), blocks, beforeMs));
        }
    }

    private @Nullable Mark current(int slot, BlockSnapshot snapshot) {
        Mark mark = marks.get(slot);
        return mark != null && snapshot.continues(Math.min(mark.version, snapshot.version()), slot) ? mark : null;
    }
}
