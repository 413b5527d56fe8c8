package dev.tallowpay.store.recent;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.function.IntPredicate;

/** From hashes to any number of addresses, by open addressing. It keeps half of each hash, so a hit must be confirmed. */
final class AddressIndex {
    static final int NONE = -1;

    private static final int PLACED_TOGETHER = 128;

    private final Arena memory;

    /** Each is half a hash and one more than an address, or 0. */
    private LongBuffer cells;

    private int size;

    /**
     * Additions wait here until the next search, so that their misses of the processor's cache overlap. A follower seldom
     * searches for anything but keys, and so never places the rest.
     */
    private LongBuffer waiting;

    private int waitingCount;

    /** Keeps the compiler from dropping a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    AddressIndex(Arena memory) {
        this.memory = memory;
        cells = OffHeap.longs(memory, 256);
        waiting = OffHeap.longs(memory, PLACED_TOGETHER);
    }

    void add(long hash, int address) {
        if (waitingCount == waiting.capacity()) {
            waiting = OffHeap.doubled(memory, waiting);
        }
        waiting.put(waitingCount++, cellOf(hash, address));
    }

    private void grow(int length) {
        LongBuffer old = cells;
        cells = OffHeap.longs(memory, length);
        for (int at = 0; at < old.capacity(); at++) {
            if (old.get(at) != 0) {
                place(old.get(at));
            }
        }
    }

    void placeWaiting() {
        size += waitingCount;
        if (size > cells.capacity() * 5L / 8) {
            grow(2 * Integer.highestOneBit((int) (size * 8L / 5)));
        }
        for (int from = 0; from < waitingCount; from += PLACED_TOGETHER) {
            int to = Math.min(waitingCount, from + PLACED_TOGETHER);
            prefetchWaiting(from, to);
            for (int i = from; i < to; i++) {
                place(waiting.get(i));
            }
        }
        waitingCount = 0;
    }

    /** The first address with this hash that the test accepts, or {@link #NONE}. */
    int find(long hash, IntPredicate accepts) {
        int at = search(hash, accepts);
        return at == NONE ? NONE : (int) cells.get(at) - 1;
    }

    void replace(long hash, int earlier, int address) {
        // A search may replace the array.
        int at = search(hash, found -> found == earlier);
        cells.put(at, cellOf(hash, address));
    }

    void prefetch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += cells.get(home(hashes[i]));
        }
        prefetched = sum;
    }

    void clear() {
        if (size > 0) {
            MemorySegment.ofBuffer(cells).fill((byte) 0);
        }
        size = 0;
        waitingCount = 0;
    }

    private void prefetchWaiting(int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += cells.get(home(waiting.get(i)));
        }
        prefetched = sum;
    }

    private int search(long hash, IntPredicate accepts) {
        if (waitingCount > 0) {
            placeWaiting();
        }
        for (int at = home(hash); cells.get(at) != 0; at = next(at)) {
            if ((cells.get(at) ^ hash) >>> Integer.SIZE == 0 && accepts.test((int) cells.get(at) - 1)) {
                return at;
            }
        }
        return NONE;
    }

    private void place(long cell) {
        int at = home(cell);
        while (cells.get(at) != 0) {
            at = next(at);
        }
        cells.put(at, cell);
    }

    private int home(long hash) {
        return (int) (hash >>> Integer.SIZE) & (cells.capacity() - 1);
    }

    private int next(int at) {
        return (at + 1) & (cells.capacity() - 1);
    }

    private static long cellOf(long hash, int address) {
        return (hash >>> Integer.SIZE << Integer.SIZE) | (address + 1);
    }
}
