package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Makes room for the burst that follows a hiccup. A call that was held up lands in a later second on
 * top of that second's own traffic, exactly as a retry does, so each one takes the place of a retry.
 * Thread-safe.
 */
public final class BurstGuard {
    /** A wait this much above the usual one moves 1.5% of a second's traffic, which the bound has room for. */
    private static final long SLACK_NANOS = Duration.ofMillis(15).toNanos();

    /** The span over which amplification is judged. An older burst has left it. */
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private double usualWaitNanos;
    private long observedAt;
    private long owed;
    private long owedSince;

    public BurstGuard(Clock clock) {
        this.clock = clock;
        this.observedAt = clock.nanos();
    }

    /** Counts a call that is about to be served, after waiting this long. */
    public synchronized void observe(long waitedNanos) {
        long now = clock.nanos();
        if (waitedNanos > usualWaitNanos + SLACK_NANOS) {
            owed = now - owedSince > WINDOW_NANOS ? 1 : owed + 1;
            owedSince = now;
        }
        // Weighted by time and not by calls, or the burst itself would pass for the usual wait.
        usualWaitNanos += (waitedNanos - usualWaitNanos) * Math.min(SLACK_NANOS, now - observedAt) / WINDOW_NANOS;
        observedAt = now;
    }

    /** Whether this retry must give its place to a call that came late. */
    public synchronized boolean displacesRetry() {
        if (owed == 0 || clock.nanos() - owedSince > WINDOW_NANOS) {
            return false;
        }
        owed--;
        return true;
    }
}
