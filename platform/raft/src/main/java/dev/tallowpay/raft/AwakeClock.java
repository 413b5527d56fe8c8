package dev.tallowpay.raft;

import java.util.function.LongSupplier;

/**
 * Time in which this replica was able to listen. All timeouts run on it, so a process that wakes from a
 * pause does not take its own absence for the others' silence. A rest counts in full, if it ends on time.
 */
final class AwakeClock {
    private static final long MAX_STEP_NANOS = 2 * Raft.TICK.toNanos();

    private final LongSupplier real;
    private long realAtStep;
    private long awakeAtStep;
    private boolean rests;
    private long restEndsAt;

    AwakeClock(LongSupplier real) {
        this.real = real;
        realAtStep = real.getAsLong();
    }

    /** Also ends a rest. */
    void tick() {
        step();
        rests = false;
    }

    /** The next tick is meant to be so far away. */
    void rest(long nanos) {
        rests = true;
        restEndsAt = real.getAsLong() + nanos;
    }

    boolean rests() {
        return rests;
    }

    void stir() {
        if (rests) {
            tick();
        }
    }

    private void step() {
        long now = real.getAsLong();
        boolean onTime = rests && now - restEndsAt <= MAX_STEP_NANOS;
        awakeAtStep += onTime ? now - realAtStep : Math.min(now - realAtStep, MAX_STEP_NANOS);
        realAtStep = now;
    }

    /** Starts at zero. */
    long millis() {
        if (rests) {
            step();
        }
        return (awakeAtStep + Math.min(real.getAsLong() - realAtStep, MAX_STEP_NANOS)) / 1_000_000;
    }
}
