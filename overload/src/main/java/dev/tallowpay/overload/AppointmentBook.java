package dev.tallowpay.overload;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * Gives refused callers times to return, laid end to end at the rate of the retry budget. However
 * many are refused together, they come back as a trickle. Thread-safe.
 */
public final class AppointmentBook {
    /** No slot is given further ahead than this. */
    public static final Duration HORIZON = Duration.ofMinutes(2);

    private static final long NOTICE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MAX_STAGGER_NANOS = Duration.ofSeconds(10).toNanos();

    private final Clock clock;
    private final RandomGenerator random;
    private long nextSlot;

    public AppointmentBook(Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.random = random;
        this.nextSlot = clock.nanos();
    }

    /**
     * Books the next free slot and returns the wait for it. A caller who cannot wait that long gets
     * nothing, and leaves the slot to one who can.
     */
    public synchronized OptionalLong book(double slotsPerSecond, long patienceNanos) {
        if (slotsPerSecond <= 0) {
            return OptionalLong.empty();
        }
        long now = clock.nanos();
        long spacing = (long) Math.min(1e9 / slotsPerSecond, (double) HORIZON.toNanos());
        long wait = nextSlot - now;
        if (wait < NOTICE_NANOS) {
            // One fault opens many books at once. A random start keeps their first slots apart.
            wait = NOTICE_NANOS + random.nextLong(1 + Math.min(spacing, MAX_STAGGER_NANOS));
        }
        if (wait + RetryPlan.LAST_CALL_NANOS > Math.min(patienceNanos, HORIZON.toNanos())) {
            return OptionalLong.empty();
        }
        nextSlot = now + wait + spacing;
        return OptionalLong.of(wait);
    }

    /** How far ahead the book is full. */
    public synchronized long backlogNanos() {
        return Math.max(0, nextSlot - clock.nanos());
    }
}
