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
    private long lastWall;
    private long leapt;
    private boolean read;

    /** Both in milliseconds. */
    SteadiedClock(LongSupplier wall, LongSupplier steady) {
        this.wall = wall;
        this.steady = steady;
    }

    /** The steady clock, without the leaps that {@link #millis} has seen. */
    long pacedMillis() {
        return steady.getAsLong() - leapt;
    }

    /** The step forward that the last reading has left out, or 0. */
    long pendingMillis() {
        return Math.max(0, latest - trusted);
    }

    long millis() {
        long shown = wall.getAsLong();
        long offset = shown - pacedMillis();
        if (read && shown >= lastWall && latest - offset > SMALL_MILLIS) {
            // The wall clock has not gone back, so it is the steady one that has leapt.
            leapt += latest - offset;
            offset = latest;
        }
        lastWall = shown;
        long now = shown - offset;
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
