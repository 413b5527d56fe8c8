package dev.tallowpay.overload;

import dev.tallowpay.overload.SurgeHold.Rank;
import java.time.Duration;

/** What one server may pass on during a {@link SurgeHold}, and who gets the last of it. Not thread-safe. */
final class Allowance {
    /** The most that is passed on for each request of the usual rate. The rest of the bound is slack. */
    private static final double CEILING = 1.17;

    private static final double BOUND = 1.2;

    /** A window's organic requests may fall short of the usual rate by this many standard deviations. */
    private static final double CHANCE = 4;

    /** The bound is judged over this span, or over {@link #LEAST_WINDOW} requests if that takes longer. */
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    private static final double LEAST_WINDOW = 1000;

    private static final double SLOW_LINK_SECONDS = 0.25;

    /** Late copies come at once after a silence, except from callers who first wait for a connection. */
    static final long STRAGGLING_NANOS = Duration.ofSeconds(2).toNanos();

    /** No shorter than the shortest silence, so that an earlier window has room for what is lent within it. */
    private static final long LENDING_NANOS = Duration.ofMillis(100).toNanos();

    private final double leastWindow;
    private final Trickle tokens;

    /** Runs dry only if first attempts come faster than chance explains. */
    private final Trickle plausible;

    /** Until when requests that are not new may well be among those that look it. */
    private long doubtUntil;

    private double usual;
    private double share;
    private long lendingFrom;
    private int lent;

    /** @param part of all the servers, the part that holds its total together */
    Allowance(double part, long now) {
        leastWindow = part * LEAST_WINDOW;
        tokens = new Trickle(0, Double.MAX_VALUE, now);
        plausible = new Trickle(0, Double.MAX_VALUE, now);
        doubtUntil = now;
        lendingFrom = now - 2 * WINDOW_NANOS;
    }

    /** Sets the usual rate of all the servers, and this one's share of it. */
    void divide(double usualPerSecond, double ownShare, long now) {
        usual = usualPerSecond;
        share = ownShare;
        adjust(now);
    }

    void afterSilence(long now) {
        doubtUntil = now + STRAGGLING_NANOS;
    }

    /** The bunch that ends a silence here may have the next second's room for retries at once: it may be a mere hiccup. */
    void lend(long now) {
        if (!repaying(now)) {
            lendingFrom = now;
            lent = 0;
        }
    }

    void doubt(long now) {
        doubtUntil = now + Math.max(WINDOW_NANOS, doubtUntil - now);
    }

    boolean take(Rank rank, long now) {
        if (rank.first() && !plausible.tryTake(now)) {
            doubt(now);
            adjust(now);
        }
        if (tokens.tryTake(now, keptPart(rank))) {
            return true;
        }
        if (!rank.first()) {
            return false;
        }
        boolean lends = now - lendingFrom < LENDING_NANOS && lent + 1 < share * (total(now) - usual - Math.sqrt(usual));
        lent += lends ? 1 : 0;
        adjust(now);
        return lends;
    }

    boolean has(Rank rank, long now) {
        return tokens.has(now, keptPart(rank));
    }

    /**
     * Over a slow link, a window's arrivals are not its organic requests: they differ by chance at both ends. This part
     * of the retry share leaves room for that.
     */
    double partOnSlowLink() {
        double deviation = Math.sqrt(2 * SLOW_LINK_SECONDS * usual) / Math.max(LEAST_WINDOW, usual);
        return Math.min(1, (BOUND - 1 - CHANCE * deviation) / (CEILING - 1));
    }

    /** The part of a full share of retries that fits beside the usual traffic. */
    double partForRetries(long now) {
        return usual > 0 ? Math.min(1, (total(now) / usual - 1) / (CEILING - 1)) : 1;
    }

    private void adjust(long now) {
        double rate = share * total(now);
        double chance = Math.sqrt(rate * windowSeconds());
        tokens.adjust(Math.max(0, rate - (repaying(now) ? lent : 0)), chance, now);
        plausible.adjust(share * CEILING * usual, 2 * chance, now);
    }

    /** Chance is that of a window's requests, and in light traffic a window lasts longer than a second. */
    private double windowSeconds() {
        return usual > 0 ? Math.max(1, leastWindow / usual) : 1;
    }

    /** The depth that a longer window adds is there for first attempts, so none of it is kept from them. */
    private double keptPart(Rank rank) {
        return rank == Rank.RETRY ? rank.keptPart() : rank.keptPart() / Math.sqrt(windowSeconds());
    }

    private boolean repaying(long now) {
        return now - lendingFrom < WINDOW_NANOS + LENDING_NANOS;
    }

    /** Requests that are surely new are their own base, so there chance widens the room and does not narrow it. */
    private double total(long now) {
        return usual * CEILING * (now - doubtUntil > 0 ? 1 + deviation(usual) : surePart(usual));
    }

    /** The part of a usual rate that a window can be counted on to hold, as a base for a full share of retries. */
    static double surePart(double usualPerSecond) {
        return Math.min(1, BOUND / CEILING * (1 - CHANCE * deviation(usualPerSecond)));
    }

    private static double deviation(double usualPerSecond) {
        return 1 / Math.sqrt(Math.max(LEAST_WINDOW, usualPerSecond));
    }
}
