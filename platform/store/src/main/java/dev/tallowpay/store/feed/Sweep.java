package dev.tallowpay.store.feed;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.FeedPlace;
import dev.tallowpay.store.feed.SlotBlocks.Lacking;
import dev.tallowpay.store.history.BlockSnapshot;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.OwnerPart;
import dev.tallowpay.store.recent.Posted;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Fills one page from a window: slot by slot, first from the blocks and then from what was in memory. It may run on any thread. */
final class Sweep {
    /** They may hold nothing but shoppers' entries. */
    private static final int MOST_READS = 512;

    private static final int DOWNLOADS_AT_ONCE = 64;
    private static final long ARCHIVE_NANOS = Duration.ofMillis(400).toNanos();

    final Draft draft;

    private final Window window;
    private final RecentEvents recent;
    private final BlockSnapshot snapshot;
    private final Bookmarks bookmarks;
    private final Map<Integer, SlotBlocks> blocksOf = new HashMap<>();
    private final FieldWriter scratch = new FieldWriter();
    private final BitSet done = new BitSet();

    /** By the slots' places in the window: blocks before these have nothing for it. */
    private final int[] lowest;

    private int at;
    private FeedPlace.@Nullable Builder place;
    private int reads;
    private boolean sawLater;
    private boolean archiveFailed;

    Sweep(Window window, int pageBytes, RecentEvents recent, BlockSnapshot snapshot, Bookmarks bookmarks) {
        this.window = window;
        this.recent = recent;
        this.snapshot = snapshot;
        this.bookmarks = bookmarks;
        draft = new Draft(pageBytes);
        lowest = new int[window.slots.length];
        for (int i = 0; i < lowest.length; i++) {
            lowest[i] = bookmarks.blocksBefore(window.fromMs, window.slots[i], snapshot);
        }
        sawLater = recent.sawLater();
    }

    boolean needsDisk() {
        for (int i = 0; i < lowest.length; i++) {
            if (hasBlocks(i)) {
                return true;
            }
        }
        return false;
    }

    void run() throws IOException {
        long endsAt = System.nanoTime() + ARCHIVE_NANOS;
        for (boolean first = true; ; first = false) {
            try {
                while (at < window.slots.length && hasRoom() && finishSlot()) {
                    done.set(window.slots[at++]);
                    place = null;
                }
                return;
            } catch (Lacking lacking) {
                long left = endsAt - System.nanoTime();
                if (left <= 0 || !snapshot.download(soonNeeded(lacking.place), left)) {
                    archiveFailed = first && reads == 0 && done.isEmpty() && snapshot.needsDownload(lacking.place);
                    return;
                }
            }
        }
    }

    /** Nothing was read, for lack of the archive. */
    boolean archiveFailed() {
        return archiveFailed;
    }

    /** There may be events after the window. */
    boolean sawLater() {
        return sawLater;
    }

    /** What has become of the window's strand. */
    List<Strand> strands() {
        Strand rest = window.strand.without(done);
        return List.of(
                new Strand(rest.slots(), rest.fromMs(), place == null ? rest.place() : place.build()),
                new Strand(done, window.untilMs, null));
    }

    private boolean hasRoom() {
        return !draft.isFull() && reads < MOST_READS;
    }

    private boolean hasBlocks(int index) {
        return lowest[index] < snapshot.blocksOf(window.slots[index]);
    }

    private SlotBlocks blocks(int slot) {
        return blocksOf.computeIfAbsent(slot, _ -> new SlotBlocks(snapshot, slot));
    }

    private boolean finishSlot() throws IOException, Lacking {
        int slot = window.slots[at];
        List<Posted> inMemory = recent.of(slot);
        if (!hasBlocks(at) && inMemory.isEmpty()) {
            return true;
        }
        FeedPlace.Builder here = place == null ? window.placeIn(slot).toBuilder() : place;
        place = here;
        if (hasBlocks(at) && !finishBlocks(slot, here)) {
            return false;
        }
        for (Posted event : inMemory) {
            draft.add(event);
            if (draft.isFull()) {
                here.setMerchant(event.merchant().text()).setSequence(event.sequence());
                return false;
            }
        }
        return true;
    }

