package dev.tallowpay.overload;

import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The retry budget and the appointment books of one kind of request, at the share that every service on its path
 * allows. Not thread-safe.
 */
public final class RetryPath {
    private final Clock clock;
    private final PathGroup group;
    private final double ownShare;
    private final RetryBudget ownBudget;
    private final Returns returns;
    private final BurstGuard bursts;
    private volatile double share;

    public RetryPath(Clock clock, PathGroup group, double ownShare) {
        this.clock = clock;
        this.group = group;
        this.ownShare = ownShare;
        this.ownBudget = new RetryBudget(clock, group.pathsInEdge());
        this.returns = new Returns(clock);
        this.bursts = new BurstGuard(clock);
        this.share = ownShare;
    }

    /** Enters something in this path's account for such callers, and in its group's. */
    void note(Arrival attempt, Consumer<ReturnAccount> entry) {
        entry.accept(returns.of(attempt));
        entry.accept(group.returns.of(attempt));
    }

    void fund(double part) {
        group.firstAttempts.record(clock.nanos());
        budget().fund(part * group.leftByCopies(share));
    }

    /** Notes whether the answer to what passed as a first attempt showed its key to have been used before. */
    public void observeAnswer(boolean copy) {
        group.observeAnswer(copy);
    }

    boolean admits(Visit retry, long waitedNanos) {
        return (retry == Visit.BOOKED ? budget().admitBooked() : budget().admitWalkIn())
                && !bursts.displacesRetry(waitedNanos);
    }

    private RetryBudget budget() {
        return group.sparse() ? group.budget : ownBudget;
    }

    boolean deserted() {
        return group.deserted(clock.nanos());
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

    OptionalLong book(Arrival attempt, double part, long patienceNanos) {
        Returns booking = group.sparse(attempt) ? group.returns : returns;
        return booking.of(attempt)
                .book(attempt.intention(), part * group.leftByCopies(share), group.quiet(clock.nanos()), patienceNanos);
    }

    public long backlogNanos() {
        return Math.max(returns.backlogNanos(), group.returns.backlogNanos());
    }

    public double share() {
        return share;
    }
}
