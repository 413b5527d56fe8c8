package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Series;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The charts that a run has, wherever they are shown. */
final class Charts {
    static final double AMPLIFICATION_LIMIT = 1.2;

    private static final double GOODPUT_HEADROOM = 1.4;

    private Charts() {}

    static Chart goodput(Report run) {
        Series series = run.series();
        List<Line> lines = List.of(
                Line.rate("good answers", "good area", series.goodputPerS()),
                Line.rate("organic requests", "plain dashed", series.offeredPerS()));
        // A backlog that is answered in one burst would flatten everything else.
        double organic = Chart.highest(List.of(lines.getLast()));
        Axis axis = Chart.axisFor(Math.min(Chart.highest(lines), GOODPUT_HEADROOM * organic));
        return new Chart("Goodput per second", run, lines, axis, "", null);
    }

    /** Each window is drawn at its end, so that no effect appears before its cause. */
    static Chart amplification(Report run) {
        List<Line> lines = byTier(run.series().amplification()).stream()
                .map(line -> line.movedTo(
                        Objects.requireNonNull(run.series().windowEnds().get(line.label()))))
                .toList();
        return Chart.linear("Attempts per request", run, lines, "x", AMPLIFICATION_LIMIT);
    }

    static Chart waits(Report run) {
        List<Line> lines = List.of(
                Line.peaks("p99", "pricing", run.series().waitP99S()).withGapsAtZero(),
                Line.rate("median", "gateway", run.series().waitP50S()).withGapsAtZero());
        return Chart.linear("Wait for a checkout, by when it began", run, lines, " s", null);
    }

    static Chart attempts(Report run) {
        List<Line> lines = byTier(run.series().attemptsPerS()).stream()
                .map(line -> Line.rate(line.label(), line.style(), line.values()))
                .toList();
        return Chart.linear("Attempts per second", run, lines, "", null);
    }

    static Chart failures(Report run) {
        List<Line> lines = List.of(
                Line.rate("refused", "refused area", run.series().refusalsPerS()),
                Line.rate("timed out or unknown", "lost", run.series().timeoutsPerS()));
        return Chart.linear("Failed attempts per second", run, lines, "", null);
    }

    static Chart latency(Report run) {
        List<Line> lines = List.of(
                Line.peaks("p99", "pricing", run.series().p99Ms()).withGapsAtZero(),
                Line.rate("p50", "gateway", run.series().p50Ms()).withGapsAtZero());
        return new Chart("Latency of good answers, ms", run, lines, Axis.powersOfTen(Chart.highest(lines)), "", null);
    }

    static Chart limits(Report run) {
        List<Line> lines = byTier(run.series().concurrencyLimit()).stream()
                .filter(line -> Chart.highest(List.of(line)) > 0)
                .toList();
        return Chart.linear("Concurrency limit, payments", run, lines, "", null);
    }

    /** One kind of chart for several runs, all on the tallest one's scale. */
    static List<Chart> onOneScale(List<Report> runs, Function<Report, Chart> kind) {
        List<Chart> charts = runs.stream().map(kind).toList();
        Axis tallest = charts.stream()
                .map(Chart::axis)
                .reduce((a, b) -> a.top() >= b.top() ? a : b)
                .orElseThrow();
        return charts.stream().map(chart -> chart.on(tallest)).toList();
    }

    private static List<Line> byTier(Map<String, double[]> values) {
        List<Line> lines = new ArrayList<>();
        for (Tier tier : Tier.values()) {
            double[] ofTier = values.get(tier.label());
            if (ofTier != null) {
                lines.add(Line.peaks(tier.label(), tier.label(), ofTier));
            }
        }
        return lines;
    }
}
