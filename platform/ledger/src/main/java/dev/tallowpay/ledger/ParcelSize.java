package dev.tallowpay.ledger;

import java.time.Duration;

/**
 * How many pages one stream's parcels may have. A parcel travels whole, and on a slow link live calls and the replicas'
 * heartbeats wait behind it. So it grows only while its size adds little to its time, as a congestion window does.
 */
final class ParcelSize {
    /** Twice this is still far below the time after which followers give up on their leader. */
    private static final long GROW_BELOW_NANOS = Duration.ofMillis(75).toNanos();

    /** More than a store gives. */
    private static final int MOST_PAGES = 32;

    private int pages = 1;

    /** What a parcel takes regardless of its size. Each smallest one measures it anew. */
    private long leastNanos;

    int pages() {
        return pages;
    }

    /** The time is from the pull to the receipt. A parcel is full if it left credits behind. */
    void delivered(long nanos, boolean full) {
        leastNanos = pages == 1 ? nanos : Math.min(leastNanos, nanos);
        long added = nanos - leastNanos;
        if (added > 2 * GROW_BELOW_NANOS) {
            pages /= 2;
        } else if (full && added < GROW_BELOW_NANOS) {
            pages = Math.min(2 * pages, MOST_PAGES);
        }
    }
}
