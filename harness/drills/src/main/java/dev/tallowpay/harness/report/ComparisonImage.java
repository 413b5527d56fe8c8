package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A comparison as one SVG file, with a column for each policy, for a README or a slide. */
public final class ComparisonImage {
    private static final int COLUMN = 440;
    private static final int AXIS = 56;
    private static final int PLOT_WIDTH = 360;
    private static final int PLOT_HEIGHT = 110;
    private static final int HEIGHT = 650;
    private static final int KEY_GAP = 5;

    private ComparisonImage() {}

    public static void write(List<Report> runs, Path file) throws IOException {
        List<Chart> goodput = Charts.onOneScale(runs, Charts::goodput);
        List<Chart> amplification = Charts.onOneScale(runs, Charts::amplification);
        List<Chart> waits = Charts.onOneScale(runs, Charts::waits);
        List<Html> parts = new ArrayList<>();
        for (int i = 0; i < runs.size(); i++) {
            Headline headline = new Headline(runs.get(i));
            parts.add(Html.of(
                    """
                    <g transform="translate(%s 0)"><text class="policy" x="20" y="32">%s</text>
                    <text x="20" y="52">Recovery %s, p99 wait %s, finished %s, worst load %s</text>%s%s%s</g>""",
                    i * COLUMN,
                    runs.get(i).policy(),
                    headline.recovery(),
                    headline.p99Wait(),
                    headline.finished(),
                    headline.amplification(),
                    chart(goodput.get(i), 82),
                    chart(waits.get(i), 266),
                    chart(amplification.get(i), 450)));
        }
        Report first = runs.getFirst();
        Html image = Html.of(
                """
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %1$s %2$s" width="%1$s" height="%2$s" role="img">
                <title>%3$s</title><style>%4$s</style><rect class="paper" width="100%%" height="100%%" rx="8"/>
                %5$s<text x="20" y="%6$s">%3$s</text></svg>
                """,
                runs.size() * COLUMN,
                HEIGHT,
                first.scenario() + ": " + new Headline(first).setting(),
                Html.styles("chart.css"),
                Html.join(parts.stream()),
                HEIGHT - 16);
        Files.writeString(file, image.toString());
    }

    private static Html chart(Chart chart, int y) {
        Html keys = Html.join(chart.lines().stream()
                .map(line ->
                        Html.of("<tspan class='named %s' dx='%s'>%s</tspan>", line.style(), KEY_GAP, line.label())));
        return Html.of(
                "<text x='20' y='%s'><tspan class='name'>%s</tspan>%s</text>"
                        + "<svg x='%s' y='%s' width='%s' height='%s' overflow='visible'>%s</svg>",
                y, chart.title(), keys, AXIS, y + 26, PLOT_WIDTH, PLOT_HEIGHT, chart.plot());
    }
}
