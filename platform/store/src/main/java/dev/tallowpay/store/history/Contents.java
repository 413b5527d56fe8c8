package dev.tallowpay.store.history;

import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.index.Indexes;
import dev.tallowpay.store.history.records.HistoryManifest;
import dev.tallowpay.store.history.records.SegmentRecord;
import dev.tallowpay.store.history.records.SlotExtent;
import dev.tallowpay.store.history.segment.BlockFrame;
import java.io.IOException;
import java.util.List;

/**
 * The history after so many of the changes since it was opened. It never changes, and all its files are written.
 *
 * @param slots of every slot
 * @param seeds those of the slots again, so that a look for a key does not miss the cache for them
 * @param receiving the segment that blocks from other groups are still added to, or {@link #NO_SEGMENT}
 */
@SuppressWarnings("ArrayRecordComponent") // Contents are not compared.
record Contents(
        long changes,
        long sealedBefore,
        List<SlotExtent> slots,
        long[] seeds,
        List<SegmentRecord> segments,
        int receiving,
        Indexes indexes) {
    static final int NO_SEGMENT = -1;

    HistoryManifest toManifest() {
        HistoryManifest.Builder manifest = indexes.toManifest()
                .setSealedBefore(sealedBefore)
                .addAllSlots(slots.stream().filter(slot -> slot.getBlocks() > 0).toList())
                .addAllSegments(segments);
        return (receiving == NO_SEGMENT ? manifest : manifest.setReceiving(receiving)).build();
    }

    boolean needs(int slot, int segment) {
        return slots.get(slot).getBlocks() > 0 && segment >= slots.get(slot).getFirstSegment();
    }

    /** Its segment must have a local copy. */
    BlockFrame read(BlockReader reader, BlockPlace place) throws IOException {
        return reader.read(segments.get(place.segment()).getLocal(), place);
    }
}
