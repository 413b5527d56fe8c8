package dev.tallowpay.store.rows;

import static dev.tallowpay.store.rows.Cells.NONE;

import dev.tallowpay.store.table.RawMemory;
import java.lang.foreign.Arena;

/**
 * Finds an account's first cell by the hash of its key. It is probed in a line, and is at most two thirds full. An entry
 * is the upper half of the hash, and the cell's number plus one.
 */
final class CellIndex {
    /** Chance hardly ever needs as many. Names that were chosen to collide are left out instead of slowing all others. */
    private static final int MOST_PROBES = 256;

    private final Cells cells;
    private final int homes;

    /** It goes on past the last home, so no probe wraps round. */
    private final RawMemory entries;

    CellIndex(Cells cells, Arena memory) {
        this.cells = cells;
        homes = cells.most() / 2 * 3;
        entries = new RawMemory(memory, (homes + MOST_PROBES) * Long.BYTES);
    }

    int find(byte[] owner, long hash) {
        for (int place = home(hash), end = place + MOST_PROBES; place < end; place++) {
            long entry = get(place);
            if (entry == 0) {
                break;
            }
            if (isFor(entry, hash) && cells.isOf(cellOf(entry), owner)) {
                return cellOf(entry);
            }
        }
        return NONE;
    }

    /** The first cell that may be for this hash. Any thread may ask, at any time, but is told only a hint. */
    int guess(long hash) {
        for (int place = home(hash), end = place + MOST_PROBES; place < end; place++) {
            long entry = entries.getShared(place * Long.BYTES);
            if (entry == 0 || isFor(entry, hash)) {
                return cellOf(entry);
            }
        }
        return NONE;
    }

    /** The same for many, whose misses of the processor's cache overlap. Closing must wait for the caller. */
    void guess(long[] hashes, int count, long[] guesses) {
        for (int i = 0; i < count; i++) {
            guesses[i] = (long) home(hashes[i]) * Long.BYTES;
        }
        entries.getAll(guesses, count);
        for (int i = 0; i < count; i++) {
            guesses[i] = guesses[i] == 0 || isFor(guesses[i], hashes[i]) ? cellOf(guesses[i]) : guess(hashes[i]);
        }
    }

    /** Returns false if there is no place for it. */
    boolean add(long hash, int cell) {
        for (int place = home(hash), end = place + MOST_PROBES; place < end; place++) {
            if (get(place) == 0) {
                set(place, entry(hash, cell));
                return true;
            }
        }
        return false;
    }

    void replace(long hash, int cell, int by) {
        set(placeOf(hash, cell), entry(hash, by));
    }

    /** Later entries move back into the gap, so that each is still found before an empty place. */
    void remove(long hash, int cell) {
        int gap = placeOf(hash, cell);
        for (int place = gap + 1; place < gap + MOST_PROBES && get(place) != 0; place++) {
            if (home(get(place)) <= gap) {
                set(gap, get(place));
                gap = place;
            }
        }
        set(gap, 0);
    }

    private long get(int place) {
        return entries.get(place * Long.BYTES);
    }

    private void set(int place, long entry) {
        entries.set(place * Long.BYTES, entry);
    }

    private static boolean isFor(long entry, long hash) {
        return (entry ^ hash) >>> Integer.SIZE == 0;
    }

    private int placeOf(long hash, int cell) {
        int place = home(hash);
        while (cellOf(get(place)) != cell) {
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
