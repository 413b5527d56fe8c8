package dev.tallowpay.store.replica;

import java.util.function.LongSupplier;

/**
 * A wall clock that takes a step only once it has lasted. Until then it goes on at the steady clock's pace, so a time that is
 * wrong for some seconds ends no hold and dates nothing. It sees a step only when it is read. Not thread-safe.
 */
final class SteadiedClock {
    /** Clocks may be wrong for 10 s without harm, and a true step must be in force within 15 s. */
    private static final long LASTING_MILLIS = 10_500;

    /** A correction up to this is taken at once. */
    private static final long SMALL_MILLIS = 1_000;

    private final LongSupplier wall;
    private final LongSupplier steady;

    // Each is the wall clock less the steady one.
    private long trusted;
    private long latest;

    private long steppedAt;
    private boolean read;

    /** Both in milliseconds. */
    SteadiedClock(LongSupplier wall, LongSupplier steady) {
        this.wall = wall;
        this.steady = steady;
    }

    long millis() {
        long now = steady.getAsLong();
        long offset = wall.getAsLong() - now;
        if (Math.abs(offset - latest) > SMALL_MILLIS) {
            steppedAt = now;
        }
        latest = offset;
        if (!read || Math.abs(offset - trusted) <= SMALL_MILLIS || now - steppedAt >= LASTING_MILLIS) {
            trusted = offset;
            read = true;
        }
        return now + trusted;
    }
}
