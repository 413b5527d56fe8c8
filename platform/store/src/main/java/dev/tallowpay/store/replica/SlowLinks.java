package dev.tallowpay.store.replica;

import java.time.Duration;
import java.util.stream.LongStream;

/** Finds that this machine's network has become slow: all its links lag, where another replica has one that does not. */
final class SlowLinks {
    /** More than one late pong can cause. */
    private static final long LEAST_LAG_NANOS = Duration.ofMillis(50).toNanos();

    /** Leading may be what fills the links. So they count as the most starvation that moves a leader only once in 10 s. */
    private static final long DELAY_NANOS = Duration.ofMillis(24).toNanos();

    private SlowLinks() {}

    /** What links with these lags add to the replica's {@link Fitness}. */
    static long delayNanos(LongStream lagsNanos) {
        return lagsNanos.min().orElse(0) > LEAST_LAG_NANOS ? DELAY_NANOS : 0;
    }
}
