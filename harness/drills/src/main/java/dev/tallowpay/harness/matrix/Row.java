package dev.tallowpay.harness.matrix;

import dev.tallowpay.harness.check.Finding;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.check.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * What came of one case. With several faults, each figure is the worst.
 *
 * @param verdict on the promises; a missed goal is only noted
 * @param cells the figures, as shown
 * @param remarks each check that did not hold, each reason why the run is void, and a missed goal
 */
public record Row(String name, Verdict verdict, List<String> cells, List<String> remarks) {
    public static final String HEADER = """
            | Case | Offered/s | Recovery (s) | Worst amplification | Refusal p99 (ms) | Five promises | Remarks |
            |---|--:|--:|--:|--:|---|---|""";

    private static final double MOST_AMPLIFICATION = 1.2;

    /** Amplification and recovery are judged for each case. Any other check that fails counts against the whole chain. */
    static Row of(Chain chain, int position, Report report) {
        Case subject = chain.cases().get(position);
        List<FaultResult> faults = report.faults().stream()
                .filter(fault -> subject.owns(fault.id()))
                .toList();
        double recoveryS = faults.stream()
                .mapToDouble(fault -> Objects.requireNonNullElse(fault.recoveryS(), Double.POSITIVE_INFINITY))
                .max()
                .orElse(Double.POSITIVE_INFINITY);
        double amplification = worstAmplification(chain, position, report);
        List<String> voidCauses = report.voidCauses().stream()
                .filter(cause -> !concernsAnother(cause, chain, subject))
                .toList();
        List<String> broken = new ArrayList<>();
        for (Finding finding : report.findings()) {
            boolean doubted = voidCauses.stream().anyMatch(finding::isDoubtedBy);
            boolean fails = switch (finding.name()) {
                case "amplification" ->
                    switch (finding.status()) {
                        case HELD, BROKEN -> amplification > MOST_AMPLIFICATION;
                        case NOT_RUN ->
                            report.voidCauses().stream().noneMatch(finding::isDoubtedBy)
                                    || (amplification > MOST_AMPLIFICATION && !doubted);
                    };
                case "recovery" ->
                    (Double.isInfinite(recoveryS) && !doubted)
                            || finding.evidence().stream().anyMatch(line -> !concernsAnother(line, chain, subject));
                default -> finding.status() != Status.HELD;
            };
            if (fails) {
                broken.add(finding.name());
            }
        }
        List<String> remarks = new ArrayList<>(broken);
        remarks.addAll(voidCauses);
        if (recoveryS > subject.recoveryGoalS()) {
            remarks.add("missed the goal of " + subject.recoveryGoalS() + " s");
        }
        boolean onlyDoubts = voidCauses.stream()
                .allMatch(cause -> report.findings().stream().anyMatch(finding -> finding.isDoubtedBy(cause)));
        boolean failed = report.hasWrongAnswers() || (onlyDoubts && !broken.isEmpty());
        Verdict verdict = failed ? Verdict.FAIL : voidCauses.isEmpty() ? Verdict.PASS : Verdict.VOID;
        return new Row(
                subject.name(),
                verdict,
                List.of(
                        String.format(Locale.ROOT, "%,.0f", report.offeredPerS()),
                        Double.isFinite(recoveryS) ? String.format(Locale.ROOT, "%.1f", recoveryS) : "not seen",
                        String.format(Locale.ROOT, "%.3f", amplification),
                        String.format(
                                Locale.ROOT,
                                "%.0f",
                                faults.stream()
                                        .mapToDouble(FaultResult::refusalP99Ms)
                                        .max()
                                        .orElse(0))),
                remarks);
    }

    /** A run that came to no report. */
    static Row aborted(String name, String cause) {
        return new Row(name, Verdict.VOID, Collections.nCopies(4, ""), List.of(cause));
    }

    /** A line of a Markdown table. */
    public String line() {
        return "| %s | %s | %s | %s |"
                .formatted(
                        name,
                        String.join(" | ", cells),
                        verdict.name().toLowerCase(Locale.ROOT),
                        String.join("; ", remarks).replaceAll("[|\\s]+", " "));
    }

    /** The checker starts a line about a fault with its id, and the timeline quotes it. */
    private static boolean concernsAnother(String line, Chain chain, Case subject) {
        String id = line.replaceFirst("(?s)^(?:fault ')?([^:']*).*", "$1");
        return !subject.owns(id) && chain.cases().stream().anyMatch(each -> each.owns(id));
    }

    /** Over the windows from the one that the fault begins in until the next case's. */
    private static double worstAmplification(Chain chain, int position, Report report) {
        long from = position == 0
                ? 0
                : Math.round((chain.startS(position) - 1) / report.series().stepS());
        long to = position == chain.cases().size() - 1
                ? Long.MAX_VALUE
                : Math.round((chain.startS(position + 1) - 1) / report.series().stepS());
        return report.series().amplification().values().stream()
                .flatMapToDouble(ratios -> Arrays.stream(ratios).limit(to).skip(from))
                .max()
                .orElse(0);
    }
}
