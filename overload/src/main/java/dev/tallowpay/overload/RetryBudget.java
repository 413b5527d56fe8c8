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

    private static final double MIN_SAVINGS = 3;
    private static final double SAVINGS_SECONDS = 0.003;
    private static final double MIN_OVERDRAFT = 32;
    private static final double OVERDRAFT_SECONDS = 0.02;

    /** Reading the rate takes two exponentials, too many for every call, and it hardly moves in this time. */
    private static final long MAX_SAVINGS_AGE_NANOS = 1_000_000;

    private final Clock clock;
    private final RateMeter firstAttempts;
    private final Trickle whenQuiet;
    private double balance = MIN_SAVINGS;
    private double maxSavings = MIN_SAVINGS;
    private long maxSavingsAt;

    public RetryBudget(Clock clock) {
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
            maxSavings = Math.max(MIN_SAVINGS, firstAttempts.perSecond(now) * SAVINGS_SECONDS);
            maxSavingsAt = now;
        }
        balance = Math.min(balance, maxSavings);
    }

    /** For a retry that comes at the time it was given, or that a tier above has already admitted. */
    public synchronized boolean admitBooked() {
        long now = clock.nanos();
        double overdraft = Math.max(MIN_OVERDRAFT, firstAttempts.perSecond(now) * OVERDRAFT_SECONDS);
        return spendDownTo(-overdraft) || whenQuiet.tryTake(now);
    }

    /** For any other retry. */
    public synchronized boolean admitWalkIn() {
        return spendDownTo(0);
    }

    public synchronized double firstAttemptsPerSecond() {
        return firstAttempts.perSecond(clock.nanos());
    }

    private boolean spendDownTo(double floor) {
        if (balance - 1 < floor) {
            return false;
        }
        balance--;
        return true;
    }
}
