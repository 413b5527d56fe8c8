package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Sorts the unmarked reads of one class that are asked again and again. A new poll looks just like the retry of an earlier
 * one, so they are told apart by count: while refused reads may still return, the usual rate is taken to be new, and
 * the rest to be retries. Not thread-safe.
 */
final class Polls {
    /** Callers are taken to have given up by then. */
    private static final long OWED_NANOS = Duration.ofSeconds(90).toNanos();

    /** Too many owed only delays honest growth, and too few would let the last retries pass as new. */
    private static final double SLACK = 1.25;

    /** Of the reads that are expected, polls leave this part to those that are surely new. */
    private static final double KEPT_PART = 0.6;

    /** With this part still expected, new reads must be among those that are taken for retries. */
    private static final double MISSING_PART = 0.8;

    /** While fewer reads are refused for each new one, their callers have evidently given up, and each new one pays for one. */
    private static final double FEW_REFUSED = 0.1;

    /** So many reads a second, at all servers together, are no danger: they are always expected, and always forgiven. */
    private static final double HARMLESS_RATE = 20;

    private final UsualRate usual = new UsualRate();
    private final Trickle expected;
    private final RateMeter arrivals;
    private final RateMeter refusals;
    private double harmlessPerNano;
    private double perSecond = -1;
    private double surePart = 1;

    /** Reads that were left unanswered, less the retries that have been answered since. */
    private double owed;

    private long owedSince;
    private long forgivenAt;

    Polls(long now) {
        expected = new Trickle(0, HARMLESS_RATE, now);
        arrivals = new RateMeter(now);
        refusals = new RateMeter(now);
        owedSince = now;
        forgivenAt = now;
    }

    /** Says whether a poll counts as new. */
    boolean isNew(long now) {
        return !owing(now) || expected.has(now, KEPT_PART);
    }

    /** Counts any unmarked read that is taken to be new, at one of so many servers. */
    void arrived(long now, int servers) {
        expected.tryTake(now);
        arrivals.record(now);
        if (owing(now)) {
            usual.undercounted();
            owed += refusals.perSecond(now) < FEW_REFUSED * arrivals.perSecond(now) ? -1 : 1 / surePart - 1;
        }
        usual.record(now, 1);
        if (usual.perSecond(now) != perSecond) {
            perSecond = usual.perSecond(now);
            surePart = Allowance.surePart(perSecond * servers);
            double harmless = HARMLESS_RATE / servers;
            harmlessPerNano = harmless / 1e9;
            expected.adjust(Math.max(harmless, perSecond * surePart), 5 + harmless + Math.sqrt(perSecond), now);
        }
    }

    void leftUnanswered(boolean takenForNew, long now) {
        refusals.record(now);
        if (takenForNew || expected.tryTake(now, MISSING_PART)) {
            owed = SLACK + (owing(now) ? owed : 0);
            owedSince = takenForNew ? now : owedSince;
        }
    }

    void retryAnswered() {
        owed--;
    }

    private boolean owing(long now) {
        owed = Math.max(0, owed - harmlessPerNano * (now - forgivenAt));
        forgivenAt = now;
        return owed > 0 && now - owedSince < OWED_NANOS;
    }
}
