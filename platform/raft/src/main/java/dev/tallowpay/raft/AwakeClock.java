package dev.tallowpay.raft;

import java.util.function.LongSupplier;

/**
 * Time in which this replica was able to listen. All timeouts run on it, so a process that wakes from a
 * pause does not take its own absence for the others' silence.
 */
final class AwakeClock {
    private static final long MAX_STEP_NANOS = 2 * Raft.TICK.toNanos();

    private final LongSupplier real;
    private long realAtTick;
    private long awakeAtTick;

    AwakeClock(LongSupplier real) {
        this.real = real;
        realAtTick = real.getAsLong();
    }

    void tick() {
        long now = real.getAsLong();
        awakeAtTick += Math.min(now - realAtTick, MAX_STEP_NANOS);
        realAtTick = now;
    }

    /** Starts at zero. */
    long millis() {
        return (awakeAtTick + Math.min(real.getAsLong() - realAtTick, MAX_STEP_NANOS)) / 1_000_000;
    }
}
