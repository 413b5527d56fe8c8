package dev.tallowpay.harness.report;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * One series of a chart.
 *
 * @param style its CSS classes: a colour, and {@code area} or {@code dashed}
 * @param values NaN where there is nothing to show
 * @param keepPeaks whether steps that share a point show their highest value, and not their mean
 */
record Line(String label, String style, double[] values, boolean keepPeaks) {
    static Line rate(String label, String style, double[] values) {
        return new Line(label, style, values, false);
    }

    static Line peaks(String label, String style, double[] values) {
        return new Line(label, style, values, true);
    }

    Line withGapsAtZero() {
        return with(i -> values[i] == 0 ? Double.NaN : values[i]);
    }

    Line delayed(int steps) {
        return with(i -> i < steps ? Double.NaN : values[i - steps]);
    }

    private Line with(IntToDoubleFunction value) {
        return new Line(
                label,
                style,
                IntStream.range(0, values.length).mapToDouble(value).toArray(),
                keepPeaks);
    }

    /** The series as at most {@code count} points, evenly spread over its span. */
    double[] points(int count) {
        int points = Math.min(count, values.length);
        return IntStream.range(0, points)
                .mapToDouble(i -> {
                    DoubleStream steps = Arrays.stream(values, (int) ((long) i * values.length / points), (int)
                                    ((i + 1L) * values.length / points))
                            .filter(Double::isFinite);
                    return (keepPeaks ? steps.max() : steps.average()).orElse(Double.NaN);
                })
                .toArray();
    }
}
