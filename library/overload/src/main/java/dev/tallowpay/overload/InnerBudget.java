package dev.tallowpay.overload;

/** Holds the calls that come marked as retries to the share of a service behind the edge. Thread-safe. */
public final class InnerBudget {
    /**
     * The edge has already held retries to the share. What reaches one node of many is a random
     * part of that, so it enforces the share with room for chance.
     */
    private static final double CHANCE_MARGIN = 1.1;

    private final RetryBudget budget;

    public InnerBudget(Clock clock) {
        this.budget = new RetryBudget(clock);
    }

    /** Counts a call, and says whether it may go on. Only a retry is ever turned away. */
    public boolean admits(boolean retry, boolean probe, double share) {
        if (!retry) {
            budget.fund(share * CHANCE_MARGIN);
        }
        return !retry || probe || budget.admitBooked();
    }
}
