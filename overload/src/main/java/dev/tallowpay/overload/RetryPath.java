package dev.tallowpay.overload;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The retry budget and the appointment books of one kind of request, at the share that every service on its path
 * allows. Not thread-safe.
 */
public final class RetryPath {
    /** An edge with fewer first attempts a second than this is no danger to anybody. */
    private static final double QUIET_EDGE_RATE = 10;

    private static final long DESERTED_NANOS = Duration.ofMillis(500).toNanos();

    private final Clock clock;
    private final PathGroup group;
    private final double ownShare;
    private final RetryBudget budget;
    private final Returns returns;
    private final BurstGuard bursts;
    private volatile double share;

    public RetryPath(Clock clock, PathGroup group, double ownShare) {
        this.clock = clock;
        this.group = group;
        this.ownShare = ownShare;
        this.budget = new RetryBudget(clock);
        this.returns = new Returns(clock);
        this.bursts = new BurstGuard(clock);
        this.share = ownShare;
    }

    /** Enters something in this path's account for such callers, and in its group's. */
    void note(Arrival attempt, Consumer<ReturnAccount> entry) {
        entry.accept(returns.of(attempt));
        entry.accept(group.returns.of(attempt));
    }

    void fund() {
        group.firstAttempts.record(clock.nanos());
        budget.fund(share);
    }

    boolean admits(Visit retry) {
        return (retry == Visit.BOOKED ? budget.admitBooked() : budget.admitWalkIn()) && !bursts.displacesRetry();
    }

    /** Whether first attempts have stopped, and with them the budget's income. */
    boolean deserted() {
        return group.firstAttempts.nanosSinceLast(clock.nanos()) > DESERTED_NANOS;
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
        boolean quietEdge = group.firstAttempts.perSecond(clock.nanos()) < QUIET_EDGE_RATE;
        Returns booking = group.sparse(attempt) ? group.returns : returns;
        return booking.of(attempt).book(attempt.intention(), share, quietEdge, patienceNanos);
    }

    public long backlogNanos() {
        return Math.max(returns.backlogNanos(), group.returns.backlogNanos());
    }

    public double share() {
        return share;
    }
}
