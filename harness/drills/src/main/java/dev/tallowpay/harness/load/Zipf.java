package dev.tallowpay.harness.load;

import java.util.random.RandomGenerator;

/** Draws ranks from 0, each with a weight of {@code (rank + 1) ^ -exponent}. */
final class Zipf {
    private final double[] cumulative;

    /** For equal steps of weight, the rank from which to look. A binary search of a long list misses the cache at each turn. */
    private final int[] guide;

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
        guide = new int[ranks];
        for (int step = 0, rank = 0; step < ranks; step++) {
            while (cumulative[rank] < sum * step / ranks) {
                rank++;
            }
            guide[step] = rank;
        }
    }

    int draw(RandomGenerator random) {
        if (random.nextDouble() < hotShare) {
            return 0;
        }
        double fraction = random.nextDouble();
        double weight = fraction * cumulative[cumulative.length - 1];
        int rank = guide[(int) (fraction * guide.length)];
        while (cumulative[rank] < weight) {
            rank++;
        }
        return rank;
    }
}
