package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Tells a standing queue in a server's own sockets from a hiccup. No limit on its calls to others sees that queue, and
 * once it is long the server must refuse without reading whose request it is. Not thread-safe.
 */
public final class InputQueue {
    /** Well short of the wait at which requests are refused unread. */
    private static final long TARGET_NANOS = Duration.ofMillis(15).toNanos();

    private static final double MEMORY_NANOS = 250e6;

    /** The share of recent time over the target that makes a standing queue. Held at the target, it is about half. */
    private static final double STANDING = 0.3;

    private double overTarget;
    private long observedAt;

    /** Counts a request, and says whether it is late because the server cannot keep up. */
    public boolean isBehind(long waitedNanos, long now) {
        boolean late = waitedNanos > TARGET_NANOS;
        // A pause counts for no more than any other gap.
        overTarget += ((late ? 1 : 0) - overTarget) * Math.min(TARGET_NANOS, Math.abs(now - observedAt)) / MEMORY_NANOS;
        observedAt = now;
        return late && overTarget > STANDING;
    }
}
