package dev.tallowpay.harness.drill;

import dev.tallowpay.harness.check.Finding;
import dev.tallowpay.harness.check.Report;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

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
                                    seconds(fault.recoveryS()),
                                    percent(fault.checkoutsFinishedShare()),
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

    public static String of(CapacityReport report) {
        StringBuilder text = new StringBuilder(findings(report.history().findings()));
        text.append("%nCapacity: %,.0f requests/s on %d cores, p50 %.1f ms, p99 %.1f ms%nCPU-us a request: %.1f"
                .formatted(
                        report.held().offeredPerS(),
                        report.cores(),
                        report.held().p50Ms(),
                        report.held().p99Ms(),
                        report.serverCpuUsPerRequest()));
        report.cpuUsPerRequestByTier().forEach((tier, micros) -> text.append(", %s %.1f".formatted(tier, micros)));
        return text.append(LINE)
                .append(verdict(report.verdict(), report.voidCauses()))
                .toString();
    }

    static String seconds(@Nullable Double seconds) {
        return seconds == null ? "never" : "%.1f s".formatted(seconds);
    }

    static String percent(@Nullable Double share) {
        return share == null ? "none" : "%.1f%%".formatted(100 * share);
    }

    static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static String findings(List<Finding> findings) {
        StringBuilder text = new StringBuilder(LINE);
        for (Finding finding : findings) {
            text.append("%-8s %s%n%8s   limit:    %s%n%8s   measured: %s%n"
                    .formatted(label(finding.status()), finding.name(), "", finding.limit(), "", finding.measured()));
            finding.evidence().stream()
                    .flatMap(String::lines)
                    .limit(40)
                    .forEach(line -> text.append("%13s%s%n".formatted("", line)));
        }
        return text.toString();
    }

    private static String verdict(Report.Verdict verdict, List<String> voidCauses) {
        StringBuilder text = new StringBuilder();
        voidCauses.forEach(cause -> text.append("Void: ").append(cause).append(LINE));
        return text.append("Verdict: ").append(label(verdict)).toString();
    }
}
