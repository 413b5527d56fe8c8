package dev.tallowpay.store.feed;

import dev.tallowpay.store.history.BlockSnapshot;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.segment.BlockFrame;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One slot's blocks, by their numbers and their times. For one page. */
final class SlotBlocks {
    /** A block is only in the archive. */
    static final class Lacking extends Exception {
        private static final long serialVersionUID = 1;

        final transient BlockPlace place;

        Lacking(BlockPlace place) {
            super(null, null, false, false);
            this.place = place;
        }
    }

    private interface Earliness {
        /** If a block is, so are those before it. */
        boolean isEarly(int number) throws IOException, Lacking;
    }

    /** So many cost little more to look up than one. */
    private static final int PLACES_AT_ONCE = 64;

    /** So few are read sooner than searched. */
    private static final int NOT_WORTH_A_SEARCH = 3;

    final int count;

    private final BlockSnapshot snapshot;
    private final int slot;
    private final Map<Integer, BlockPlace> places = new HashMap<>();
    private final Map<Integer, Long> bases = new HashMap<>();
    private int reads;

    SlotBlocks(BlockSnapshot snapshot, int slot) {
        this.snapshot = snapshot;
        this.slot = slot;
        count = snapshot.blocksOf(slot);
    }

    int reads() {
        return reads;
    }

    BlockPlace place(int number) throws IOException {
        BlockPlace known = places.get(number);
        if (known != null) {
            return known;
        }
        int end = Math.min(count, number + PLACES_AT_ONCE);
        // A search goes back from the last.
        int first = number == count - 1 && number > 0 ? Math.max(0, number - 2 * NOT_WORTH_A_SEARCH) : number;
        List<BlockPlace> found = snapshot.places(slot, first, end);
        found.forEach(place -> places.put(place.number(), place));
        return found.get(number - first);
    }

    BlockFrame frame(int number) throws IOException, Lacking {
        BlockFrame frame = snapshot.frame(place(number));
        if (frame == null) {
            throw new Lacking(place(number));
        }
        reads++;
        return frame;
    }

    /**
     * The first block that may have an event of that time or later. The segments' dates rule out most without a look at a block. They
     * may be late, and a block tells only when its segment began, which is after the one before it ended. So among the rest, that
     * is the first block of the last segment that began earlier.
     *
     * @param least no earlier block has one
     */
    int firstFrom(long timeMs, int least) throws IOException, Lacking {
        if (timeMs == 0) {
            return least;
        }
        int low = afterLast(number -> snapshot.endsBy(place(number), timeMs), least, count);
        if (count - low <= NOT_WORTH_A_SEARCH) {
            return low;
        }
        int later = firstBegunFrom(timeMs, low, count);
        return later == low ? low : firstBegunFrom(baseOf(later - 1), low, later - 1);
    }

    private int firstBegunFrom(long timeMs, int first, int end) throws IOException, Lacking {
        return afterLast(number -> baseOf(number) < timeMs, first, end);
    }

    /** It gallops back from the end, since most readers are near it, and the archive has the beginning. */
    private static int afterLast(Earliness block, int first, int end) throws IOException, Lacking {
        int low = first;
        int high = end;
        for (long step = 1; low < high; step = Math.min(2 * step, Integer.MAX_VALUE)) {
            int probe = (int) Math.max(high - step, (low + high) >>> 1);
            if (block.isEarly(probe)) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return low;
    }

    private long baseOf(int number) throws IOException, Lacking {
        Long base = bases.get(number);
        if (base == null) {
            base = frame(number).baseMs();
            bases.put(number, base);
        }
        return base;
    }
}
