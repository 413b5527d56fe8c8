package dev.tallowpay.rpc;

/**
 * What a route's answers take when all is well: the lowest that their running mean has been lately. Most of that is
 * spent further down, whichever peer is asked, so it must not count against a peer. If it did, an untried neighbour
 * would always look better, and calls would keep leaking out of their subset.
 */
final class UsualLatency {
    private static final double SMOOTHING = 0.125;

    /** 2 ms a second: a peer that turns slow is left long before its slowness could pass for usual. */
    private static final double RISE = 0.002;

    private double meanNanos;
    private double usualNanos;
    private long updatedAt;

    UsualLatency(long now) {
        updatedAt = now;
    }

    /** Learns from an answer, and returns how much longer than usual it took. */
    long excessOf(long latencyNanos, long now) {
        meanNanos += SMOOTHING * (latencyNanos - meanNanos);
        usualNanos = Math.min(meanNanos, usualNanos + RISE * (now - updatedAt));
        updatedAt = now;
        return Math.max(0, latencyNanos - (long) usualNanos);
    }
}
