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

    /** A peer that is called for one shift in a round must not be forgiven from one shift to the next. */
    private static final double FADE_IN_SHIFTS_NANOS = 3e9;

    private static final double SMOOTHING = 0.125;
    private static final long WARM_UP_NANOS = Duration.ofSeconds(5).toNanos();

    private final double fadeNanos;
    private double costNanos;
    private long updatedAt;

    PeerScore(boolean worksInShifts, long now) {
        fadeNanos = worksInShifts ? FADE_IN_SHIFTS_NANOS : FADE_NANOS;
        updatedAt = now;
    }

    /** @param excessNanos how much longer than usual an answer took */
    void record(Reply reply, long excessNanos, long now) {
        double sample = reply instanceof Reply.Answer ? Math.min((double) excessNanos, FAILURE_NANOS) : FAILURE_NANOS;
        double cost = cost(now);
        costNanos = cost + SMOOTHING * (sample - cost);
        updatedAt = now;
    }

    void forgive() {
        costNanos = 0;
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
        return costNanos * Math.exp((updatedAt - now) / fadeNanos);
    }
}
