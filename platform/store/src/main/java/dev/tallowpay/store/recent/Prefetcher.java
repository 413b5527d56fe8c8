package dev.tallowpay.store.recent;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/**
 * Brings items into the processor's cache, so that their misses overlap. That takes a loop of nothing but reads: with a
 * buffer's checks in between, it lasts three times as long. <b>So closing the items' memory must wait for its thread.</b>
 */
@SuppressWarnings("restricted")
final class Prefetcher {
    static final int MOST_ITEMS = 128;

    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    /** Three or four lines, which hold a usual item. */
    private static final int REACH = 168;

    private final long[] addresses = new long[MOST_ITEMS];
    private int count;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    /** A page on the heap is passed over. */
    void add(MemorySegment page, int at) {
        if (page.isNative() && page.byteSize() > REACH) {
            addresses[count++] = page.address() + Math.clamp(at, 0, page.byteSize() - REACH - 1);
        }
    }

    void run() {
        long all = 0;
        for (int i = 0; i < count; i++) {
            long first = addresses[i];
            all += ALL.get(JAVA_BYTE, first)
                    + ALL.get(JAVA_BYTE, first + REACH / 3)
                    + ALL.get(JAVA_BYTE, first + 2 * REACH / 3)
                    + ALL.get(JAVA_BYTE, first + REACH);
        }
        sum = all;
        count = 0;
    }
}
