package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Catches retries and late copies of requests that this server never saw. When steady traffic stops and then
 * returns, as after a partition, whatever exceeds the old rate is taken for retries, for about as
 * long as the gap lasted. Without a gap it holds nothing back, so honest growth passes. Not thread-safe.
 */
public final class SurgeHold {
    private static final long GAP_NANOS = Duration.ofMillis(500).toNanos();
    private static final long STEADY_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long LONGEST_HOLD_NANOS = Duration.ofSeconds(10).toNanos();

    /** After a longer gap the callers have given up, and the old rate says nothing about the new one. */
    private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(30).toNanos();

    /** Below this rate a gap may be chance. */
    private static final double LEAST_RATE = 100;

    private final Clock clock;
    private RateMeter admitted;
    private long steadySince;
    private long lastArrival;
    private long holdUntil;
    private Trickle oldRate;

    public SurgeHold(Clock clock) {
        this.clock = clock;
        long now = clock.nanos();
        admitted = new RateMeter(now);
        steadySince = now;
        lastArrival = now;
        holdUntil = now;
        oldRate = new Trickle(0, 0, now);
    }

    /** Counts an arrival that nothing else shows to be a retry, and says whether to treat it as one. */
    public boolean isSurge() {
        long now = clock.nanos();
        long gap = now - lastArrival;
        if (gap > GAP_NANOS) {
            double rate = admitted.perSecond(lastArrival);
            if (rate >= LEAST_RATE && lastArrival - steadySince >= STEADY_NANOS && gap <= LONGEST_GAP_NANOS) {
                oldRate = new Trickle(rate, Math.sqrt(rate), now);
                holdUntil = now + Math.min(gap, LONGEST_HOLD_NANOS);
            }
            admitted = new RateMeter(now);
            steadySince = now;
        }
        lastArrival = now;
        if (now - holdUntil < 0 && !oldRate.tryTake(now)) {
            return true;
        }
        admitted.record(now);
        return false;
    }
}
