package dev.tallowpay.harness.drill;

import dev.tallowpay.harness.load.Trial;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/** Finds the highest rate that is held: climb, warm up, bisect, then confirm with a longer trial. */
final class CapacitySearch {
    static final double LEAST_GOOD_SHARE = 0.999;
    static final double MOST_P99_MS = 50;

    private static final double FIRST_RATE = 2_000;
    private static final double LOWEST_RATE = 50;
    private static final double HIGHEST_RATE = 2_000_000;
    private static final double CLIMB = 2;
    private static final double PRECISION = 1.05;
    private static final double RETREAT = 0.93;
    private static final double KEEPING_UP_SHARE = 0.8;
    private static final Duration WARM_UP = Duration.ofSeconds(12);
    private static final Duration STEP = Duration.ofSeconds(1);

    /** Offers a rate for a time. */
    interface Trials {
        Trial run(double perSecond, Duration length) throws IOException, InterruptedException;
    }

    private final Trials trials;
    private final int tries;

    /** A rate is given up when it has failed {@code tries} times. */
    CapacitySearch(Trials trials, int tries) {
        this.tries = tries;
        this.trials = trials;
    }

    static boolean held(Trial trial) {
        return !trial.generatorLagged() && trial.goodShare() >= LEAST_GOOD_SHARE && trial.p99Ms() <= MOST_P99_MS;
    }

    /** Returns the confirming trial, which is the last one run; empty if not even a trickle is held. */
    Optional<Trial> find(Duration confirmation) throws IOException, InterruptedException {
        double high = climbFrom(FIRST_RATE);
        trials.run(high / CLIMB, WARM_UP);
        high = climbFrom(high);
        double low = high / CLIMB;
        while (low >= LOWEST_RATE && !passes(low, tries, CapacitySearch::held)) {
            high = low;
            low /= CLIMB;
        }
        while (high / low > PRECISION) {
            double middle = Math.sqrt(low * high);
            if (passes(middle, tries, CapacitySearch::held)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        // Each retreat is longer than the last, so that a hopeless search ends soon.
        for (double retreat = RETREAT; low >= LOWEST_RATE; retreat *= Math.sqrt(RETREAT)) {
            Trial trial = trials.run(low, confirmation);
            if (held(trial)) {
                return Optional.of(trial);
            }
            low *= retreat;
        }
        return Optional.empty();
    }

    /** Cold nodes are slow at any rate, so the climb, which warms them, looks only at whether they keep up. */
    private double climbFrom(double perSecond) throws IOException, InterruptedException {
        double rate = perSecond;
        while (rate < HIGHEST_RATE && passes(rate, 2, trial -> trial.goodShare() >= KEEPING_UP_SHARE)) {
            rate *= CLIMB;
        }
        return rate;
    }

    private boolean passes(double perSecond, int times, Predicate<Trial> test)
            throws IOException, InterruptedException {
        for (int i = 0; i < times; i++) {
            if (test.test(trials.run(perSecond, STEP))) {
                return true;
            }
        }
        return false;
    }
}
