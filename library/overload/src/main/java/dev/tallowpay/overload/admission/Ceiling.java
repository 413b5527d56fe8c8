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
    static final double CHANCE = 4;

    /** Tokens are kept this long, since a loop does not turn evenly. */
    private static final long DEPTH_NANOS = Duration.ofMillis(5).toNanos();

    /** Where no server has any demand, each keeps its usual part. */
    private static final double USUAL_WEIGHT = 0.05;

    /** For each population, the proven first attempts that have come faster than their usual part of the tokens. */
    private final double[] bunch = new double[2];

    private final long[] provenAt;
    private final Population marked;
    private final Population unmarked;
    private final RefusedReads reads;
    private double part;
    private double reportedDemand;
    private double tokens;

    /** Tokens that proven first attempts have taken before they were there. If negative, those that they have brought. */
    private double advanced;

    private long filledAt;

    Ceiling(Population marked, Population unmarked, RefusedReads reads, long now) {
        this.reads = reads;
        this.marked = marked;
        this.unmarked = unmarked;
        this.filledAt = now;
        this.provenAt = new long[] {now, now};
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
        double window = Math.max(SlidingWindow.LEAST_CALLS, marked.organic() + unmarked.organic());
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
        advanced = on() ? advanced : 0;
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
        tokens += perNano * (now - filledAt);
        double repaid = Math.max(0, Math.min(tokens, advanced));
        advanced -= repaid;
        tokens = Math.min(1 + perNano * DEPTH_NANOS, tokens - repaid);
        filledAt = now;
        return tokens - Math.min(0, advanced) >= 1 - overdraft;
    }

    /**
     * Counts a first attempt that its date proves new. Those that come faster than usual bring their own tokens, and the spare
     * that they earn. So the ceiling rises with them, and leaves the other callers what it did.
     *
     * @param goesAtOnce whether it takes its token in advance
     */
    void prove(Population population, boolean goesAtOnce, long now, double earned, double taken) {
        hasToken(now, earned, taken, 0);
        int at = population.index % 2;
        // Whatever the ceiling has risen by may be owed to these same requests.
        double undated = (1 - population.dates.datedShare()) * population.baseline();
        double usual = partOf(population) * (population.organic() - undated) * (1 + spare(earned, taken));
        double ahead = 1 + Math.max(0, bunch[at] - usual * (now - provenAt[at]) / 1e9);
        bunch[at] = Math.min(ahead, slack(population));
        provenAt[at] = now;
        double brought = Math.min(1, ahead - bunch[at]) * (1 + Math.max(0, earned - taken));
        advanced += (goesAtOnce ? 1 : 0) - brought;
        advanced = Math.max(-Fleet.LEAST_MISSING, Math.min(slack(marked) + slack(unmarked), advanced));
    }

    /** What is left for retries, for each first attempt. Calls that are overdue can make it negative. */
    private double spare(double earned, double taken) {
        return Math.max(-1, Math.min(earned, share()) - taken);
    }

    private double partOf(Population population) {
        return Math.max(part, population.part());
    }

    /** How many proven ones may come at once and raise nothing. When a link heals, the last that it held still look fresh. */
    double slack(Population population) {
        return partOf(population)
                        * population.dates.datedShare()
                        * population.baseline()
                        * population.dates.blindSeconds()
                + Fleet.LEAST_MISSING * Math.sqrt(population.part());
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
        double own = Math.max(0, Math.min(-advanced, count));
        advanced += own;
        tokens -= counting() ? count - own : 0;
    }

    private double rateOf(Population population, double earned, double taken) {
        double fixed = (1 + spare(earned, taken)) * population.organic();
        if (population.capped()) {
            return fixed;
        }
        double spare = Math.max(0, earned - taken) * population.fleetDemand();
        return population.index == unmarked.index && reads.many()
                ? Math.max(spare, fixed - population.fleetDemand())
                : spare;
    }
}
