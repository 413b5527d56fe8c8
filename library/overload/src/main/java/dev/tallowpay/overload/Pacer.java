package dev.tallowpay.overload;

import java.time.Duration;
import java.util.Arrays;

/**
 * Keeps what a server passes on under 1.2 times its first attempts. A first attempt always earns its own send. Retries
 * and waiting requests share the spare fifth, less the calls that are overdue: those may all land in one second, on
 * top of that second's own. So the tiers below are sent nothing that was not released here or already in flight.
 * Not thread-safe.
 */
public final class Pacer {
    /** The span over which amplification is judged, unless it holds fewer than {@link #LEAST_WINDOW} requests. */
    static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    static final double LEAST_WINDOW = 1000;

    /** Overdue calls up to this part of a window are everyday jitter, for which the budget leaves room. */
    private static final double JITTER = 0.01;

    private static final int STEPS_IN_WINDOW = 10;

    /** Longer than the longest fault that is promised, so that a slow link is not taken for the usual. */
    private static final int WINDOWS_REMEMBERED = 15;

    private final Clock clock;
    private final RetryBudget budget;
    private final double leastWindow;

    /** The most calls that were overdue in this step, and in each step of the window before it. */
    private final double[] overdue = new double[STEPS_IN_WINDOW + 1];

    /** The mean latency in each of the last windows that had an answer. The least is the usual one. */
    private final double[] latencies = new double[WINDOWS_REMEMBERED];

    private long step;
    private double mostOverdue;
    private double perNano;
    private double usualLatencyNanos = Double.POSITIVE_INFINITY;
    private int windows;
    private double latencySum;
    private int answers;

    /** For one of so many servers that divide the traffic. */
    public Pacer(Clock clock, int servers) {
        this.clock = clock;
        this.budget = new RetryBudget(clock, servers);
        this.leastWindow = LEAST_WINDOW / servers;
        this.step = stepAt(clock.nanos());
        Arrays.fill(latencies, Double.POSITIVE_INFINITY);
    }

    /**
     * Counts a first attempt, whether or not it is sent.
     *
     * @param share the spare that it earns while no call is overdue
     * @param waitedNanos how long it waited to be read; as many requests again are late with it
     * @param inFlight the calls that have been sent and have not ended
     */
    public void earn(double share, long waitedNanos, int inFlight) {
        turnTo(stepAt(clock.nanos()));
        double late = Double.isFinite(usualLatencyNanos) ? inFlight + perNano * (waitedNanos - usualLatencyNanos) : 0;
        int slot = Math.floorMod(step, overdue.length);
        overdue[slot] = Math.max(overdue[slot], late);
        mostOverdue = Math.max(mostOverdue, late);
        double taken = mostOverdue / Math.max(leastWindow, perNano * WINDOW_NANOS) - JITTER;
        budget.fund(Math.max(0, share - Math.max(0, taken)));
    }

    /** Teaches the pacer how long an answer takes, from when its request could first have been sent. */
    public void answered(long latencyNanos) {
        latencySum += latencyNanos;
        answers++;
    }

    /** For a retry that comes when it was told. It may overdraw the spare a little. */
    public boolean releasesBooked() {
        return budget.admitBooked();
    }

    /** For any other retry, or a waiting request. They get what booked retries leave. */
    public boolean releasesSpare() {
        return budget.admitWalkIn();
    }

    private static long stepAt(long now) {
        return Math.floorDiv(now, WINDOW_NANOS / STEPS_IN_WINDOW);
    }

    private void turnTo(long next) {
        if (next == step) {
            return;
        }
        for (long passed = Math.max(step, next - overdue.length) + 1; passed <= next; passed++) {
            overdue[Math.floorMod(passed, overdue.length)] = 0;
        }
        if (answers > 0 && Math.floorDiv(next, STEPS_IN_WINDOW) != Math.floorDiv(step, STEPS_IN_WINDOW)) {
            latencies[windows++ % latencies.length] = latencySum / answers;
            usualLatencyNanos = Arrays.stream(latencies).min().orElseThrow();
            latencySum = 0;
            answers = 0;
        }
        step = next;
        mostOverdue = Arrays.stream(overdue).max().orElseThrow();
        perNano = budget.firstAttemptsPerSecond() / 1e9;
    }
}
