package dev.tallowpay.overload;

import java.time.Duration;
import java.util.OptionalLong;

/** The retry budget and the appointment books of one kind of request, at the share that every service on its path allows. Not thread-safe. */
public final class RetryPath {
    /** An edge with fewer first attempts a second than this is no danger to anybody. */
    private static final double QUIET_EDGE_RATE = 10;

    private static final long DESERTED_NANOS = Duration.ofMillis(500).toNanos();

    private final Clock clock;
    private final RateMeter edgeRate;
    private final double ownShare;
    private final RetryBudget budget;

    /** Callers who state their patience, as ours do, and the others each get the slots that their own kind has earned. */
    private final ReturnAccount stating;

    private final ReturnAccount others;
    private final BurstGuard bursts;
    private volatile double share;

    /** The meter counts first attempts, and is shared by the paths of one edge that carry the same kind of request. */
    public RetryPath(Clock clock, RateMeter edgeRate, double ownShare) {
        this.clock = clock;
        this.edgeRate = edgeRate;
        this.ownShare = ownShare;
        this.budget = new RetryBudget(clock);
        this.stating = new ReturnAccount(clock);
        this.others = new ReturnAccount(clock);
        this.bursts = new BurstGuard(clock);
        this.share = ownShare;
    }

    ReturnAccount accountOf(Arrival attempt) {
        return attempt.patienceNanos() > 0 ? stating : others;
    }

    void fund() {
        edgeRate.record(clock.nanos());
        budget.fund(share);
    }

    boolean admits(Visit retry) {
        return (retry == Visit.BOOKED ? budget.admitBooked() : budget.admitWalkIn()) && !bursts.displacesRetry();
    }

    /** Whether first attempts have stopped, and with them the budget's income. */
    boolean deserted() {
        return edgeRate.nanosSinceLast(clock.nanos()) > DESERTED_NANOS;
    }

    /** Notes how long an attempt waited to be read. See {@link BurstGuard}. */
    public void observeWait(long nanos) {
        bursts.observe(nanos);
    }

    /** Only an answer has been down the whole path; a refusal can but lower what is known. */
    public void learn(boolean answered, double reportedShare) {
        double allowed = Math.min(answered ? ownShare : share, reportedShare);
        if (allowed != share) {
            share = allowed;
        }
    }

    OptionalLong book(Arrival attempt, long patienceNanos) {
        boolean quietEdge = edgeRate.perSecond(clock.nanos()) < QUIET_EDGE_RATE;
        return accountOf(attempt).book(attempt.intention(), share, quietEdge, patienceNanos);
    }

    public long backlogNanos() {
        return Math.max(stating.backlogNanos(), others.backlogNanos());
    }

    public double share() {
        return share;
    }
}
