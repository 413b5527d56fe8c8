package dev.tallowpay.harness.report;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * One series of a chart.
 *
 * @param style its CSS classes: a colour, and {@code area} or {@code dashed}
 * @param keepPeaks whether steps that share a point show their highest value, and not their mean
 */
record Line(String label, String style, double[] values, boolean keepPeaks) {
    static Line rate(String label, String style, double[] values) {
        return new Line(label, style, values, false);
    }

    static Line peaks(String label, String style, double[] values) {
        return new Line(label, style, values, true);
    }

    /** The series as at most {@code count} points, evenly spread over its span. */
    double[] points(int count) {
        int points = Math.min(count, values.length);
        return IntStream.range(0, points)
                .mapToDouble(i -> {
                    DoubleStream steps = Arrays.stream(
                                    values, (int) ((long) i * values.length / points), (int)
                                            ((i + 1L) * values.length / points))
                            .filter(Double::isFinite);
                    return (keepPeaks ? steps.max() : steps.average()).orElse(0);
                })
                .toArray();
    }
}
