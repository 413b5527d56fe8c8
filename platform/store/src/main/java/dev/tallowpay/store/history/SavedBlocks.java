package dev.tallowpay.store.history;

import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Block;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.index.IndexKeeper;
import dev.tallowpay.store.history.index.IndexKind;
import dev.tallowpay.store.history.index.Indexes;
import dev.tallowpay.store.history.index.ItemCursor;
import dev.tallowpay.store.history.records.HistoryManifest;
import dev.tallowpay.store.history.records.SegmentCopy;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.SegmentFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the latest part of a checkpoint's sealed history. */
public final class SavedBlocks {
    /** The checkpoint's segments, of which some may be only in the archive. */
    public interface Segments {
        byte[] read(String file, long offset, int bytes) throws IOException;
    }

    private SavedBlocks() {}

    /** Visits every block of these slots that may have an entry of that time or later. */
    public static void since(
            long timeMs, Slots slots, Path checkpoint, String name, Segments segments, Consumer<Block> visitor)
            throws IOException {
        HistoryManifest manifest = HistoryFiles.readManifest(checkpoint, name);
        try (IndexKeeper runs = new IndexKeeper(checkpoint, manifest, 0)) {
            Indexes indexes = runs.current();
            for (int slot : slots.stream().toArray()) {
                List<BlockPlace> places = new ArrayList<>();
                for (ItemCursor items = indexes.scan(IndexKind.PLACES, slot, 0); items.next(); ) {
                    places.add(BlockPlace.at(items));
                }
                long laterBaseMs = Long.MAX_VALUE;
                for (BlockPlace place : places.reversed()) {
                    Block block =
                            read(segments, manifest.getSegments(place.segment()).getLocal(), place);
                    // A segment ends before the next begins.
                    if (laterBaseMs < timeMs && block.getBaseMs() < laterBaseMs) {
                        break;
                    }
                    laterBaseMs = block.getBaseMs();
                    visitor.accept(block);
                }
            }
        }
    }

    private static Block read(Segments segments, SegmentCopy copy, BlockPlace place) throws IOException {
        String file = SegmentFiles.nameOf(copy);
        BlockFrame frame =
                place.confirm(segments.read(file, SegmentFiles.offsetIn(copy, place.offset()), place.bytes()));
        if (frame == null) {
            throw new IOException(file + " has a bad block of slot " + place.slot());
        }
        return frame.parse();
    }
}
