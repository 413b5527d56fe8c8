package dev.tallowpay.overload.admission;

import java.time.Duration;

/**
 * The requests that a silence kept from the fleet. Each may yet come, as a late copy or as an unmarked retry, and will look
 * like a first attempt. They are expected until as many have come on top of the usual, or their time is over.
 */
final class MissingRequests {
    /** The last of them come spread out, and too few to be counted. */
    private static final long LINGER_NANOS = Duration.ofSeconds(2).toNanos();

    /** It takes up to this long to learn that callers who have stopped can be reached. */
    private static final long EVIDENCE_NANOS = Duration.ofMillis(600).toNanos();

    /** In standard deviations: a smaller shortfall is chance. */
    private static final double CHANCE = 3;

    /** A silence is noticed late, so the shortfall of the ticks before it counts too, fading by this much with each. */
    private static final double FADING = 0.85;

    private final long lifetimeNanos;
    private final double copies;
    private double missing;
    private double variance;
    private double recentMissing;
    private double recentVariance;

    /** Never above zero. It keeps a report that is one tick late from passing for a surge. */
    private double surplus;

    private long noneMissingAt;
    private long silentAt;
    private long expectedUntil;

    /**
     * @param lifetimeNanos for how long after the silence they may come
     * @param copies how often each may come
     */
    MissingRequests(long lifetimeNanos, double copies, long now) {
        this.copies = copies;
        this.lifetimeNanos = lifetimeNanos;
        this.noneMissingAt = now;
        this.silentAt = now;
        this.expectedUntil = now;
    }

    boolean expected(long now) {
        return now - expectedUntil < 0;
    }

    /** When their time is over, unless there is another silence. */
    long expiresAt() {
        return silentAt + lifetimeNanos;
    }

    /** So many are missing for certain, whatever the ticks have made of it. */
    void atLeast(double requests, long now) {
        missing = Math.max(missing, requests);
        variance = 0;
        surplus = 0;
        silentAt = now;
        expectedUntil = now + LINGER_NANOS;
    }

    /** The silence has turned out to be the callers' own rest, if it has only just begun. */
    void excuse(long now) {
        if (now - noneMissingAt < EVIDENCE_NANOS) {
            clear(now);
        }
    }

    void clear(long now) {
        missing = 0;
        variance = 0;
        recentMissing = 0;
        expectedUntil = now;
    }

    /**
     * @param usual how many first attempts the tick should have had
     * @param late those that are known to be from an earlier tick
     */
    void tick(long now, double usual, double first, double late, boolean silent) {
        recentMissing = FADING * recentMissing + usual - first - late;
        recentVariance = FADING * recentVariance + usual;
        if (silent) {
            silentAt = now;
            missing += recentMissing < 0 && first > usual ? recentMissing / copies : recentMissing;
            variance += recentVariance;
            recentMissing = 0;
            recentVariance = 0;
        } else {
            surplus = Math.max(-usual, surplus + first - usual - Math.sqrt(usual));
            missing -= (late + Math.max(0, surplus) / copies);
            surplus = Math.min(0, surplus);
        }
        if (missing <= 0 || now - expiresAt() > -LINGER_NANOS) {
            missing = 0;
            variance = 0;
            noneMissingAt = now;
        } else if (missing > Fleet.LEAST_MISSING + CHANCE * Math.sqrt(variance)) {
            expectedUntil = now + LINGER_NANOS;
        }
    }
}
