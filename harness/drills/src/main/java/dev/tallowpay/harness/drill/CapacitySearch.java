package dev.tallowpay.harness.drill;

import dev.tallowpay.harness.load.Trial;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the highest rate that is held: climb, warm up, bracket it with short trials, and step down from there
 * with long ones. Near its limit a cluster misses now and then at any rate, so the steps down are small: one
 * unlucky trial must not cost much.
 */
final class CapacitySearch {
    private static final double FIRST_RATE = 2_000;
    private static final double LOWEST_RATE = 50;
    private static final double HIGHEST_RATE = 2_000_000;
    private static final double CLIMB = 2;
    private static final double BRACKET = 1.12;
    private static final double RETREAT = 0.96;
    private static final int RETREATS_OF_ONE_LENGTH = 8;
    private static final int TRIES = 2;
    private static final double KEEPING_UP_SHARE = 0.8;
    private static final double CARRIED_SHARE = 0.99;

    /** If not even this share of what is carried is held in four tries, latency is the limit, and is sought instead. */
    private static final double WITHIN_REACH = 0.6;

    private static final Duration WARM_UP = Duration.ofSeconds(12);
    private static final Duration STEP = Duration.ofSeconds(1);

    /** Offers a rate for a time, or if {@code untilLost} only for as long as it may yet be held. */
    interface Trials {
        Trial run(double perSecond, Duration length, boolean untilLost) throws IOException, InterruptedException;
    }

    private final Trials trials;

    CapacitySearch(Trials trials) {
        this.trials = trials;
    }

    /** Returns the confirming trial, which is the last one run; empty if not even a trickle is held. */
    Optional<Trial> find(Duration confirmation) throws IOException, InterruptedException {
        double carried = trials.run(climb(), WARM_UP, false).goodputPerS();
        // One hiccup spoils a short trial's p99, so the search starts from where requests begin to be refused.
        double rate = limit(Math.max(LOWEST_RATE, carried), trial -> trial.goodShare() >= CARRIED_SHARE);
        if (!passes(WITHIN_REACH * rate, 2 * TRIES, Trial::held)) {
            rate = limit(WITHIN_REACH * rate, Trial::held);
        }
        for (int misses = 0; rate >= LOWEST_RATE; misses++) {
            Trial trial = trials.run(rate, confirmation, true);
            if (trial.held()) {
                return Optional.of(trial);
            }
            // The steps grow at last, so that a hopeless search ends.
            rate *= Math.pow(RETREAT, 1 + Math.floorDiv(misses, RETREATS_OF_ONE_LENGTH));
        }
        return Optional.empty();
    }

    /** Cold nodes are slow at any rate, so the climb, which warms them, looks only at whether they keep up. */
    private double climb() throws IOException, InterruptedException {
        double rate = FIRST_RATE;
        while (rate < HIGHEST_RATE && passes(rate, TRIES, trial -> trial.goodShare() >= KEEPING_UP_SHARE)) {
            rate *= CLIMB;
        }
        return rate / Math.sqrt(CLIMB);
    }

    /**
     * Where short trials stop passing: the middle of a narrow bracket, sought from a guess outwards in strides that
     * grow.
     */
    private double limit(double guess, Predicate<Trial> test) throws IOException, InterruptedException {
        boolean upwards = passes(guess, TRIES, test);
        double near = guess;
        double far = upwards ? guess * BRACKET : guess / BRACKET;
        for (double stride = BRACKET;
                far >= LOWEST_RATE && far < HIGHEST_RATE && passes(far, TRIES, test) == upwards; ) {
            stride = Math.min(CLIMB, stride * stride);
            near = far;
            far = upwards ? far * stride : far / stride;
        }
        // The slack keeps rounding from splitting a bracket that is just narrow enough.
        while (Math.max(near / far, far / near) > BRACKET + 1e-9) {
            double middle = Math.sqrt(near * far);
            if (passes(middle, TRIES, test) == upwards) {
                near = middle;
            } else {
                far = middle;
            }
        }
        return Math.sqrt(near * far);
    }

    private boolean passes(double perSecond, int tries, Predicate<Trial> test)
            throws IOException, InterruptedException {
        for (int i = 0; i < tries; i++) {
            if (test.test(trials.run(perSecond, STEP, false))) {
                return true;
            }
        }
        return false;
    }
}
