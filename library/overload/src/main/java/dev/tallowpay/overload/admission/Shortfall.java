package dev.tallowpay.overload.admission;

/** When a population's requests last fell short of its usual rate, by however little. Only those of that time can have been kept back. */
final class Shortfall {
    /** With so much of the usual rate, none is short. */
    private static final double ENOUGH = 0.95;

    /** It takes so many to tell a shortfall from chance. */
    private static final double SIGNIFICANT = 5 * Fleet.LEAST_MISSING;

    private double usual;
    private double lacking;
    private long enoughAt;
    private long beganAt;
    private long endedAt;
    private double unaccounted;

    Shortfall(long now) {
        enoughAt = now;
        beganAt = now;
        endedAt = now;
    }

    void tick(long now, double seconds, double baseline, double arrived, boolean silent) {
        // The usual rate follows a partial cut down within seconds, so it is kept as it was.
        if (lacking == 0 || now - enoughAt > Fleet.LONGEST_SILENCE_NANOS) {
            usual = baseline;
            lacking = 0;
            enoughAt = now;
        }
        double more = ENOUGH * usual * seconds - arrived;
        lacking = Math.max(0, Math.min(SIGNIFICANT, lacking + more));
        if (silent || lacking == SIGNIFICANT) {
            unaccounted = Math.max(0, more) + (beganAt == enoughAt ? unaccounted : SIGNIFICANT);
            beganAt = enoughAt;
            endedAt = now;
        }
    }

    /** The rate before it. */
    double usual() {
        return usual;
    }

    /** A silence has ended between two ticks. */
    void lastedUntil(long now) {
        endedAt = now;
    }

    boolean endedBefore(long moment) {
        return moment - endedAt > 0;
    }

    /** Whether a request that was due then may be one of those that it lacked. */
    boolean mayHaveKept(long dueAt) {
        return unaccounted > 0 && dueAt - beganAt > -Fleet.ALIVE_NANOS;
    }

    /** Whether a request that is so late was kept back through most of it. */
    boolean spannedBy(long lateNanos) {
        return 2 * lateNanos > endedAt - beganAt;
    }

    /** Accounts for one that has come so late, and expects the others. */
    void kept(long lateNanos, MissingRequests missing, long now) {
        long nanos = Math.min(lateNanos, endedAt - beganAt);
        missing.atLeast(Math.max(2 * Fleet.LEAST_MISSING, Math.min(unaccounted--, usual * nanos / 1e9)), nanos, now);
    }
}
