package dev.tallowpay.overload;

/** What the paths of one edge share that carry the same kind of request, one for each shard. Not thread-safe. */
public final class PathGroup {
    /** A path with fewer first attempts a second cannot measure its rate, and many such would book far too much. */
    private static final double LEAST_PATH_RATE = 5;

    final RateMeter firstAttempts;
    final Returns returns;
    private final int paths;

    public PathGroup(Clock clock, int paths) {
        this.firstAttempts = new RateMeter(clock.nanos());
        this.returns = new Returns(clock);
        this.paths = paths;
    }

    /** Whether this kind of caller is so rare that all the paths keep one book for it. */
    boolean sparse(Arrival attempt) {
        return returns.of(attempt).usualPerSecond() < LEAST_PATH_RATE * paths;
    }
}
