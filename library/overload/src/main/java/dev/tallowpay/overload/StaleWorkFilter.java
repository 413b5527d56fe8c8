package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Keeps a queue short by dropping, at its head, work that has waited too long. This is what stops a
 * process that wakes from a pause from passing its backlog on as a burst. Thread-safe.
 */
public final class StaleWorkFilter {
    public static final Duration LONGEST_WAIT = Duration.ofMillis(150);

    private static final long LONGEST_WAIT_NANOS = LONGEST_WAIT.toNanos();

    private final Clock clock;

    /** A few late calls are no burst. A cold process keeps its first callers waiting, and should serve them. */
    private final Trickle stragglers;

    public StaleWorkFilter(Clock clock) {
        this.clock = clock;
        this.stragglers = new Trickle(8, 16, clock.nanos());
    }

    public boolean shouldDrop(long waitedNanos) {
        return waitedNanos > LONGEST_WAIT_NANOS && !admitStraggler();
    }

    /** The same as {@link #shouldDrop}, without using up a straggler's place. */
    public boolean wouldDrop(long waitedNanos) {
        return waitedNanos > LONGEST_WAIT_NANOS && !stragglerWelcome();
    }

    private synchronized boolean stragglerWelcome() {
        return !stragglers.dry(clock.nanos());
    }

    private synchronized boolean admitStraggler() {
        return stragglers.tryTake(clock.nanos());
    }
}
