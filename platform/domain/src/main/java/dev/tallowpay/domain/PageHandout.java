package dev.tallowpay.domain;

import dev.tallowpay.rpc.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Gives pages to those who wait for them, at a pace in bytes. A thousand readers may wait for one page, and each gets a
 * copy of its own, which stays in the gateway until its caller has read it. Pages take turns, a reader at a time.
 */
final class PageHandout {
    private static final Duration SLICE = Duration.ofMillis(10);

    /** With the default heap, that is 50 MiB a second, and about twice as much as JSON. */
    private static final int SLICES_PER_HEAP = 1_024;

    /** All readers together could take such a page at once. */
    private static final int SHORT_PAGE_BYTES = 1_024;

    private record Page(int bytes, BooleanSupplier giveToNext, Runnable over) {}

    private final Loop loop;
    private final long sliceBytes;
    private final Queue<Page> turns = new ArrayDeque<>();
    private long givenBytes;
    private boolean sliceBegun;

    PageHandout(Loop loop, long heapBytes) {
        this.loop = loop;
        sliceBytes = heapBytes / SLICES_PER_HEAP;
    }

    /** @param giveToNext returns false if no reader was left. Then {@code over} runs */
    void add(int bytes, BooleanSupplier giveToNext, Runnable over) {
        turns.add(new Page(bytes > SHORT_PAGE_BYTES ? bytes : 0, giveToNext, over));
        give();
    }

    private void give() {
        while (givenBytes < sliceBytes && !turns.isEmpty()) {
            Page page = turns.remove();
            if (page.giveToNext.getAsBoolean()) {
                givenBytes += page.bytes;
                turns.add(page);
            } else {
                page.over.run();
            }
        }
        if (givenBytes > 0 && !sliceBegun) {
            sliceBegun = true;
            loop.after(SLICE, this::endSlice);
        }
    }

    private void endSlice() {
        sliceBegun = false;
        givenBytes = Math.max(0, givenBytes - sliceBytes);
        give();
    }
}
