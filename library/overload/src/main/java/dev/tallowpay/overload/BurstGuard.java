package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Makes room for the burst that follows a hiccup. A call that was held up lands in a later second on
 * top of that second's own traffic, exactly as a retry does, so each one takes the place of a retry.
 * But calls that are late one after another are no larger a burst than the longest wait among them, and two bursts in
 * one second do not add up, since only what crosses into a second counts. Thread-safe.
 */
public final class BurstGuard {
    /** A wait this much above the usual one moves 1.5% of a second's traffic, which the bound has room for. */
    private static final long SLACK_NANOS = Duration.ofMillis(15).toNanos();

    private static final long HELD_UP_NANOS = Duration.ofMillis(40).toNanos();

    /** The span over which amplification is judged. An older burst has left it. */
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int STEPS = 10;
    private static final long STEP_NANOS = WINDOW_NANOS / STEPS;

    private final Clock clock;

    /** For each step of the last window, the longest wait beyond the usual and the slack, and when it was. */
    private final double[] excessNanos = new double[STEPS + 1];

    private final long[] excessAt = new long[STEPS + 1];
    private double usualWaitNanos;
    private long observedAt;
    private long owed;
    private long owedSince;
    private double due;

    public BurstGuard(Clock clock) {
        this.clock = clock;
        this.observedAt = clock.nanos();
    }

    /** Counts a call that is about to be served, after waiting this long. */
    public synchronized void observe(long waitedNanos) {
        long now = clock.nanos();
        double excess = waitedNanos - usualWaitNanos - SLACK_NANOS;
        if (excess > 0) {
            int step = Math.floorMod(Math.floorDiv(now, STEP_NANOS), excessAt.length);
            if (excess > excessNanos[step] || now - excessAt[step] > STEP_NANOS) {
                excessNanos[step] = excess;
                excessAt[step] = now;
            }
            owed = now - owedSince > WINDOW_NANOS ? 1 : owed + 1;
            owedSince = now;
        }
        // Weighted by time and not by calls, or the burst itself would pass for the usual wait.
        usualWaitNanos += (waitedNanos - usualWaitNanos) * Math.min(SLACK_NANOS, now - observedAt) / WINDOW_NANOS;
        observedAt = now;
    }

    /** Whether this retry must give its place to a call that came late. */
    public boolean displacesRetry() {
        return displacesRetry(0);
    }

    /** The same for a retry that has itself waited. If its refusal would be a slow one, a later retry goes in its stead. */
    synchronized boolean displacesRetry(long waitedNanos) {
        long now = clock.nanos();
        if (owed == 0 || now - owedSince > WINDOW_NANOS) {
            due %= 1;
            return false;
        }
        // A full share of retries, thinned by this much for a second, makes room for the longest wait's worth of calls.
        due += Math.min(1, longestExcessNanos(now) / (RetryBudget.MAX_SHARE * WINDOW_NANOS));
        if (due < 1 || waitedNanos - usualWaitNanos > HELD_UP_NANOS) {
            return false;
        }
        due--;
        owed--;
        return true;
    }

    private double longestExcessNanos(long now) {
        double longest = 0;
        for (int step = 0; step < excessAt.length; step++) {
            longest = Math.max(longest, now - excessAt[step] > WINDOW_NANOS ? 0 : excessNanos[step]);
        }
        return longest;
    }
}
