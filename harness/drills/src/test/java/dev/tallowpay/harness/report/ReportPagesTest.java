package dev.tallowpay.harness.report;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.history.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportPagesTest {
    private static final String HOSTILE = "<script>alert('%s & \u001b')</script>";

    @TempDir
    Path dir;

    @Test
    void usersTextStaysTextAndThePageLoadsNothing() throws IOException {
        assertThat(page(run("naive", HOSTILE, 100)))
                .contains("&lt;script&gt;alert(&#39;%s &amp;  &#39;)")
                .doesNotContain("<script", "src=", "http://", "https://", "url(");
    }

    @Test
    void aBrokenPromiseComesWithItsLimitItsEvidenceAndTheReplay() throws IOException {
        assertThat(page(run("naive", "stall", 100)))
                .containsSubsequence(
                        "broken", "amplification", "9.5x", "at most 1.2x", "evidence of stall", "replay stall");
    }

    @Test
    void everyViewShowsTheShoppersWaitBesideTheRecovery() throws IOException {
        Report run = run("naive", "stall", 100);
        ComparisonPage.write(List.of(run), dir.resolve("compare.html"));
        ComparisonImage.write(List.of(run), dir.resolve("compare.svg"));

        assertThat(List.of(
                        page(run),
                        Files.readString(dir.resolve("compare.html")),
                        Files.readString(dir.resolve("compare.svg")),
                        TerminalTable.of(List.of(run)),
                        Summary.of(run)))
                .allSatisfy(view -> assertThat(view).containsSubsequence("not seen", "23.0 s"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 100, 1_000_000})
    void thePageStaysSmallAndWellFormedForARunOfAnyLength(int steps) throws IOException {
        assertThat(page(run("naive", "stall", steps))).hasSizeLessThan(200_000).doesNotContain("NaN", "Infinity");
    }

    @Test
    void theImageIsValidXmlWhateverTheScenarioIsCalled() throws Exception {
        Path file = dir.resolve("compare.svg");
        ComparisonImage.write(List.of(run("coordinated", HOSTILE, 100), run("naive", HOSTILE, 100)), file);

        var image = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(file.toFile());
        assertThat(image.getElementsByTagName("path").getLength()).isEqualTo(12);
        assertThat(image.getElementsByTagName("script").getLength()).isZero();
    }

    @Test
    void terminalChartsFit80ColumnsAndTheTerminalsCharacterSet() throws IOException {
        Report run = run("naive", "stall", 100);

        assertThat(new TerminalCharts(UTF_8).sideBySide(run, run).lines())
                .allMatch(line -> line.length() <= 80)
                .anyMatch(line -> line.contains("█"));
        assertThat(new TerminalCharts(US_ASCII).sideBySide(run, run)).isASCII().contains("#", "^");
    }

    @Test
    void thinningASeriesKeepsAPeakOfOneStep() {
        double[] values = new double[10_000];
        values[4_321] = 27;

        assertThat(Line.peaks("", "", values).points(35)).hasSize(35).contains(27);
    }

    @Test
    void aWidenedWindowIsDrawnAtItsEnd() throws IOException {
        double[] drawn = Charts.amplification(run("naive", "stall", 100))
                .lines()
                .getFirst()
                .values();

        assertThat(drawn[29]).isNaN();
        assertThat(drawn).containsSequence(Double.NaN, 0, 1, 2);
    }

    @Test
    void aMovedLineKeepsItsPeaksAndHasNoGaps() {
        Line line = Line.peaks("", "", new double[] {1, 9, 2, 3, 7, 4});

        assertThat(line.movedTo(new int[] {1, 1, 1, 4, 6, 6}).values()).containsExactly(Double.NaN, 9, 9, 9, 3, 7);
    }

    @Test
    void aShareIsNeverRoundedUpToAll() {
        assertThat(Text.share(0.99999)).isEqualTo("99.9%");
    }

    private String page(Report run) throws IOException {
        ReportPage.write(run, dir.resolve("report.html"));
        return Files.readString(dir.resolve("report.html"));
    }

    private static Report run(String policy, String name, int steps) throws IOException {
        double[] values =
                DoubleStream.iterate(0, value -> (value + 1) % 10).limit(steps).toArray();
        String json = """
                {"verdict": "fail", "void_causes": [%2$s], "policy": "%1$s", "scenario": %2$s, "replay": %3$s,
                 "nodes": {"gateway": 1}, "promises": {"amplification": "broken"}, "amplification": {"ledger": 9.5},
                 "background_calls": {}, "handled_by_node": {"ledger-0": 5}, "notes": [%2$s],
                 "faults": [{"id": %2$s, "kind": "freeze", "nodes": [%2$s], "start_s": 2, "end_s": 6,
                             "wait_p50_s": 0.004, "wait_p99_s": 23.04, "populations": {%2$s: {}}}],
                 "findings": [{"name": "amplification", "status": "broken", "limit": "at most 1.2x",
                               "measured": "9.5x", "evidence": [%4$s]}],
                 "series": {"step_s": 0.1, "offered_per_s": %5$s, "goodput_per_s": %5$s, "refusals_per_s": %5$s,
                            "timeouts_per_s": %5$s, "p50_ms": %5$s, "p99_ms": %5$s,
                            "wait_p50_s": %5$s, "wait_p99_s": %5$s, "attempts_per_s": %6$s,
                            "amplification": %6$s, "window_ends": %7$s, "concurrency_limit": %6$s}}
                """.formatted(
                        policy,
                        json(name),
                        json("replay " + name),
                        json("evidence of " + name),
                        json(values),
                        json(Map.of("ledger", values)),
                        json(Map.of("ledger", IntStream.range(30, 30 + steps).toArray())));
        return Json.MAPPER.readValue(json, Report.class);
    }

    private static String json(Object value) throws IOException {
        return Json.MAPPER.writeValueAsString(value);
    }
}
