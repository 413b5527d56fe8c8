package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Finding;
import dev.tallowpay.harness.check.Report;
import java.util.List;
import java.util.Locale;

/** A report as text for a terminal: limit, measurement and verdict of each check. */
public final class Summary {
    private static final String LINE = System.lineSeparator();

    private Summary() {}

    public static String of(Report report) {
        StringBuilder text = new StringBuilder(findings(report.findings()));
        text.append(
                "%nBefore any fault: %,.0f requests/s offered, %,.0f good, p50 %.1f ms, p99 %.1f ms, %.0f CPU-us a request%n"
                        .formatted(
                                report.offeredPerS(),
                                report.goodputPerS(),
                                report.p50Ms(),
                                report.p99Ms(),
                                report.serverCpuUsPerRequest()));
        for (Report.FaultResult fault : report.faults()) {
            text.append(
                    "Fault %s at %.1f s: recovery %s; %s of %,d checkouts finished; refusal p99 %.1f ms; %.1f%% of attempts timed out%n"
                            .formatted(
                                    fault.id(),
                                    fault.startS(),
                                    Headline.recovery(fault),
                                    Text.share(fault.checkoutsFinishedShare()),
                                    fault.checkouts(),
                                    fault.refusalP99Ms(),
                                    100 * fault.timeoutShare()));
        }
        text.append(verdict(report.verdict(), report.voidCauses()));
        if (report.verdict() != Report.Verdict.PASS) {
            text.append(LINE).append("Replay: ").append(report.replay());
        }
        return text.toString();
    }

    public static String findings(List<Finding> findings) {
        StringBuilder text = new StringBuilder(LINE);
        for (Finding finding : findings) {
            text.append("%-8s %s%n%8s   limit:    %s%n%8s   measured: %s%n"
                    .formatted(
                            finding.status().name().toLowerCase(Locale.ROOT),
                            finding.name(),
                            "",
                            finding.limit(),
                            "",
                            finding.measured()));
            finding.evidence().stream()
                    .flatMap(String::lines)
                    .limit(40)
                    .forEach(line -> text.append("%13s%s%n".formatted("", line)));
        }
        return text.toString();
    }

    public static String verdict(Report.Verdict verdict, List<String> voidCauses) {
        StringBuilder text = new StringBuilder();
        voidCauses.forEach(cause -> text.append("Void: ").append(cause).append(LINE));
        return text.append("Verdict: ").append(Text.label(verdict)).toString();
    }
}
