package dev.tallowpay.overload;

import java.time.Duration;

/** What the paths of one server share that carry the same kind of request, one for each shard. Not thread-safe. */
public final class PathGroup {
    /** A path with fewer first attempts a second cannot measure its rate, and many such would book far too much. */
    private static final double LEAST_PATH_RATE = 5;

    /** An edge with fewer first attempts a second than this, at all its servers together, is no danger to anybody. */
    private static final double QUIET_EDGE_RATE = 10;

    private static final long DESERTED_NANOS = Duration.ofMillis(500).toNanos();

    /** With fewer first attempts missing, a gap may be chance. */
    private static final double DESERTED_MISSING = 8;

    /** In answers, so that a stall does not make it forget. */
    private static final double COPY_MEMORY = 1024;

    final RateMeter firstAttempts;
    final Returns returns;
    final RetryBudget budget;
    private final int paths;
    private final int servers;
    private double copyShare;

    /** For an edge of one server. */
    public PathGroup(Clock clock, int paths) {
        this(clock, paths, 1);
    }

    public PathGroup(Clock clock, int paths, int servers) {
        this.firstAttempts = new RateMeter(clock.nanos());
        this.returns = new Returns(clock);
        this.budget = new RetryBudget(clock, servers);
        this.paths = paths;
        this.servers = servers;
    }

    void observeAnswer(boolean copy) {
        copyShare += ((copy ? 1 : 0) - copyShare) / COPY_MEMORY;
    }

    /**
     * A key that is sent twice passes for two first attempts, so the copy has taken a retry's place and earned none. A
     * caller who reconciles in bulk must not take all.
     */
    double leftByCopies(double share) {
        return Math.max(share / 2, share - copyShare * (1 + share));
    }

    int pathsInEdge() {
        return paths * servers;
    }

    /** One server of many sees too little in two seconds, so there the usual rate must be low as well. */
    boolean quiet(long now) {
        double usual = servers == 1 ? 0 : returns.usualPerSecond();
        return servers * Math.max(usual, firstAttempts.perSecond(now)) < QUIET_EDGE_RATE;
    }

    /** Whether first attempts have stopped, and with them the budget's income. */
    boolean deserted(long now) {
        long gap = firstAttempts.nanosSinceLast(now);
        return gap > DESERTED_NANOS && (quiet(now) || returns.usualPerSecond() * gap / 1e9 > DESERTED_MISSING);
    }

    /** Whether callers are so rare that all the paths keep one budget. */
    boolean sparse() {
        return returns.usualPerSecond() < LEAST_PATH_RATE * paths;
    }

    /** Whether this kind of caller is so rare that all the paths keep one book for it. */
    boolean sparse(Arrival attempt) {
        return returns.of(attempt).usualPerSecond() < LEAST_PATH_RATE * paths;
    }
}
