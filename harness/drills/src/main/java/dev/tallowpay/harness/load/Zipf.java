package dev.tallowpay.harness.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0, each with a weight of {@code (rank + 1) ^ -exponent}. */
final class Zipf {
    private final double[] cumulative;
    private final double hotShare;

    /** {@code hotShare} of the draws go to rank 0 outright. */
    Zipf(int ranks, double exponent, double hotShare) {
        this.hotShare = hotShare;
        cumulative = new double[ranks];
        double sum = 0;
        for (int rank = 0; rank < ranks; rank++) {
            sum += Math.pow(rank + 1, -exponent);
            cumulative[rank] = sum;
        }
    }

    int draw(RandomGenerator random) {
        if (random.nextDouble() < hotShare) {
            return 0;
        }
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found < 0 ? -found - 1 : found;
    }
}
