package dev.tallowpay.rpc;

import java.time.Duration;

/**
 * What a route's calls to one peer have cost lately. A failure counts as a very slow answer, so a
 * peer that fails fast attracts no traffic. The score fades while the peer is avoided, which is how
 * traffic comes back to one that has healed.
 */
final class PeerScore {
    private static final double FAILURE_NANOS = 250e6;
    private static final double TOLERANCE_NANOS = 10e6;
    private static final double FADE_NANOS = 700e6;
    private static final double SMOOTHING = 0.125;
    private static final long WARM_UP_NANOS = Duration.ofSeconds(5).toNanos();

    private double costNanos;
    private long updatedAt;

    PeerScore(long now) {
        updatedAt = now;
    }

    void record(Reply reply, long latencyNanos, long now) {
        double sample = reply instanceof Reply.Answer ? Math.min((double) latencyNanos, FAILURE_NANOS) : FAILURE_NANOS;
        double cost = cost(now);
        costNanos = cost + SMOOTHING * (sample - cost);
        updatedAt = now;
    }

    /** Whether the peer is so good that no other needs a look. */
    boolean cheap() {
        return costNanos <= TOLERANCE_NANOS;
    }

    /** The share of this peer's calls that should go to the other one instead. */
    double spillTo(PeerScore other, long now) {
        double tolerance = TOLERANCE_NANOS + other.cost(now) / 2;
        return Math.clamp((cost(now) - other.cost(now) - tolerance) / (3 * tolerance), 0, 1);
    }

    /** The share of its traffic that a peer should get this long after it was reached: its code may be cold. */
    static double warmth(long connectedNanos) {
        return Math.min(1, 0.1 + (double) connectedNanos / WARM_UP_NANOS);
    }

    private double cost(long now) {
        return costNanos * Math.exp((updatedAt - now) / FADE_NANOS);
    }
}
