package dev.tallowpay.overload;

import java.time.Duration;

/** The requests that have been missing since a silence, and for how long they are waited for. Not thread-safe. */
final class Shortfall {
    /** Callers are assumed to give up on a request after this long. */
    static final long LONGEST_LATE_NANOS = Duration.ofSeconds(20).toNanos();

    /** Whatever comes, they are waited for as long as the silence lasted, within these limits. */
    private static final long SHORTEST_FIRM_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long LONGEST_FIRM_NANOS = Duration.ofSeconds(10).toNanos();

    /** A rate that has lasted this long since a silence is no longer that fault's doing. */
    private static final long SETTLED_NANOS = Duration.ofSeconds(12).toNanos();

    /** A shortfall that is surely below this span's traffic is no delay worth watching. */
    private static final long HARMLESS_NANOS = Duration.ofMillis(60).toNanos();

    /** A shortfall of this span's traffic, a second after a short silence, shows that the link has stayed slow. */
    private static final long DELAY_NANOS = Duration.ofMillis(100).toNanos();

    /** How far the usual rate may be off, beyond chance. A surplus beyond that is growth. */
    private static final double RATE_ERROR = 0.025;

    /** TCP works off its backlog for seconds over a slow link. Holding a rise of this much still serves nine in ten. */
    private static final double CATCHING_UP = 0.3;

    private static final long REVIEW_NANOS = Duration.ofMillis(10).toNanos();

    /** The usual rate before the silence. */
    final double perSecond;

    /** Missing are the requests due at that rate since {@code dueFrom}, less the arrivals beyond {@code arrivalsBefore}. */
    private long dueFrom;

    private final double arrivalsBefore;
    private long silenceAt;
    private long reviewAt;
    private boolean mayBePause = true;
    private boolean mayBeDelay;

    Shortfall(double perSecond, double arrivals, long now) {
        this.perSecond = perSecond;
        arrivalsBefore = arrivals;
        dueFrom = now;
        silenceAt = now;
        reviewAt = now;
    }

    /** Adds the silence of one of so many servers. */
    void add(long silenceNanos, int servers, double arrivals, long now) {
        if (silenceNanos < SHORTEST_FIRM_NANOS) {
            dueFrom -= silenceNanos / servers;
            mayBeDelay |= silenceNanos > 0;
        } else {
            // Callers who have failed over may come twice, so what the others have seen meanwhile does not count.
            raiseTo(Math.min(silenceNanos, LONGEST_LATE_NANOS), arrivals, now);
        }
        silenceAt = now;
        long firm = Math.max(SHORTEST_FIRM_NANOS, Math.min(silenceNanos, LONGEST_FIRM_NANOS));
        reviewAt = now + Math.max(firm, reviewAt - now);
    }

    /** Takes at least this span of the usual traffic to be missing. */
    void raiseTo(long nanos, double arrivals, long now) {
        dueFrom -= Math.max(0, nanos - missingNanos(arrivals, now));
        mayBePause = false;
    }

    boolean reviewDue(long now) {
        return now - reviewAt >= 0;
    }

    /**
     * A short silence that was made up by the first review was a pause. Otherwise the count drifts with any error in the
     * usual rate, and only a clear surplus settles it.
     */
    boolean madeUp(double arrivals, long now) {
        long missing = missingNanos(arrivals, now);
        double chance = 2e9 * Math.sqrt(Math.max(0, arrivals - arrivalsBefore)) / perSecond;
        double surplus = Math.max(chance, (RATE_ERROR + 1 / Math.sqrt(perSecond)) * (now - dueFrom));
        boolean madeUp = missing < (mayBePause ? HARMLESS_NANOS - chance : -surplus);
        mayBeDelay &= !mayBePause || missing > DELAY_NANOS - chance;
        mayBePause = false;
        reviewAt = now + REVIEW_NANOS;
        return madeUp;
    }

    boolean mayBeDelay(long now) {
        return mayBeDelay && !outdated(now);
    }

    boolean outgrownBy(double newPerSecond, long now) {
        return newPerSecond > (1 + (mayBeDelay(now) ? CATCHING_UP : RATE_ERROR)) * perSecond + 2 * Math.sqrt(perSecond);
    }

    boolean outdated(long now) {
        return now - silenceAt > SETTLED_NANOS;
    }

    boolean givenUp(long now) {
        return now - silenceAt > LONGEST_LATE_NANOS;
    }

    private long missingNanos(double arrivals, long now) {
        return now - dueFrom - (long) ((arrivals - arrivalsBefore) * 1e9 / perSecond);
    }
}
