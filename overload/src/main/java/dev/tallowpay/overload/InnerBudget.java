package dev.tallowpay.overload;

/** The retry budget of a service behind the edge, where retries come marked. Thread-safe. */
public final class InnerBudget {
    /**
     * The edge has already held retries to the share. What reaches one node of many is a random
     * part of that, so it enforces the share with room for chance.
     */
    private static final double CHANCE_MARGIN = 1.1;

    private final RetryBudget budget;
    private final BurstGuard bursts;

    public InnerBudget(Clock clock) {
        this.budget = new RetryBudget(clock);
        this.bursts = new BurstGuard(clock);
    }

    /** Notes how long a call waited to be read, in a service that calls others. See {@link BurstGuard}. */
    public void observeWait(long nanos) {
        bursts.observe(nanos);
    }

    /** Counts a call, and says whether it may go on. Only a retry is ever turned away. */
    public boolean admits(boolean retry, boolean probe, double share) {
        if (!retry) {
            budget.fund(share * CHANCE_MARGIN);
            return true;
        }
        return probe || (budget.admitBooked() && !bursts.displacesRetry());
    }
}
