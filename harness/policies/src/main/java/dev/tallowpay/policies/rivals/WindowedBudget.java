package dev.tallowpay.policies.rivals;

import dev.tallowpay.overload.Clock;

/**
 * A retry budget of Finagle's kind: retries may be a share of the requests of a sliding window, plus a few. Finagle's
 * defaults, 20% of 10 s, would let two seconds' worth of retries go at once. These are set to stay under 1.2 times.
 */
final class WindowedBudget {
    private static final double SHARE = 0.18;
    private static final int FREE_RETRIES = 5;
    private static final int SLICES = 50;
    private static final long SLICE_NANOS = 1_000_000_000 / SLICES;

    private final Clock clock;
    private final int[] requests = new int[SLICES];
    private final int[] retries = new int[SLICES];
    private long slice;
    private long requestsInWindow;
    private long retriesInWindow;

    WindowedBudget(Clock clock) {
        this.clock = clock;
        slice = clock.nanos() / SLICE_NANOS;
    }

    void deposit() {
        requests[advance()]++;
        requestsInWindow++;
    }

    boolean tryWithdraw() {
        int current = advance();
        if (retriesInWindow >= SHARE * requestsInWindow + FREE_RETRIES) {
            return false;
        }
        retries[current]++;
        retriesInWindow++;
        return true;
    }

    /** Forgets what has left the window, and returns the place of the present slice. */
    private int advance() {
        long now = clock.nanos() / SLICE_NANOS;
        for (slice = Math.max(slice, now - SLICES); slice < now; slice++) {
            int oldest = Math.floorMod(slice + 1, SLICES);
            requestsInWindow -= requests[oldest];
            retriesInWindow -= retries[oldest];
            requests[oldest] = 0;
            retries[oldest] = 0;
        }
        return Math.floorMod(now, SLICES);
    }
}
