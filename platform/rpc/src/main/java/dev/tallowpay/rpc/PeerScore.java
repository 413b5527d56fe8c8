package dev.tallowpay.rpc;

/**
 * What a route's calls to one peer have cost lately. A failure counts as a very slow answer, so a
 * peer that fails fast attracts no traffic. The score fades while the peer is avoided, which is how
 * traffic comes back to one that has healed. In light traffic it fades between any two calls, so a failure
 * also costs the peer a number of turns.
 */
final class PeerScore {
    private static final double FAILURE_NANOS = 250e6;
    private static final double TOLERANCE_NANOS = 10e6;
    private static final double FADE_NANOS = 700e6;

    /** A peer that is called for one shift in a round must not be forgiven from one shift to the next. */
    private static final double FADE_IN_SHIFTS_NANOS = 3e9;

    private static final double SMOOTHING = 0.125;

    private static final int MOST_TURNS_MISSED = 8;

    private final double fadeNanos;
    private int failuresInARow;
    private int turnsToMiss;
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
        failuresInARow = reply instanceof Reply.Answer ? 0 : Math.min(failuresInARow + 1, MOST_TURNS_MISSED);
        turnsToMiss = failuresInARow;
        updatedAt = now;
    }

    /** The turns stay: in light traffic, one failure and a neighbour's answer look like a {@link SharedOutage}. */
    void forgive() {
        costNanos = 0;
    }

    /** Whether the peer is so good that no other needs a look. */
    boolean cheap() {
        return costNanos <= TOLERANCE_NANOS && turnsToMiss == 0;
    }

    /**
     * Whether this peer's turn goes to one that costs {@code otherNanos}.
     *
     * @param chance a random number from 0 up to 1
     */
    boolean passesTurn(double otherNanos, double chance, long now) {
        double cost = cost(now);
        if (turnsToMiss > 0) {
            turnsToMiss--;
            if (otherNanos <= cost + TOLERANCE_NANOS) {
                return true;
            }
        }
        return chance < spill(cost, otherNanos);
    }

    /** The share of a peer's calls that should go to another instead, given what each costs. */
    static double spill(double fromNanos, double toNanos) {
        double tolerance = TOLERANCE_NANOS + toNanos / 2;
        return Math.clamp((fromNanos - toNanos - tolerance) / (3 * tolerance), 0, 1);
    }

    double cost(long now) {
        return now == updatedAt ? costNanos : costNanos * Math.exp((updatedAt - now) / fadeNanos);
    }
}
