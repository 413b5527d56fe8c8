package dev.tallowpay.harness.check;

import org.HdrHistogram.Histogram;

/** A histogram that is small enough to keep for every half second of a run: 1% or 10 microseconds wide. */
final class Latencies {
    private static final long UNIT_US = 10;

    private final Histogram units = new Histogram(2);

    void add(long micros) {
        units.recordValue(Math.ceilDiv(Math.max(0, micros), UNIT_US));
    }

    void add(Latencies more) {
        units.add(more.units);
    }

    long count() {
        return units.getTotalCount();
    }

    /** 0 if there are none. */
    double percentileMs(double percent) {
        return units.getValueAtPercentile(percent) * UNIT_US / 1e3;
    }
}
