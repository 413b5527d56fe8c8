package dev.tallowpay.overload;

import java.time.Duration;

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

    private final Clock clock;
    private final RetryBudget budget;
    private final OverdueCalls overdue;
    private final double leastWindow;
    private double perNano;

    /** For one of so many servers that divide the traffic. */
    public Pacer(Clock clock, int servers) {
        this.clock = clock;
        this.budget = new RetryBudget(clock, servers);
        this.overdue = new OverdueCalls(clock.nanos());
        this.leastWindow = LEAST_WINDOW / servers;
    }

    /**
     * Counts a first attempt, whether or not it is sent.
     *
     * @param share the spare that it earns while no call is overdue
     * @param waitedNanos how long it waited to be read; as many requests again are late with it
     * @param inFlight the calls that have been sent and have not ended
     */
    public void earn(double share, long waitedNanos, int inFlight) {
        long now = clock.nanos();
        if (overdue.countDue(now)) {
            perNano = budget.firstAttemptsPerSecond() / 1e9;
            overdue.count(now, inFlight, waitedNanos, perNano);
        }
        double taken = overdue.most(waitedNanos, perNano) / Math.max(leastWindow, perNano * WINDOW_NANOS);
        budget.fund(Math.max(0, share - taken));
    }

    /** Teaches the pacer how long an answer takes, from when its request could first have been sent. */
    public void answered(long latencyNanos) {
        overdue.answered(latencyNanos);
    }

    /**
     * For a call that has just ended, and is known to have been sent to its last tier by {@code landedAt}. Whatever kept it
     * after that, it could make no bunch, and so takes nothing from the spare.
     *
     * @param readyAt when it could first have been sent
     */
    public void landed(long readyAt, long sentAt, long landedAt) {
        overdue.landed(readyAt, sentAt, landedAt);
    }

    /** For a retry that comes when it was told. It may overdraw the spare a little. */
    public boolean releasesBooked() {
        return budget.admitBooked();
    }

    /** For any other retry, or a waiting request. They get what booked retries leave. */
    public boolean releasesSpare() {
        return budget.admitWalkIn();
    }
}
