package dev.tallowpay.overload.admission;

import java.time.Duration;
import java.util.Arrays;

/**
 * The most calls that were held up on their way at any moment of the last window. They may all land at once, on top of a
 * window's own. It counts those in flight every few milliseconds, and takes off the usual number, or else those whose
 * answers later show that they were not held up. Not thread-safe.
 */
final class OverdueCalls {
    /** A call that is held up for less is everyday jitter, for which the budget leaves room. */
    private static final long JITTER_NANOS = Duration.ofMillis(5).toNanos();

    private static final long STEP_NANOS = Duration.ofMillis(5).toNanos();
    private static final int STEPS_IN_WINDOW = (int) (SlidingWindow.NANOS / STEP_NANOS);

    /** The latest counts are left out, since their calls have had no time to answer. That is so many usual latencies. */
    private static final double UNANSWERED_LATENCIES = 3;

    private static final int FEWEST_UNANSWERED_STEPS = 5;

    /** {@link RetryBudgetAccount#OVERDUE_COST} makes up for a charge that begins a sixth of a window late. */
    private static final int MOST_UNANSWERED_STEPS = 30;

    /** Longer than the longest fault that is promised, so that a slow link is not taken for the usual. */
    private static final int WINDOWS_REMEMBERED = 15;

    /** Where a window lasts longer still, a stall catches too few calls to matter. */
    private static final int LONGER_TICKS = 30;

    /** One moment. */
    private static final class Count {
        long step = Long.MIN_VALUE;
        long at;
        double beyondUsual;
        double unexplained;
    }

    private final Count[] counts = new Count[STEPS_IN_WINDOW + STEPS_IN_WINDOW / 10];

    /** The mean latency in each of the last windows that had an answer. The least is the usual one. */
    private final double[] latencies = new double[WINDOWS_REMEMBERED];

    private final double[] mostByTick = new double[LONGER_TICKS];

    private long step;
    private double most;
    private double mostEarlier;
    private double usualLatencyNanos = Double.POSITIVE_INFINITY;
    private int unansweredSteps = FEWEST_UNANSWERED_STEPS;
    private int windows;
    private double latencySum;
    private int answers;

    OverdueCalls(long now) {
        step = stepAt(now) - 1;
        Arrays.setAll(counts, index -> new Count());
        Arrays.fill(latencies, Double.POSITIVE_INFINITY);
    }

    boolean countDue(long now) {
        return stepAt(now) != step;
    }

    /**
     * Counts the calls in flight.
     *
     * @param waitedNanos how long the latest request waited to be read; as many requests again are late with it
     * @param perNano the rate of first attempts
     */
    void count(long now, int inFlight, long waitedNanos, double perNano) {
        long next = stepAt(now);
        if (answers > 0 && Math.floorDiv(next, STEPS_IN_WINDOW) != Math.floorDiv(step, STEPS_IN_WINDOW)) {
            latencies[windows++ % latencies.length] = latencySum / answers;
            usualLatencyNanos = Arrays.stream(latencies).min().orElseThrow();
            int steps = (int) (UNANSWERED_LATENCIES * usualLatencyNanos / STEP_NANOS);
            unansweredSteps = Math.max(FEWEST_UNANSWERED_STEPS, Math.min(MOST_UNANSWERED_STEPS, steps));
            latencySum = 0;
            answers = 0;
        }
        step = next;
        Count count = countOf(step);
        count.step = step;
        count.at = now;
        count.beyondUsual = Double.isFinite(usualLatencyNanos)
                ? inFlight + perNano * (waitedNanos - usualLatencyNanos - JITTER_NANOS)
                : 0;
        count.unexplained = inFlight + unread(waitedNanos, perNano);
        double beyondUsual = 0;
        double unexplained = 0;
        for (Count each : counts) {
            if (each.step > step - counts.length) {
                beyondUsual = Math.max(beyondUsual, each.beyondUsual);
                unexplained = Math.max(unexplained, each.step <= step - unansweredSteps ? each.unexplained : 0);
            }
        }
        // They peak at different moments: while calls are held up, the usual ones in flight are answered and not
        // replaced.
        most = Math.min(beyondUsual, unexplained);
    }

    /** @param windowSeconds how long a window lasts; over a second in light traffic */
    void tick(double windowSeconds) {
        System.arraycopy(mostByTick, 0, mostByTick, 1, mostByTick.length - 1);
        mostByTick[0] = most;
        int ticks = (int) Math.min(mostByTick.length, (windowSeconds - 1) * 1e9 / Fleet.TICK_NANOS);
        mostEarlier = Arrays.stream(mostByTick, 0, ticks).max().orElse(0);
    }

    double most(long waitedNanos, double perNano) {
        return Math.max(Math.max(most, mostEarlier), unread(waitedNanos, perNano));
    }

    private static double unread(long waitedNanos, double perNano) {
        return perNano * Math.max(0, waitedNanos - JITTER_NANOS);
    }

    void answered(long latencyNanos) {
        latencySum += latencyNanos;
        answers++;
    }

    /**
     * An answer has shown when its call was sent to the last service on its way. It was overdue only until then.
     *
     * @param readyAt when it arrived, or left a queue
     */
    void landed(long readyAt, long sentAt, long landedAt) {
        for (long past = Math.max(stepAt(sentAt), step - counts.length + 1); past <= step; past++) {
            Count count = countOf(past);
            boolean counted = count.step == past && count.at - sentAt > 0;
            if (counted && (count.at - readyAt < JITTER_NANOS || count.at - landedAt > 0)) {
                count.unexplained--;
            }
        }
    }

    private Count countOf(long step) {
        return counts[Math.floorMod(step, counts.length)];
    }

    private static long stepAt(long now) {
        return Math.floorDiv(now, STEP_NANOS);
    }
}
