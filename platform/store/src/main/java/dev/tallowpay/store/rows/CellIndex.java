package dev.tallowpay.store.rows;

import static dev.tallowpay.store.rows.Cells.NONE;

import java.lang.foreign.Arena;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds an account's first cell by the hash of its key. It is probed in a line, and is at most two thirds full. An entry
 * is the upper half of the hash, and the cell's number plus one.
 */
final class CellIndex {
    /** Chance hardly ever needs as many. Names that were chosen to collide are left out instead of slowing all others. */
    private static final int MOST_PROBES = 256;

    private static final int LINE_BYTES = 64;

    private final Cells cells;
    private final int homes;

    /** It goes on past the last home, so no probe wraps round. */
    private final LongBuffer entries;

    CellIndex(Cells cells, Arena memory) {
        this.cells = cells;
        homes = cells.most() / 2 * 3;
        entries = memory.allocate((long) (homes + MOST_PROBES) * Long.BYTES, LINE_BYTES)
                .asByteBuffer()
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
    }

    int find(byte[] owner, long hash) {
        return find(hash, owner);
    }

    /** The first cell that may be for this hash. Any thread may ask, but is told only a hint. */
    int guess(long hash) {
        return find(hash, null);
    }

    /** For any thread: one read, and no branch that depends on it, so that many can overlap. */
    long firstEntry(long hash) {
        return entries.get(home(hash));
    }

    /** Returns false if there is no place for it. */
    boolean add(long hash, int cell) {
        for (int place = home(hash), end = place + MOST_PROBES; place < end; place++) {
            if (entries.get(place) == 0) {
                entries.put(place, entry(hash, cell));
                return true;
            }
        }
        return false;
    }

    void replace(long hash, int cell, int by) {
        entries.put(placeOf(hash, cell), entry(hash, by));
    }

    /** Later entries move back into the gap, so that each is still found before an empty place. */
    void remove(long hash, int cell) {
        int gap = placeOf(hash, cell);
        for (int place = gap + 1; place < gap + MOST_PROBES && entries.get(place) != 0; place++) {
            if (home(entries.get(place)) <= gap) {
                entries.put(gap, entries.get(place));
                gap = place;
            }
        }
        entries.put(gap, 0);
    }

    private int find(long hash, byte @Nullable [] owner) {
        for (int place = home(hash), end = place + MOST_PROBES; place < end; place++) {
            long entry = entries.get(place);
            if (entry == 0) {
                break;
            }
            if ((entry ^ hash) >>> Integer.SIZE == 0 && (owner == null || cells.isOf(cellOf(entry), owner))) {
                return cellOf(entry);
            }
        }
        return NONE;
    }

    private int placeOf(long hash, int cell) {
        int place = home(hash);
        while (cellOf(entries.get(place)) != cell) {
            place++;
        }
        return place;
    }

    private static int cellOf(long entry) {
        return (int) entry - 1;
    }

    private static long entry(long hash, int cell) {
        return (hash & (-1L << Integer.SIZE)) | (cell + 1);
    }

    private int home(long hashOrEntry) {
        return (int) (((hashOrEntry >>> Integer.SIZE) * homes) >>> Integer.SIZE);
    }
}