    private boolean finishBlocks(int slot, FeedPlace.Builder here) throws IOException, Lacking {
        SlotBlocks blocks = blocks(slot);
        int number = nextBlock(at, here);
        boolean fromTheStart = here.getBlocks() == 0;
        int earlier = number;
        reads += fromTheStart ? blocks.reads() : 0;
        for (; number < blocks.count; number++) {
            if (!hasRoom()) {
                return false;
            }
            BlockFrame frame = blocks.frame(number);
            reads++;
            if (frame.baseMs() >= window.untilMs) {
                sawLater = true;
                break;
            }
            boolean hasLater = take(slot, frame, here);
            sawLater |= hasLater;
            earlier += earlier == number && !hasLater ? 1 : 0;
            if (draft.isFull()) {
                return false;
            }
        }
        if (fromTheStart) {
            bookmarks.note(slot, earlier, window.untilMs, snapshot);
        }
        return true;
    }

    /** A place in blocks that the slot does not have is forgotten: they were lost, or this replica has yet to write them. */
    private int nextBlock(int index, FeedPlace.Builder here) throws IOException, Lacking {
        SlotBlocks blocks = blocks(window.slots[index]);
        int last = here.getBlocks() - 1;
        if (last >= 0 && last < blocks.count && blocks.place(last).checksum() == here.getChecksum()) {
            return Math.max(lowest[index], here.getEntries() == 0 ? last + 1 : last);
        }
        here.clearBlocks().clearChecksum().clearEntries();
        return blocks.firstFrom(window.fromMs, lowest[index]);
    }

    /** Returns whether it has met an event after the window. */
    private boolean take(int slot, BlockFrame frame, FeedPlace.Builder here) throws IOException {
        int had = here.getBlocks() == frame.number() + 1 ? here.getEntries() : 0;
        here.setBlocks(frame.number() + 1).setChecksum(frame.checksum()).setEntries(0);
        boolean hasLater = false;
        int passed = 0;
        for (BlockFrame.MerchantsPart merchant : frame.merchants()) {
            OwnerPart part = merchant.part();
            long readThrough = window.readFromMemory(slot, merchant.id());
            for (long sequence = part.firstSequence(); sequence < part.endSequence(); sequence++) {
                if (++passed <= had) {
                    continue;
                }
                Span entry = part.write(sequence, scratch).lend();
                long postedMs = Posted.timeOf(entry);
                hasLater |= postedMs >= window.untilMs;
                if (window.has(postedMs) && sequence > readThrough) {
                    draft.add(new Posted(merchant.id(), sequence, postedMs, Span.of(entry.toByteArray())));
                    if (draft.isFull()) {
                        here.setEntries(passed);
                        return hasLater;
                    }
                }
            }
        }
        return hasLater;
    }

    /** The one that is lacking, and the archived ones that this slot and the next will need first. */
    private List<BlockPlace> soonNeeded(BlockPlace lacking) throws IOException {
        List<BlockPlace> needed = new ArrayList<>(List.of(lacking));
        int end = Math.min(window.slots.length, at + DOWNLOADS_AT_ONCE);
        for (int index = at; index < end && needed.size() < DOWNLOADS_AT_ONCE; index++) {
            int slot = window.slots[index];
            try {
                FeedPlace.Builder here = index == at && place != null ? place : FeedPlace.newBuilder();
                int first = hasBlocks(index) ? nextBlock(index, here) : Integer.MAX_VALUE;
                for (int number = first;
                        number < blocks(slot).count
                                && number - first < DOWNLOADS_AT_ONCE
                                && needed.size() < DOWNLOADS_AT_ONCE;
                        number++) {
                    addIfArchived(blocks(slot).place(number), needed);
                }
            } catch (Lacking forTheSearch) {
                addIfArchived(forTheSearch.place, needed);
            }
        }
        return needed;
    }

    private void addIfArchived(BlockPlace block, List<BlockPlace> needed) {
        if (snapshot.needsDownload(block) && !needed.contains(block)) {
            needed.add(block);
        }
    }
}
