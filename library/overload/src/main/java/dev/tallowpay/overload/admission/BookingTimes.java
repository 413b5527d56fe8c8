package dev.tallowpay.overload.admission;

import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * The slots that one server gives to one population. They are laid end to end.
 *
 * <p>A caller who knows only {@code Retry-After} returns after whole seconds. So those who were refused together return in
 * a bunch, however evenly their slots lie. For them the second is divided, each part has a row of its own, and a wait is whole seconds.
 */
final class BookingTimes {
    static final long SOONEST_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long SECOND = Duration.ofSeconds(1).toNanos();
    private static final int MOST_ROWS = 50;

    /** A row gives at least so many slots a second in the whole fleet. A smaller bunch fits into the overdraft. */
    private static final double LEAST_BUNCH = 8;

    /** The time of each row's next free slot. */
    private final long[] freeAt;

    private final Fleet fleet;
    private int rows = 1;
    private long lastAt;
    private double perSecond;

    BookingTimes(boolean wholeSeconds, Fleet fleet, long now) {
        this.freeAt = new long[wholeSeconds ? MOST_ROWS : 1];
        this.fleet = fleet;
        skipTo(now);
    }

    /** Takes all slots until then for given. */
    void skipTo(long time) {
        Arrays.fill(freeAt, time);
        lastAt = time;
    }

    /** The wait for the next free slot, unless that is longer than {@code latestNanos}. */
    OptionalLong take(double slotsPerSecond, long latestNanos, long now) {
        if (aheadNanos(now) == 0) {
            double fitting = slotsPerSecond * Math.min(1, fleet.servers() / LEAST_BUNCH);
            rows = (int) Math.max(1, Math.min(freeAt.length, fitting));
        }
        int row = (int) (Math.floorMod(now, SECOND) * rows / SECOND);
        double step = rows * 1e9 / slotsPerSecond;
        // Servers begin at different points of the first step, so that their slots interleave.
        double slot = freeAt[row] - now > SOONEST_NANOS
                ? (double) (freeAt[row] - now)
                : SOONEST_NANOS + step * (fleet.phase() - 0.5 / fleet.servers());
        long wait = rows > 1 ? (long) slot / SECOND * SECOND : (long) slot;
        if (slotsPerSecond == 0 || wait > latestNanos) {
            return OptionalLong.empty();
        }
        freeAt[row] = now + (long) (slot + step);
        lastAt = freeAt[row] - lastAt > 0 ? freeAt[row] : lastAt;
        perSecond = slotsPerSecond;
        return OptionalLong.of(wait);
    }

    /** Until the last that was given. */
    long aheadNanos(long now) {
        return Math.max(0, lastAt - now);
    }

    /** How many are still to come. */
    double toCome(long now) {
        double nanos = Arrays.stream(freeAt, 0, rows)
                .map(at -> Math.max(0, at - now))
                .average()
                .orElseThrow();
        return perSecond * nanos / 1e9;
    }
}
