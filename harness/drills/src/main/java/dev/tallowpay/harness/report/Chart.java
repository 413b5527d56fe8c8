package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.FaultResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Series of one run over time, as inline SVG, with the faults shaded. Only the lines are stretched to the
 * width at hand; text is placed by percentages and keeps its size, so the same chart reads on a phone.
 *
 * @param suffix follows each number on the axis
 * @param limit the promised bound, drawn across the chart
 */
record Chart(
        String title,
        Report run,
        List<Line> lines,
        Axis axis,
        String suffix,
        @Nullable Double limit) {
    private static final int MAX_POINTS = 180;
    private static final int GRID_INTERVALS = 4;
    private static final int TIME_INTERVALS = 8;

    /** How much of the narrowest chart, in percent, a letter of a fault's name takes. */
    private static final double LETTER_WIDTH = 1.6;

    static Chart linear(String title, Report run, List<Line> lines, String suffix, @Nullable Double limit) {
        double highest = Math.max(highest(lines), Objects.requireNonNullElse(limit, 0.0) * 1.1);
        return new Chart(title, run, lines, axisFor(highest), suffix, limit);
    }

    static Axis axisFor(double highest) {
        return Axis.linear(highest, GRID_INTERVALS);
    }

    static double highest(List<Line> lines) {
        return lines.stream()
                .flatMapToDouble(line -> Arrays.stream(line.points(MAX_POINTS)))
                .filter(Double::isFinite)
                .max()
                .orElse(0);
    }

    /** The same chart on a scale that others share. */
    Chart on(Axis shared) {
        return new Chart(title, run, lines, shared, suffix, limit);
    }

    Html figure() {
        Html keys = Html.join(
                lines.stream().map(line -> Html.of("<span class='key %s'>%s</span>", line.style(), line.label())));
        return Html.of(
                "<figure><figcaption><b>%s</b> %s</figcaption>"
                        + "<div class='plot'><svg role='img' aria-label='%s'>%s</svg></div></figure>",
                title, keys, title, plot());
    }

    /** The content of an {@code svg} element that is the plot area; the axes' labels lie outside it. */
    Html plot() {
        return Html.of(
                "%s%s%s<svg viewBox='0 0 1000 1000' preserveAspectRatio='none' overflow='visible'>%s</svg>%s%s",
                shades(),
                Html.join(axis.ticks().mapToObj(this::gridLine)),
                timeLabels(),
                Html.join(lines.stream().map(this::path)),
                limit == null ? Html.EMPTY : limitLine(limit),
                overshoot());
    }

    double spanS() {
        return Math.max(1, run.series().offeredPerS().length) * run.series().stepS();
    }

    /** Each fault is named above its shade, unless that would run into the name before it. */
    private Html shades() {
        List<Html> shades = new ArrayList<>();
        double freeFrom = Double.NEGATIVE_INFINITY;
        for (FaultResult fault : run.faults()) {
            double from = across(fault.startS());
            double to = across(Objects.requireNonNullElse(fault.endS(), spanS()));
            shades.add(Html.of(
                    "<rect class='fault' x='%s%%' width='%s%%' height='100%%'><title>%s</title></rect>",
                    from, Math.max(0.2, to - from), fault.id() + ": " + fault.kind()));
            double half = LETTER_WIDTH * fault.id().length() / 2;
            double middle = fault.endS() == null ? from + half : (from + to) / 2;
            if (middle - half >= freeFrom) {
                shades.add(Html.of("<text class='fault-name' x='%s%%' y='-5'>%s</text>", middle, fault.id()));
                freeFrom = middle + half;
            }
        }
        return Html.join(shades.stream());
    }

    private Html gridLine(double value) {
        return Html.of(
                "<line class='grid' x2='100%%' y1='%1$s%%' y2='%1$s%%'/>"
                        + "<text class='value' x='-8' y='%1$s%%' dy='4'>%2$s</text>",
                down(value), Text.brief(value) + (value == 0 ? "" : suffix));
    }

    private Html limitLine(double value) {
        return Html.of(
                "<line class='limit' x2='100%%' y1='%1$s%%' y2='%1$s%%'/>"
                        + "<text class='limit-name' x='100%%' y='%1$s%%' dy='-5'>limit %2$s</text>",
                down(value), Text.brief(value) + suffix);
    }

    private Html timeLabels() {
        return Html.join(Axis.linear(spanS(), TIME_INTERVALS)
                .ticks()
                .filter(seconds -> seconds <= spanS())
                .mapToObj(seconds -> Html.of(
                        "<text class='time' x='%s%%' y='100%%' dy='17'>%s s</text>",
                        across(seconds), Text.brief(seconds))));
    }

    private Html path(Line line) {
        double[] points = line.points(MAX_POINTS);
        if (points.length == 0) {
            return Html.EMPTY;
        }
        double width = 1000 * line.values().length * run.series().stepS() / spanS() / points.length;
        StringBuilder path = new StringBuilder();
        for (int i = 0; i < points.length; i++) {
            if (!Double.isNaN(points[i])) {
                char pen = i == 0 || Double.isNaN(points[i - 1]) ? 'M' : 'L';
                path.append(Text.format("%c%.1f,%.0f", pen, (i + 0.5) * width, 10 * down(points[i])));
            }
        }
        Html fill = line.style().contains("area")
                ? Html.of("<path class='fill %s' d='%sV1000H%sZ'/>", line.style(), path, width / 2)
                : Html.EMPTY;
        return Html.of("%s<path class='line %s' d='%s'/>", fill, line.style(), path);
    }

    private Html overshoot() {
        double peak = highest(lines);
        return peak <= axis.top()
                ? Html.EMPTY
                : Html.of("<text class='value' x='100%%' y='-5'>cut off; peak %s</text>", Text.brief(peak) + suffix);
    }

    private double across(double seconds) {
        return 100 * Math.clamp(seconds / spanS(), 0, 1);
    }

    private double down(double value) {
        return 100 * (1 - axis.share(value));
    }
}
