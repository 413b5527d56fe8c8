package dev.tallowpay.harness.report;

import java.util.stream.DoubleStream;

/** A scale with round ticks: linear from 0, or in powers of ten from 1. */
record Axis(double top, double step, boolean logarithmic) {
    /** The lowest round scale that holds {@code highest} in at most {@code intervals} steps. */
    static Axis linear(double highest, int intervals) {
        double needed = highest > 0 ? highest : 1;
        double rough = needed / intervals;
        double power = Math.pow(10, Math.floor(Math.log10(rough)));
        double step = DoubleStream.of(1, 2, 2.5, 5)
                .map(factor -> factor * power)
                .filter(candidate -> candidate >= rough)
                .findFirst()
                .orElse(10 * power);
        return new Axis(Math.ceil(needed / step) * step, step, false);
    }

    static Axis powersOfTen(double highest) {
        return new Axis(Math.pow(10, Math.ceil(Math.log10(Math.max(100, highest)))), 10, true);
    }

    DoubleStream ticks() {
        return DoubleStream.iterate(
                logarithmic ? 1 : 0, tick -> tick <= top * 1.0001, tick -> logarithmic ? tick * step : tick + step);
    }

    /** How far up the axis a value lies, from 0 to 1. */
    double share(double value) {
        return Math.clamp(logarithmic ? Math.log10(Math.max(1, value)) / Math.log10(top) : value / top, 0, 1);
    }
}
