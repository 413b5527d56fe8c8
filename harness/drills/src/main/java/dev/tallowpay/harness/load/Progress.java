package dev.tallowpay.harness.load;

import org.HdrHistogram.Histogram;

/** Running totals of this machine's counted traffic, for display while a run goes on. */
public record Progress(long organic, long attempts, long good, Histogram goodLatencyMicros) {
    public static Progress none() {
        return new Progress(0, 0, 0, new Histogram(2));
    }

    /** The time within which this percentage of the good answers since {@code earlier} came. */
    public double latencyMsSince(Progress earlier, double percentile) {
        Histogram since = goodLatencyMicros.copy();
        since.subtract(earlier.goodLatencyMicros);
        return since.getValueAtPercentile(percentile) / 1e3;
    }
}
