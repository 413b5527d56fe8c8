package dev.tallowpay.overload;

/** The retry budget of a service behind the edge, where retries come marked. Thread-safe. */
public final class InnerBudget {
    /**
     * The edge has already held retries to the share. What reaches one node of many is a random
     * part of that, so it enforces the share with room for chance.
     */
    private static final double CHANCE_MARGIN = 1.1;

    /** So few retries add nothing to a burst. Turning them away is no help, and from a node that is in trouble it may be slow. */
    private static final double SPARED_PART = 0.06;

    private static final double MOST_SPARED_AT_ONCE = 4;

    private final RetryBudget budget;
    private double spared;

    public InnerBudget(Clock clock) {
        this.budget = new RetryBudget(clock);
    }

    /** Counts a call, and says whether it may go on. Only a retry is ever turned away. */
    public boolean admits(boolean retry, boolean probe, double share) {
        return admits(retry, probe, share, false);
    }

    /** The same, where other calls that wait may have taken the room for retries. */
    public synchronized boolean admits(boolean retry, boolean probe, double share, boolean roomTaken) {
        if (!retry) {
            spared = Math.min(MOST_SPARED_AT_ONCE, spared + share * SPARED_PART);
            budget.fund(share * CHANCE_MARGIN);
            return true;
        }
        if (probe) {
            return true;
        }
        if (spared >= 1) {
            spared--;
            return budget.admitBooked();
        }
        return !roomTaken && budget.admitBooked();
    }
}
