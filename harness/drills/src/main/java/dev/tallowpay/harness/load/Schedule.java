package dev.tallowpay.harness.load;

import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * The moments of a Poisson process whose rate changes over time. They depend on the seed alone, not on
 * when they are asked for.
 */
final class Schedule {
    static final long NOT_YET = Long.MIN_VALUE;

    /** The rate is taken as level within a step. */
    private static final long STEP_NANOS = 1_000_000;

    private final LongToDoubleFunction perSecondAt;
    private final RandomGenerator random;
    private long stepStart;
    private double intoStepNanos;

    /** How many expected arrivals must still pass before the next real one. */
    private double owed;

    Schedule(long from, LongToDoubleFunction perSecondAt, RandomGenerator random) {
        this.perSecondAt = perSecondAt;
        this.random = random;
        stepStart = from;
        owed = random.nextExponential();
    }

    /** Returns the next moment if it is no later than {@code until}, and {@link #NOT_YET} otherwise. */
    long next(long until) {
        while (stepStart <= until) {
            double perNano = perSecondAt.applyAsDouble(stepStart) / 1e9;
            double inRestOfStep = perNano * (STEP_NANOS - intoStepNanos);
            if (owed < inRestOfStep) {
                double into = intoStepNanos + owed / perNano;
                if (stepStart + (long) into > until) {
                    break;
                }
                intoStepNanos = into;
                owed = random.nextExponential();
                return stepStart + (long) into;
            }
            owed -= inRestOfStep;
            stepStart += STEP_NANOS;
            intoStepNanos = 0;
        }
        return NOT_YET;
    }
}
