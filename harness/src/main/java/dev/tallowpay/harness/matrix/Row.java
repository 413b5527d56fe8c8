package dev.tallowpay.harness.matrix;

import dev.tallowpay.harness.check.Finding;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * What came of one case. With several faults, each figure is the worst.
 *
 * @param cells the figures, as shown
 * @param trouble each check that did not hold, and each reason why the run is void
 */
public record Row(String name, Report.Verdict verdict, List<String> cells, List<String> trouble) {
    public static final String HEADER = """
            | Case | Offered/s | Promises held | Recovery (s) | Worst amplification | Checkouts finished | Verdict |
            |---|--:|--:|--:|--:|--:|---|""";

    static Row of(String name, Report report) {
        List<String> trouble = new ArrayList<>(report.voidCauses());
        for (Finding finding : report.findings()) {
            if (finding.status() == Status.BROKEN) {
                trouble.add(finding.name() + ": " + finding.measured());
            }
        }
        double recoveryS = report.faults().stream()
                .mapToDouble(fault -> Objects.requireNonNullElse(fault.recoveryS(), Double.POSITIVE_INFINITY))
                .max()
                .orElse(Double.POSITIVE_INFINITY);
        double finished = report.faults().stream()
                .mapToDouble(fault -> Objects.requireNonNullElse(fault.checkoutsFinishedShare(), 1.0))
                .min()
                .orElse(1);
        List<String> cells = List.of(
                "%,.0f".formatted(report.offeredPerS()),
                Collections.frequency(report.promises().values(), Status.HELD) + " of 5",
                Double.isFinite(recoveryS) ? "%.1f".formatted(recoveryS) : "never",
                "%.3f"
                        .formatted(report.amplification().values().stream()
                                .max(Double::compare)
                                .orElse(0.0)),
                "%.1f%%".formatted(100 * finished));
        return new Row(name, report.verdict(), cells, trouble);
    }

    /** A run that came to no report. */
    static Row aborted(String name, String cause) {
        return new Row(name, Report.Verdict.VOID, Collections.nCopies(5, ""), List.of(cause));
    }

    /** A line of a Markdown table. */
    public String line() {
        String why = trouble.isEmpty() ? "" : ": " + String.join("; ", trouble).replaceAll("[|\\s]+", " ");
        return "| %s | %s | %s%s |"
                .formatted(name, String.join(" | ", cells), verdict.name().toLowerCase(Locale.ROOT), why);
    }
}
