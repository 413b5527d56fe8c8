package dev.tallowpay.overload.admission;

import java.time.Duration;
import java.util.List;

/**
 * The requests that a silence kept from the fleet. Each may yet come, as a late copy or as an unmarked retry, and will look
 * like a first attempt. They are expected until as many have come on top of the usual, or their time is over.
 */
final class MissingRequests {
    /** A sign that callers only rest comes within this time. */
    static final long EXCUSED_NANOS = Duration.ofSeconds(2).toNanos();

    /** A shorter silence makes no caller time out, so each request comes once, and soon. */
    private static final long HICCUP_NANOS = Duration.ofSeconds(1).toNanos();

    /** In standard deviations: a smaller shortfall is chance. */
    static final double CHANCE = 3;

    /** Once a request has been refused its copies are known, so on average no more than this look new. */
    private static final double MEAN_COPIES = 2;

    /** A silence is noticed late, so the shortfall of the ticks before it counts too, fading by this much with each. */
    private static final double FADING = 0.85;

    /** What earlier silences had left when the traffic was last as usual. */
    private record Calm(long at, double missing, double unseen, double variance, long silentAt, long silentNanos) {}

    private final long lifetimeNanos;
    private final double copies;
    private double missing;

    /** The same, if what came on top of the usual was only growth. */
    private double unseen;

    private double sinceSilence;
    private double toCome;
    private boolean partOfMany;
    private boolean excused;
    private boolean wasDown;
    private double variance;
    private double recentMissing;
    private double recentVariance;

    /** Never above zero. It keeps a report that is one tick late from passing for a surge. */
    private double surplus;

    private Calm calm;
    private long silentAt;
    private long silentNanos;
    private long expectedUntil;

    /**
     * @param lifetimeNanos for how long after the silence they may come
     * @param copies how often each may come after more than a hiccup
     */
    MissingRequests(long lifetimeNanos, double copies, long now) {
        this.copies = copies;
        this.lifetimeNanos = lifetimeNanos;
        this.calm = new Calm(now, 0, 0, 0, now, 0);
        this.silentAt = now;
        this.expectedUntil = now;
    }

    boolean expected(long now) {
        return now - expectedUntil < 0;
    }

    /**
     * A rate of organic requests that the arrivals since the silence prove, provided that it has not fallen in that time. Of all
     * those, only the missing ones can have been copies. It is 0 while TCP may still bring them in bunches.
     */
    double leastOrganic(long now) {
        double beyond = sinceSilence - MEAN_COPIES * Math.max(missing, unseen);
        long bunchesNanos = Math.min(Population.COPIES_NANOS, silentNanos + HICCUP_NANOS);
        return expected(now) && now - silentAt > bunchesNanos ? beyond * 1e9 / (now - silentAt) : 0;
    }

    /** When their time is over, unless there is another silence. */
    long expiresAt() {
        return silentAt
                + (wasDown && copies == 1 ? Math.min(lifetimeNanos, silentNanos + 2 * HICCUP_NANOS) : lifetimeNanos);
    }

    /** So many met a closed port. No slow link holds those, so copies of them come only for about as long again. */
    void whileDown(double requests, long downNanos, long now) {
        atLeast(requests, downNanos + HICCUP_NANOS, now);
        wasDown = true;
    }

    /** So many are missing for certain, whatever the ticks have made of it. */
    void atLeast(double requests, long silenceNanos, long now) {
        wasDown = false;
        silentNanos = Math.max(silentNanos, silenceNanos);
        missing = Math.max(missing, requests);
        unseen = Math.max(unseen, requests);
        variance = 0;
        surplus = 0;
        sinceSilence = 0;
        silentAt = now;
        expectedUntil = now + 1;
    }

    /** Whether there is no silence, or one that has only just begun. */
    boolean excusable(long now) {
        return now - calm.at < EXCUSED_NANOS;
    }

    /**
     * Such a silence has turned out to be the callers' own rest. What was missing before it still is.
     *
     * @param inAGap nothing arrives, so a cut that began now would be noticed late
     */
    void excuse(long now, boolean inAGap) {
        if (excusable(now)) {
            Calm before = calm;
            excused = inAGap;
            clear(now);
            missing = before.missing;
            unseen = before.unseen;
            variance = before.variance;
            silentAt = before.silentAt;
            silentNanos = before.silentNanos;
            review(now, true);
        }
    }

    void clear(long now) {
        missing = 0;
        unseen = 0;
        toCome = 0;
        variance = 0;
        recentMissing = 0;
        expectedUntil = now;
        calm = new Calm(now, 0, 0, 0, silentAt, 0);
    }

    /**
     * @param seconds since the last tick, which is long after a pause of this process
     * @param usual how many first attempts the tick should have had
     * @param late those that are known to be from an earlier tick
     */
    void tick(long now, double seconds, double usual, double first, double late, boolean silent) {
        recentMissing = FADING * recentMissing + usual - first - late;
        recentVariance = FADING * recentVariance + usual;
        if (silent && excused) {
            // The link may have failed just after its last sign of life.
            silentNanos += Fleet.ALIVE_NANOS;
            recentMissing += (usual - first - late) * Fleet.ALIVE_NANOS / Fleet.TICK_NANOS;
        }
        excused = false;
        sinceSilence = silent ? 0 : sinceSilence + first;
        boolean slowed = recentMissing > 2 * usual + CHANCE * Math.sqrt(recentVariance);
        if (silent) {
            unseen += recentMissing;
            silentAt = now;
            silentNanos += (long) (seconds * 1e9);
            missing += recentMissing < 0 && first > usual ? recentMissing / copies() : recentMissing;
            variance += recentVariance;
            recentMissing = 0;
            recentVariance = 0;
            surplus = 0;
        } else {
            // A link that has only slowed goes on keeping requests back.
            missing += missing > 0 && slowed ? usual - first - late : 0;
            surplus = Math.max(-usual, surplus + first - usual - Math.sqrt(usual));
            missing -= (late + Math.max(0, surplus) / copies());
            unseen -= late;
            surplus = Math.min(0, surplus);
        }
        review(now, !slowed && now - silentAt >= HICCUP_NANOS);
    }

    private void review(long now, boolean asUsual) {
        // TCP doubles its wait, so copies come for as long again as the silence lasted.
        boolean copiesDue = silentNanos > HICCUP_NANOS && now - silentAt < silentNanos + 2 * Fleet.LEAST_GAP_NANOS;
        toCome = copiesDue ? Math.max(missing, unseen) : missing;
        if (toCome <= 0 || now - expiresAt() > 0) {
            missing = 0;
            unseen = 0;
            toCome = 0;
            variance = 0;
            silentNanos = 0;
            wasDown = false;
        } else if (beyondChance(toCome, variance) || partOfMany) {
            expectedUntil = now + 1;
        }
        if (asUsual || toCome == 0) {
            calm = new Calm(now, missing, unseen, variance, silentAt, silentNanos);
        }
    }

    /** Shortfalls that could each be chance add up in the tiers that they share. So they are also judged together. */
    static void pool(List<MissingRequests> all) {
        double toCome = 0;
        double variance = 0;
        for (MissingRequests each : all) {
            toCome += each.toCome;
            variance += each.variance;
        }
        for (MissingRequests each : all) {
            each.partOfMany = beyondChance(toCome, variance) && each.toCome > Math.sqrt(each.variance);
        }
    }

    private static boolean beyondChance(double requests, double variance) {
        return requests > Fleet.LEAST_MISSING + CHANCE * Math.sqrt(variance);
    }

    private double copies() {
        return silentNanos > HICCUP_NANOS ? copies : 1;
    }
}
