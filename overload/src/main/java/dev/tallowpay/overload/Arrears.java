package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Catches the bunch that arrives when a slow link becomes fast again. That moment has no sign of its own, but the
 * delay began with a silence, and since then fewer requests have come than were due. Until that shortfall is made up,
 * whatever exceeds the earlier rate is taken for late. So honest growth is held back by the shortfall at most.
 * Not thread-safe.
 */
final class Arrears {
    /** A shorter delay cannot by itself fill the room that the bound on amplification leaves. */
    private static final long SHORTEST_SILENCE_NANOS = Duration.ofMillis(150).toNanos();

    /** Requests delayed for longer than this are lost to their callers, which is a {@link SurgeHold}'s business. */
    private static final long LONGEST_SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long STEADY_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long LONGEST_WATCH_NANOS = Duration.ofSeconds(20).toNanos();

    /** A silence in which fewer requests were due may be chance. */
    private static final double LEAST_MISSING = 15;

    /** Keeps chance from counting as lateness. */
    private static final double HEADROOM = 1.05;

    private final Clock clock;
    private final RateMeter arrivals;
    private Trickle onTime;
    private long steadySince;
    private long lastReadAt;

    private boolean watching;
    private long silentFrom;
    private double duePerSecond;
    private long cameSince;

    Arrears(Clock clock) {
        this.clock = clock;
        long now = clock.nanos();
        arrivals = new RateMeter(now);
        onTime = new Trickle(0, 0, now);
        steadySince = now;
        lastReadAt = now;
    }

    /**
     * Counts a first attempt, and says whether to treat it as a retry.
     *
     * @param arrivedAt the earliest that it could have come, so that a pause of our own is not taken for silence
     */
    boolean isLate(long arrivedAt) {
        long now = clock.nanos();
        long silence = arrivedAt - lastReadAt;
        if (silence > SHORTEST_SILENCE_NANOS) {
            onSilence(silence, now);
        }
        lastReadAt = now;
        arrivals.record(now);
        long watched = now - silentFrom;
        watching = watching && watched < LONGEST_WATCH_NANOS && ++cameSince < duePerSecond * watched / 1e9;
        return watching && !onTime.tryTake(now);
    }

    private void onSilence(long nanos, long now) {
        double rate = arrivals.perSecond(lastReadAt);
        if (nanos > LONGEST_SILENCE_NANOS) {
            watching = false;
        } else if (!watching && lastReadAt - steadySince >= STEADY_NANOS && rate * nanos / 1e9 >= LEAST_MISSING) {
            watching = true;
            silentFrom = lastReadAt;
            duePerSecond = rate;
            cameSince = 0;
            onTime = new Trickle(HEADROOM * rate, Math.sqrt(rate), now);
        }
        steadySince = now;
    }
}
