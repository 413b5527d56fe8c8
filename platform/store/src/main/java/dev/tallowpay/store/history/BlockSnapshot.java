package dev.tallowpay.store.history;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.FetchCache;
import dev.tallowpay.store.cold.Fetchers;
import dev.tallowpay.store.cold.Lane;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.index.IndexKind;
import dev.tallowpay.store.history.index.ItemCursor;
import dev.tallowpay.store.history.records.SegmentRecord;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.SegmentFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The blocks that the slots had at one moment, for any thread. Reading them waits for the disk, and fails once a slot has been dropped. */
public final class BlockSnapshot {
    /** What all snapshots of a history share. Its downloads have threads of their own, so they delay no caller's. */
    record Source(
            BlockReader reader,
            Published published,
            SectionSource archive,
            FetchCache<BlockPlace, BlockFrame> downloaded,
            Fetchers downloads) {
        Source(BlockReader reader, Published published, SectionSource archive, long cacheBytes) {
            this(reader, published, archive, new FetchCache<>(cacheBytes), new Fetchers(Lane.ARCHIVE, Clock.SYSTEM));
        }
    }

    private static final int HEAP_OF_A_FRAME = 128;
    private static final Fetchers.Outcome TOO_SLOW = new Fetchers.Outcome(0, true);

    private final Source source;
    private final Contents then;

    BlockSnapshot(Source source) {
        this.source = source;
        then = source.published.contents();
    }

    /** It has the segments before this number. */
    public long sealedBefore() {
        return then.sealedBefore();
    }

    /** Of two snapshots, the later has the higher. */
    public long version() {
        return then.changes();
    }

    /** Whether the slot still has the blocks that it had in that version, and perhaps more that were sealed since. */
    public boolean continues(long version, int slot) {
        return source.published.covers(version, slot);
    }

    public int blocksOf(int slot) {
        return then.slots().get(slot).getBlocks();
    }

    /** Of the slot's blocks from one number until another. */
    public List<BlockPlace> places(int slot, int first, int end) throws IOException {
        List<BlockPlace> places = new ArrayList<>();
        read(slot, now -> {
            places.clear();
            ItemCursor items = now.indexes().scan(IndexKind.PLACES, slot, first);
            while (places.size() < end - first) {
                if (!items.next() || items.key() != first + places.size()) {
                    throw new IOException("the index lacks a block of slot " + slot);
                }
                places.add(BlockPlace.at(items));
            }
        });
        return places;
    }

    /** Whether all of the block is known to have been posted before that time. Then so were the slot's earlier ones. */
    public boolean endsBy(BlockPlace place, long timeMs) {
        long untilMs = segmentOf(place).getUntilMs();
        return untilMs != 0 && untilMs <= timeMs;
    }

    public boolean needsDownload(BlockPlace place) {
        return !segmentOf(place).hasLocal() && source.downloaded.get(place) == null;
    }

    /** Null if it must be downloaded first. */
    public @Nullable BlockFrame frame(BlockPlace place) throws IOException {
        @Nullable BlockFrame[] frame = new BlockFrame[1];
        read(
                place.slot(),
                now -> frame[0] = now.segments().get(place.segment()).hasLocal()
                        ? now.read(source.reader, place)
                        : source.downloaded.get(place));
        return frame[0];
    }

    /** Downloads them side by side, and returns whether all came in time. One that has begun goes on, for the next reader. */
    public boolean download(List<BlockPlace> places, long nanos) {
        if (!source.downloads.takesMore()) {
            return false;
        }
        CompletableFuture<Fetchers.Outcome> all = source.downloads.run(places.stream()
                .map(place -> new Fetch(Fetch.Kind.ARCHIVED, () -> download(place)))
                .toList());
        return !all.completeOnTimeout(TOO_SLOW, nanos, TimeUnit.NANOSECONDS)
                .join()
                .failed();
    }

    private void download(BlockPlace place) {
        source.downloaded.put(
                place, download(source.archive, segmentOf(place), place), HEAP_OF_A_FRAME + place.bytes());
    }

    static BlockFrame download(SectionSource archive, SegmentRecord segment, BlockPlace place) {
        try {
            int offset = SegmentFiles.offsetIn(segment.getArchived(), place.offset());
            return Objects.requireNonNull(place.confirm(
                    archive.read(segment.getObject(), offset, place.bytes(), bytes -> place.confirm(bytes) != null)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SegmentRecord segmentOf(BlockPlace place) {
        return source.published.contents().segments().get(place.segment());
    }

    private void read(int slot, Published.Reading reading) throws IOException {
        source.published.read(slot, now -> {
            if (!continues(version(), slot)) {
                throw new IOException("slot " + slot + " has left");
            }
            reading.of(now);
        });
    }
}
