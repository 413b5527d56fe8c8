package dev.tallowpay.store.recent;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** From hashes to any number of addresses, by open addressing. It keeps half of each hash, so a hit must be confirmed. */
final class AddressIndex {
    static final int NONE = -1;

    private static final int PLACED_TOGETHER = 128;

    /** Each is half a hash and one more than an address, or 0. */
    private long[] cells = new long[256];

    private int size;

    /**
     * Additions wait here until the next search, so that their misses of the processor's cache overlap. A follower seldom
     * searches for anything but keys, and so never places the rest.
     */
    private long[] waiting = new long[PLACED_TOGETHER];

    private int waitingCount;

    /** Keeps the compiler from dropping a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    void add(long hash, int address) {
        if (waitingCount == waiting.length) {
            waiting = Arrays.copyOf(waiting, 2 * waitingCount);
        }
        waiting[waitingCount++] = cellOf(hash, address);
    }

    private void grow() {
        long[] old = cells;
        cells = new long[2 * old.length];
        for (long cell : old) {
            if (cell != 0) {
                place(cell);
            }
        }
    }

    void placeWaiting() {
        size += waitingCount;
        while (size > cells.length * 5L / 8) {
            grow();
        }
        for (int from = 0; from < waitingCount; from += PLACED_TOGETHER) {
            int to = Math.min(waitingCount, from + PLACED_TOGETHER);
            prefetch(waiting, from, to);
            for (int i = from; i < to; i++) {
                place(waiting[i]);
            }
        }
        waitingCount = 0;
    }

    /** The first address with this hash that the test accepts, or {@link #NONE}. */
    int find(long hash, IntPredicate accepts) {
        int at = search(hash, accepts);
        return at == NONE ? NONE : (int) cells[at] - 1;
    }

    void replace(long hash, int earlier, int address) {
        // A search may replace the array.
        int at = search(hash, found -> found == earlier);
        cells[at] = cellOf(hash, address);
    }

    void prefetch(long[] hashes, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += cells[home(hashes[i])];
        }
        prefetched = sum;
    }

    void clear() {
        if (size > 0) {
            Arrays.fill(cells, 0);
        }
        size = 0;
        waitingCount = 0;
    }

    private int search(long hash, IntPredicate accepts) {
        if (waitingCount > 0) {
            placeWaiting();
        }
        for (int at = home(hash); cells[at] != 0; at = next(at)) {
            if ((cells[at] ^ hash) >>> Integer.SIZE == 0 && accepts.test((int) cells[at] - 1)) {
                return at;
            }
        }
        return NONE;
    }

    private void place(long cell) {
        int at = home(cell);
        while (cells[at] != 0) {
            at = next(at);
        }
        cells[at] = cell;
    }

    private int home(long hash) {
        return (int) (hash >>> Integer.SIZE) & (cells.length - 1);
    }

    private int next(int at) {
        return (at + 1) & (cells.length - 1);
    }

    private static long cellOf(long hash, int address) {
        return (hash >>> Integer.SIZE << Integer.SIZE) | (address + 1);
    }
}
