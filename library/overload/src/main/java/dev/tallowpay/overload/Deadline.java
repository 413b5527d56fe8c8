package dev.tallowpay.overload;

import java.time.Duration;

/**
 * An instant on this process's monotonic clock after which nobody wants the result. Unlike a timeout,
 * it does not come back to life after waiting in a paused process's socket.
 */
public record Deadline(long nanos) {
    public static Deadline after(Duration budget, Clock clock) {
        return new Deadline(clock.nanos() + budget.toNanos());
    }

    public boolean expiredAt(long now) {
        return now - nanos >= 0;
    }

    /** Negative once expired. */
    public long remainingNanos(long now) {
        return nanos - now;
    }

    public Deadline earlierOf(Deadline other) {
        return nanos - other.nanos <= 0 ? this : other;
    }
}
