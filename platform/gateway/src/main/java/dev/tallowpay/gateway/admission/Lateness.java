package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.Trickle;
import java.time.Duration;

/**
 * Decides which late requests a loop still reads. Reading one, and serving or booking it, costs several times what refusing
 * it unread does. After a hiccup that is worth it, since the loop catches up by itself. It is not while the loop stays
 * behind, or while the edge is refusing requests anyway. See journal/full-gateway.md.
 */
final class Lateness {
    /** A request that has waited this long for us shows that refusals are about to be later than promised. */
    private static final long LATE_NANOS = Duration.ofMillis(50).toNanos();

    private static final long STALE_NANOS = StaleWorkFilter.LONGEST_WAIT.toNanos();

    /** A loop with a third of its time to spare has made up for the longest hiccup by then. */
    private static final long STANDING_NANOS = 2 * STALE_NANOS;

    /** For this long after falling behind, half the wait is late. For as long again, lateness is taken for no hiccup. */
    private static final long STRICT_NANOS = Duration.ofMillis(200).toNanos();

    private static final long COLD_NANOS = Duration.ofSeconds(8).toNanos();

    /** The share of refusals is that of about so many verdicts. */
    private static final double VERDICTS = 256;

    /** With more refusals than this the cluster is recovering or full, and serving a bunch would set it back. */
    private static final double HEALTHY_SHARE = 0.02;

    /** Late requests that are read all the same, so that light traffic is always served or booked. */
    private final Trickle ration;

    private long strictUntil;
    private boolean late;
    private long lateSince;
    private double refusedShare;

    Lateness(long now) {
        this.ration = new Trickle(500, 1_000, now);
        this.strictUntil = now + COLD_NANOS;
    }

    void heard(boolean refusal) {
        refusedShare += ((refusal ? 1 : 0) - refusedShare) / VERDICTS;
    }

    boolean reads(long waitedNanos, long now) {
        lateSince = late ? lateSince : now;
        late = waitedNanos > LATE_NANOS;
        boolean strict = now - strictUntil < 0 || refusedShare > 0.5;
        if (waitedNanos <= (strict ? LATE_NANOS / 2 : LATE_NANOS)) {
            return true;
        }
        boolean hiccup =
                refusedShare < HEALTHY_SHARE && now - strictUntil > STRICT_NANOS && now - lateSince < STANDING_NANOS;
        if ((hiccup && waitedNanos <= STALE_NANOS) || ration.tryTake(now)) {
            return true;
        }
        // The stricter rule must not keep itself in force.
        if (late && !hiccup) {
            fellBehind(now);
        }
        return false;
    }

    void fellBehind(long now) {
        if (strictUntil - now < STRICT_NANOS) {
            strictUntil = now + STRICT_NANOS;
        }
    }
}
