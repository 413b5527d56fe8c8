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

    /** Each value at a later step, and held until the next. Of those that meet at one step, the highest is shown. */
    Line movedTo(int[] steps) {
        double[] moved = new double[values.length];
        Arrays.fill(moved, Double.NaN);
        for (int i = 0; i < values.length; i++) {
            int step = Math.min(steps[i], values.length - 1);
            moved[step] = moved[step] > values[i] ? moved[step] : values[i];
        }
        Arrays.setAll(moved, i -> i > 0 && Double.isNaN(moved[i]) ? moved[i - 1] : moved[i]);
        return with(i -> moved[i]);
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
