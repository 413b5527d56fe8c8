package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Report;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Goodput and attempts over time, two policies side by side in 80 columns. */
public final class TerminalCharts {
    private static final int WIDTH = 35;
    private static final int ROWS = 6;
    private static final int GUTTER = 7;
    private static final String GAP = "   ";
    private static final String BLOCKS = " ▁▂▃▄▅▆▇█";
    private static final String ASCII = " __..==##";

    private final String levels;

    public TerminalCharts(Charset terminal) {
        levels = terminal.newEncoder().canEncode(BLOCKS) ? BLOCKS : ASCII;
    }

    public String sideBySide(Report left, Report right) {
        List<Report> runs = List.of(left, right);
        return panel("Good answers per second", runs, TerminalCharts::goodput, Charts::goodput)
                + panel(
                        "Attempts per request at the busiest tier (the limit is 1.2x)",
                        runs,
                        TerminalCharts::load,
                        Charts::amplification);
    }

    private static double[] goodput(Report run) {
        return Line.rate("", "", run.series().goodputPerS()).points(WIDTH);
    }

    private static double[] load(Report run) {
        double[] worst = new double[WIDTH];
        for (Line tier : Charts.amplification(run).lines()) {
            double[] points = Arrays.copyOf(tier.points(WIDTH), WIDTH);
            Arrays.setAll(worst, i -> points[i] > worst[i] ? points[i] : worst[i]);
        }
        return worst;
    }

    private String panel(
            String title, List<Report> runs, Function<Report, double[]> series, Function<Report, Chart> kind) {
        List<double[]> values = runs.stream().map(series).toList();
        Chart scale = Charts.onOneScale(runs, kind).getFirst();
        double top = scale.axis().top();
        List<String> lines = new ArrayList<>(List.of(title));
        lines.add(line("", runs.stream().map(Report::policy).toList()));
        for (int row = ROWS - 1; row >= 0; row--) {
            int level = row;
            String label = row == ROWS - 1 ? Text.brief(top) + scale.suffix() : row == 0 ? "0" : "";
            lines.add(line(
                    label,
                    values.stream().map(points -> bars(points, top, level)).toList()));
        }
        lines.add(line("", runs.stream().map(TerminalCharts::faultMarks).toList()));
        lines.add(line("", runs.stream().map(TerminalCharts::timeLabels).toList()));
        return Text.printable(String.join("\n", lines)) + "\n\n";
    }

    private static String line(String label, List<String> columns) {
        String cell = "%-" + WIDTH + "s";
        return Text.format("%" + (GUTTER - 1) + "s " + cell + GAP + cell, label, columns.get(0), columns.get(1))
                .stripTrailing();
    }

    private String bars(double[] points, double top, int row) {
        StringBuilder bars = new StringBuilder();
        for (double point : points) {
            long eighths = Math.round(point / top * ROWS * 8) - row * 8L;
            bars.append(levels.charAt(Math.clamp(eighths, 0, 8)));
        }
        return bars.toString();
    }

    private static String faultMarks(Report run) {
        double spanS = Charts.goodput(run).spanS();
        char[] marks = "-".repeat(WIDTH).toCharArray();
        run.faults().forEach(fault -> {
            double endS = Objects.requireNonNullElse(fault.endS(), spanS);
            int from = Math.clamp(Math.round(fault.startS() / spanS * WIDTH), 0, WIDTH - 1);
            Arrays.fill(marks, from, Math.clamp(Math.round(endS / spanS * WIDTH), from + 1, WIDTH), '^');
        });
        return new String(marks);
    }

    private static String timeLabels(Report run) {
        String start = run.faults().isEmpty() ? "0 s" : "0 s   (^ marks the fault)";
        return start
                + Text.format(
                        "%" + (WIDTH - start.length()) + "s",
                        Text.count(Charts.goodput(run).spanS()) + " s");
    }
}
