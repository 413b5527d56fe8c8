package dev.tallowpay.harness.drill;

import dev.tallowpay.harness.load.Trial;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Finds the highest rate that is held: climb, bisect, then confirm with a longer trial. */
final class CapacitySearch {
    static final double LEAST_GOOD_SHARE = 0.999;
    static final double MOST_P99_MS = 50;

    private static final double FIRST_RATE = 4_000;
    private static final double LOWEST_RATE = 50;
    private static final double CLIMB = 2;
    private static final double PRECISION = 1.05;
    private static final double RETREAT = 0.93;
    private static final Duration STEP = Duration.ofSeconds(1);

    /** Offers a rate for a time. */
    interface Trials {
        Trial run(double perSecond, Duration length) throws IOException, InterruptedException;
    }

    private final Trials trials;
    private final int tries;

    /** A rate is given up when it has failed {@code tries} times; once more in the climb, as the nodes still compile. */
    CapacitySearch(Trials trials, int tries) {
        this.tries = tries;
        this.trials = trials;
    }

    static boolean held(Trial trial) {
        return !trial.generatorLagged() && trial.goodShare() >= LEAST_GOOD_SHARE && trial.p99Ms() <= MOST_P99_MS;
    }

    /** Returns the confirming trial, which is the last one run; empty if not even a trickle is held. */
    Optional<Trial> find(Duration confirmation) throws IOException, InterruptedException {
        double low = highestHeld(FIRST_RATE);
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

    private double highestHeld(double from) throws IOException, InterruptedException {
        double ceiling = from;
        while (holds(ceiling, tries + 1)) {
            ceiling *= CLIMB;
        }
        double high = ceiling;
        double low = high / CLIMB;
        while (high / low > PRECISION) {
            double middle = Math.sqrt(low * high);
            if (holds(middle, tries)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        // A ceiling that was tried first, or is the only rate that failed, may have met nodes that were still cold.
        boolean doubtful = ceiling == FIRST_RATE || high == ceiling;
        return doubtful && holds(ceiling, tries) ? highestHeld(ceiling * CLIMB) : low;
    }

    private boolean holds(double perSecond, int times) throws IOException, InterruptedException {
        for (int i = 0; i < times; i++) {
            if (held(trials.run(perSecond, STEP))) {
                return true;
            }
        }
        return false;
    }
}
