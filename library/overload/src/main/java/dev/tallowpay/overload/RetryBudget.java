package dev.tallowpay.overload;

/**
 * Admits retries in proportion to first attempts. It saves up almost nothing, because credit saved
 * in calm times would all be spent in the first second of trouble.
 *
 * <p>A booked retry may overdraw the budget a little and a walk-in may not, so walk-ins get only what
 * the booked ones leave. Thread-safe.
 */
public final class RetryBudget {
    /** The most retries per first attempt that are booked. The rest of the 20% absorbs chance and jitter. */
    public static final double MAX_SHARE = 1.0 / 6;

    /** Funding runs a little ahead of booking, so that chance alone does not turn a booked caller away. */
    private static final double FUNDING_MARGIN = 1.05;

    /** Walk-ins can always fill the budget, so they must not have the margin. */
    private static final double WALK_IN_COST = 1.15;

    private static final double MIN_SAVINGS = 3;

    /** The most that all the budgets of an edge together may save beyond their traffic's worth. */
    private static final double EDGE_SAVINGS = 24;

    private static final double SAVINGS_SECONDS = 0.003;
    private static final double MIN_OVERDRAFT = 32;

    /** Budgets that divide some traffic divide the overdraft too, down to what chance needs. */
    private static final double MIN_DIVIDED_OVERDRAFT = 10;

    private static final double OVERDRAFT_SECONDS = 0.01;

    /** Reading the rate takes two exponentials, too many for every call, and it hardly moves in this time. */
    private static final long MAX_SAVINGS_AGE_NANOS = 1_000_000;

    private final Clock clock;
    private final RateMeter firstAttempts;
    private final Trickle whenQuiet;
    private final double minSavings;
    private final double minOverdraft;
    private double balance;
    private double maxSavings;

    /** What walk-ins have gathered towards the next one's cost, where the savings are too small to pay it at once. */
    private double gathered;

    private long maxSavingsAt;

    public RetryBudget(Clock clock) {
        this(clock, 1);
    }

    /** For one of so many budgets that divide some traffic between them. */
    RetryBudget(Clock clock, int budgets) {
        minSavings = Math.max(MAX_SHARE * FUNDING_MARGIN, Math.min(MIN_SAVINGS, EDGE_SAVINGS / budgets));
        minOverdraft = Math.max(MIN_DIVIDED_OVERDRAFT, MIN_OVERDRAFT / budgets);
        balance = minSavings;
        maxSavings = minSavings;
        this.clock = clock;
        this.firstAttempts = new RateMeter(clock.nanos());
        this.maxSavingsAt = clock.nanos();
        this.whenQuiet = new Trickle(1, 4, clock.nanos());
    }

    /** Counts a first attempt, admitted or not, which earns {@code share} of a retry. */
    public synchronized void fund(double share) {
        long now = clock.nanos();
        firstAttempts.record(now);
        balance += share * FUNDING_MARGIN;
        if (now - maxSavingsAt >= MAX_SAVINGS_AGE_NANOS) {
            maxSavings = Math.max(minSavings, firstAttempts.perSecond(now) * SAVINGS_SECONDS);
            maxSavingsAt = now;
        }
        balance = Math.min(balance, maxSavings);
    }

    /** For a retry that comes at the time it was given, or that a tier above has already admitted. */
    public synchronized boolean admitBooked() {
        return overdraw() || whenQuiet.tryTake(clock.nanos());
    }

    /** For any other retry. */
    public synchronized boolean admitWalkIn() {
        return gather(WALK_IN_COST);
    }

    /** Pays for a retry that is to come shortly, if there is credit in hand. */
    synchronized boolean reserve() {
        return gather(1);
    }

    synchronized double firstAttemptsPerSecond() {
        return firstAttempts.perSecond(clock.nanos());
    }

    private boolean gather(double cost) {
        double wanted = cost - gathered;
        double taken = Math.max(0, Math.min(wanted, balance));
        balance -= taken;
        gathered = taken < wanted ? gathered + taken : 0;
        return taken >= wanted;
    }

    private boolean overdraw() {
        double overdraft = Math.max(minOverdraft, firstAttempts.perSecond(clock.nanos()) * OVERDRAFT_SECONDS);
        if (balance - 1 < -overdraft) {
            return false;
        }
        balance--;
        return true;
    }
}
