package dev.tallowpay.store.recent;

import dev.tallowpay.store.table.RawMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntPredicate;

/** From hashes to any number of addresses, by open addressing. It keeps half of each hash, so a hit must be confirmed. For the applying thread. */
final class AddressIndex {
    static final int NONE = -1;

    private static final int PLACED_TOGETHER = 128;

    private final Arena memory;

    /** Each is half a hash and one more than an address, or 0. */
    private RawMemory cells;

    private int cellCount = 256;

    private int size;

    /**
     * Additions wait here until the next search, so that their misses of the processor's cache overlap. A follower seldom
     * searches for anything but keys, and so never places the rest.
     */
    private RawMemory waiting;

    private int waitingRoom = PLACED_TOGETHER;

    private int waitingCount;
    private final long[] placing = new long[PLACED_TOGETHER];

    private long[] homes = {};

    AddressIndex(Arena memory) {
        this.memory = memory;
        cells = new RawMemory(memory, cellCount * Long.BYTES);
        waiting = new RawMemory(memory, waitingRoom * Long.BYTES);
    }

    void add(long hash, int address) {
        if (waitingCount == waitingRoom) {
            waitLonger();
        }
        waiting.set(waitingCount++ * Long.BYTES, cellOf(hash, address));
    }

    /** For a hash that has just been sought. */
    void addNow(long hash, int address) {
        makeRoomFor(1);
        place(cellOf(hash, address));
    }

    private void waitLonger() {
        MemorySegment full = waiting.segment();
        waitingRoom *= 2;
        waiting = new RawMemory(memory, waitingRoom * Long.BYTES);
        waiting.segment().copyFrom(full);
    }

    private void makeRoomFor(int more) {
        size += more;
        if (size > cellCount * 5L / 8) {
            grow();
        }
    }

    private void grow() {
        RawMemory old = cells;
        int oldCount = cellCount;
        cellCount = 2 * Integer.highestOneBit((int) (size * 8L / 5));
        cells = new RawMemory(memory, cellCount * Long.BYTES);
        for (int at = 0; at < oldCount; at++) {
            if (old.get(at * Long.BYTES) != 0) {
                place(old.get(at * Long.BYTES));
            }
        }
    }

    void placeWaiting() {
        makeRoomFor(waitingCount);
        for (int from = 0; from < waitingCount; from += PLACED_TOGETHER) {
            int count = Math.min(waitingCount - from, PLACED_TOGETHER);
            for (int i = 0; i < count; i++) {
                placing[i] = waiting.get((from + i) * Long.BYTES);
            }
            prefetch(placing, count);
            for (int i = 0; i < count; i++) {
                place(placing[i]);
            }
        }
        waitingCount = 0;
    }

    /** The first address with this hash that the test accepts, or {@link #NONE}. */
    int find(long hash, IntPredicate accepts) {
        int at = search(hash, accepts);
        return at == NONE ? NONE : (int) cell(at) - 1;
    }

    void replace(long hash, int earlier, int address) {
        // A search may replace the array.
        int at = search(hash, found -> found == earlier);
        cells.set(at * Long.BYTES, cellOf(hash, address));
    }

    void prefetch(long[] hashes, int count) {
        homes = homes.length < count ? new long[count] : homes;
        for (int i = 0; i < count; i++) {
            homes[i] = (long) home(hashes[i]) * Long.BYTES;
        }
        cells.getAll(homes, count);
    }

    void clear() {
        if (size > 0) {
            cells.segment().fill((byte) 0);
        }
        size = 0;
        waitingCount = 0;
    }

    private long cell(int at) {
        return cells.get(at * Long.BYTES);
    }

    private int search(long hash, IntPredicate accepts) {
        if (waitingCount > 0) {
            placeWaiting();
        }
        for (int at = home(hash); cell(at) != 0; at = next(at)) {
            if ((cell(at) ^ hash) >>> Integer.SIZE == 0 && accepts.test((int) cell(at) - 1)) {
                return at;
            }
        }
        return NONE;
    }

    private void place(long cell) {
        int at = home(cell);
        while (cell(at) != 0) {
            at = next(at);
        }
        cells.set(at * Long.BYTES, cell);
    }

    private int home(long hash) {
        return (int) (hash >>> Integer.SIZE) & (cellCount - 1);
    }

    private int next(int at) {
        return (at + 1) & (cellCount - 1);
    }

    private static long cellOf(long hash, int address) {
        return (hash >>> Integer.SIZE << Integer.SIZE) | (address + 1);
    }
}
