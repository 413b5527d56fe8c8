package dev.tallowpay.harness.check;

import org.HdrHistogram.Histogram;

/** A histogram that is small enough to keep for every half second of a run: 1% or 10 microseconds wide. */
final class Latencies {
    private static final long UNIT_US = 10;

    private final Histogram units = new Histogram(2);
    private long most;

    void add(long micros) {
        long value = Math.ceilDiv(Math.max(0, micros), UNIT_US);
        units.recordValue(value);
        most = Math.max(most, value);
    }

    void add(Latencies more) {
        units.add(more.units);
        most = Math.max(most, more.most);
    }

    long count() {
        return units.getTotalCount();
    }

    /** 0 if there are none. */
    double percentileMs(double percent) {
        return Math.min(most, units.getValueAtPercentile(percent)) * UNIT_US / 1e3;
    }
}
