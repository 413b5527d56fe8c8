package dev.tallowpay.overload.admission;

import java.time.Duration;

/** Whether some callers are of a kind that pauses by choice: they are few, or they send in batches. */
final class Habits {
    /** Callers are counted over one or two times so many requests. */
    private static final int SAMPLE = 128;

    /** Traffic is steady once it has gone this long without a break. */
    private static final long STEADY_NANOS = Duration.ofSeconds(3).toNanos();

    /** Breaks that have kept coming for this long are no fault. */
    private static final long HABIT_NANOS = Duration.ofSeconds(20).toNanos();

    // Sets of callers, hashed to 64 bits. Before the first, anybody may have called.
    private long callers;
    private long earlierCallers = -1;
    private int sampled;

    private long runFrom;
    private long run;
    private int breaks;
    private long steadyAt;

    Habits(long now) {
        runFrom = now;
        steadyAt = now - HABIT_NANOS;
    }

    /**
     * @param caller a well-mixed hash; 0 if the caller is unknown, and so may be anybody
     * @param gapNanos since the request before
     * @param usual whether this server has a usual rate
     */
    void arrived(long caller, long gapNanos, boolean usual, long now) {
        calledBy(caller);
        if (gapNanos > Fleet.LEAST_GAP_NANOS
                && run * Math.min(1, gapNanos / Math.max(1.0, (double) (now - gapNanos - runFrom)))
                        >= Fleet.LEAST_MISSING) {
            breaks++;
            runFrom = now;
            run = 0;
        } else if (usual && now - runFrom >= STEADY_NANOS) {
            breaks = 0;
            steadyAt = now;
        }
        run++;
    }

    void calledBy(long caller) {
        if (++sampled == SAMPLE) {
            earlierCallers = callers;
            callers = 0;
            sampled = 0;
        }
        callers |= caller == 0 ? -1 : 1L << caller;
    }

    /** Whether they are under some fifty. */
    boolean few() {
        return Long.bitCount(callers | earlierCallers) <= Long.SIZE / 2;
    }

    boolean batches() {
        return breaks > 1 && runFrom - steadyAt > HABIT_NANOS;
    }
}
