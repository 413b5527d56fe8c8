package dev.tallowpay.overload.admission;

import java.time.Duration;

/**
 * While some arrivals may be retries in disguise, the fleet's sends stay under a fixed rate. This is one server's token bucket
 * for its part of that rate.
 */
final class Ceiling {
    /** Just under the bound. */
    private static final double LIMIT = 1.19;

    /** The true first attempts of a window may be so many standard deviations fewer than usual. */
    private static final double CHANCE = 4;

    /** Tokens are kept this long, since a loop does not turn evenly. */
    private static final long DEPTH_NANOS = Duration.ofMillis(5).toNanos();

    /** Where no server has any demand, each keeps its usual part. */
    private static final double USUAL_WEIGHT = 0.05;

    private final Population marked;
    private final Population unmarked;
    private final RefusedReads reads;
    private double part;
    private double reportedDemand;
    private double tokens;
    private long filledAt;

    Ceiling(Population marked, Population unmarked, RefusedReads reads, long now) {
        this.reads = reads;
        this.marked = marked;
        this.unmarked = unmarked;
        this.filledAt = now;
    }

    boolean on() {
        return marked.capped() || unmarked.capped();
    }

    /** Whether sends are counted: it is on, or it binds only the repeats of refused reads. */
    private boolean counting() {
        return on() || reads.many();
    }

    /** What it leaves for retries, for each usual first attempt. */
    double share() {
        double window = Math.max(SlidingWindow.LEAST_CALLS, marked.baseline() + unmarked.baseline());
        return LIMIT * (1 - CHANCE / Math.sqrt(window)) - 1;
    }

    /** The rate is divided by demand. This server's own counts as the others have heard it, so that the parts add up. */
    void tick(boolean informed) {
        double demand = marked.demand() + unmarked.demand();
        double others = marked.fleetDemand() + unmarked.fleetDemand() - demand;
        double usual = USUAL_WEIGHT * (marked.baseline() + unmarked.baseline());
        double ownUsual = USUAL_WEIGHT * (marked.baseline() * marked.part() + unmarked.baseline() * unmarked.part());
        reportedDemand = Math.min(reportedDemand, demand);
        double weight = informed ? 1 : 0;
        part = usual == 0 ? 0 : (weight * reportedDemand + ownUsual) / (weight * (reportedDemand + others) + usual);
        reportedDemand = demand;
        tokens = counting() ? tokens : 0;
    }

    /**
     * Whether one more may be sent, other than a first attempt of a population that is not under the ceiling.
     *
     * @param earned what such a first attempt earns of the spare
     * @param taken what is already taken of it
     */
    boolean hasToken(long now, double earned, double taken, double overdraft) {
        if (!counting()) {
            return true;
        }
        double perNano = rate(earned, taken) / 1e9;
        tokens = Math.min(1 + perNano * DEPTH_NANOS, tokens + perNano * (now - filledAt));
        filledAt = now;
        return tokens >= 1 - overdraft;
    }

    /** This server's tokens a second. */
    double rate(double earned, double taken) {
        return part * (rateOf(marked, earned, taken) + rateOf(unmarked, earned, taken));
    }

    /** Those that unmarked callers can count on. */
    double unmarkedRate(double earned, double taken) {
        return part * rateOf(unmarked, earned, taken);
    }

    /** A negative number gives back. */
    void take(int count) {
        tokens -= counting() ? count : 0;
    }

    private double rateOf(Population population, double earned, double taken) {
        double fixed = Math.max(0, 1 + Math.min(earned, share()) - taken) * population.baseline();
        if (population.capped()) {
            return fixed;
        }
        double spare = Math.max(0, earned - taken) * population.fleetDemand();
        return population.index == unmarked.index && reads.many()
                ? Math.max(spare, fixed - population.fleetDemand())
                : spare;
    }
}
