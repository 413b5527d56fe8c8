package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;

import java.util.Arrays;

/** Events in each tenth of a second, for the windows of the amplification promise. */
final class Windows {
    private static final int STEPS_PER_S = 10;

    private final int[] steps = new int[300 * STEPS_PER_S];

    void count(long nanos) {
        steps[(int) (nanos * STEPS_PER_S / SECOND)]++;
    }

    double perSecond(int fromS, int toS) {
        return (double) Arrays.stream(steps, fromS * STEPS_PER_S, toS * STEPS_PER_S)
                        .sum()
                / (toS - fromS);
    }

    /**
     * The highest ratio to the organic events, over windows of a second that are widened to hold 1,000 of those.
     *
     * @param leastPerSecond the base is never taken for less
     */
    double worstOver(Windows organic, double leastPerSecond) {
        return worstOver(organic, leastPerSecond, steps.length * SECOND / STEPS_PER_S);
    }

    /** The same, of the windows that end by then. One that reaches past the end of a run would be too short. */
    double worstOver(Windows organic, double leastPerSecond, long untilNanos) {
        long end = untilNanos * STEPS_PER_S / SECOND;
        double worst = 0;
        for (int from = 0; from < steps.length; from++) {
            int events = 0;
            int base = 0;
            for (int to = from; to < end; to++) {
                events += steps[to];
                base += organic.steps[to];
                if (to + 1 - from >= STEPS_PER_S && base >= 1000) {
                    worst = Math.max(worst, events / Math.max(base, leastPerSecond * (to + 1 - from) / STEPS_PER_S));
                    break;
                }
            }
        }
        return worst;
    }
}
