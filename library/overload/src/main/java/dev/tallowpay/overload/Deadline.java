package dev.tallowpay.overload;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * An instant on this process's monotonic clock after which nobody wants the result. Unlike a timeout,
 * it does not come back to life after waiting in a paused process's socket.
 */
public record Deadline(long nanos) {
    /** About 73 years, which stands for no limit. Sums and differences of a few such spans still fit a long. */
    public static final long LONGEST_NANOS = 1L << 61;

    public static Deadline after(Duration budget, Clock clock) {
        return new Deadline(clock.nanos() + nanosOf(budget));
    }

    /** For a span that a user gave, which may be too long for {@link Duration#toNanos}. It is cut to {@link #LONGEST_NANOS}. */
    public static long nanosOf(Duration span) {
        return Math.max(-LONGEST_NANOS, Math.min(LONGEST_NANOS, TimeUnit.NANOSECONDS.convert(span)));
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
