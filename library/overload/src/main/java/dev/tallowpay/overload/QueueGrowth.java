package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Sees a queue grow from nothing, long before it has stood for several round trips. Answers keep coming, and even the
 * quickest of them takes longer from step to step. A dependency that slows or stalls makes one jump instead, and a batch
 * that came at once makes latency rise as fast as time passes. See journal/overload-onset.md.
 */
final class QueueGrowth {
    private static final long STEP_NANOS = Duration.ofMillis(20).toNanos();
    private static final int STEP_SAMPLES = 5;

    /** How fast latency rises with time, under 1.5 and under 10 times the calls that can be served. */
    private static final double LEAST_SLOPE = 0.33;

    private static final double MOST_SLOPE = 0.9;

    /** No step may make over this part of the rise. */
    private static final double LARGEST_JUMP = 0.5;

    private long stepStart;
    private int stepSamples;
    private double quickest = Double.POSITIVE_INFINITY;
    private long quickestAt;
    private double lastQuickest;

    // The rise, since the last step whose quickest call was as usual.
    private double roseFrom = Double.NaN;
    private long roseAt;
    private long countedFrom;
    private int samples;
    private double largestJump;

    QueueGrowth(long now) {
        stepStart = now;
    }

    /** Says whether latency has now risen in that way, from at most {@code usualNanos}, by half and by over {@code byNanos}. */
    boolean sample(long now, long latencyNanos, double usualNanos, double byNanos) {
        stepSamples++;
        if (latencyNanos < quickest) {
            quickest = (double) latencyNanos;
            quickestAt = now;
        }
        if (stepSamples < STEP_SAMPLES || now - stepStart < STEP_NANOS) {
            return false;
        }
        samples += stepSamples;
        largestJump = Math.max(largestJump, quickest - lastQuickest);
        if (quickest <= usualNanos) {
            roseFrom = quickest;
            roseAt = quickestAt;
            countedFrom = now;
            samples = 0;
            largestJump = 0;
        }
        double rise = quickest - roseFrom;
        double slope = rise / (quickestAt - roseAt);
        lastQuickest = quickest;
        quickest = Double.POSITIVE_INFINITY;
        stepStart = now;
        stepSamples = 0;
        return rise > Math.max(byNanos, roseFrom / 2)
                && largestJump < Math.min(LARGEST_JUMP * rise, 2 * byNanos + roseFrom)
                && slope > LEAST_SLOPE
                && slope < MOST_SLOPE;
    }

    /** The answers per nanosecond since it began to rise, which is all that the dependency can do. */
    double throughput(long now) {
        return (double) samples / (now - countedFrom);
    }
}
