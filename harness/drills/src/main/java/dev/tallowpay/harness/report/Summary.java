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
        text.append(String.format(
                Locale.ROOT,
                "%nBefore any fault: %,.0f requests/s offered, %,.0f good, p50 %.1f ms, p99 %.1f ms, %.0f CPU-us a request%n",
                report.offeredPerS(),
                report.goodputPerS(),
                report.p50Ms(),
                report.p99Ms(),
                report.serverCpuUsPerRequest()));
        for (Report.FaultResult fault : report.faults()) {
            text.append(fault(fault));
        }
        Headline headline = new Headline(report);
        for (String population : headline.populations()) {
            text.append("Population %s: %s checkouts lost; p99 wait %s%n"
                    .formatted(population, headline.lost(population), headline.p99Wait(population)));
        }
        text.append(verdict(report.verdict(), report.voidCauses()));
        if (report.verdict() != Report.Verdict.PASS) {
            text.append(LINE).append("Replay: ").append(report.replay());
        }
        return text.toString();
    }

    private static String fault(Report.FaultResult fault) {
        return String.format(
                Locale.ROOT,
                """
                Fault %s at %.1f s: recovery %s (first attempts %s, 99.9%% of them %s, latency %s); shoppers waited %s at the median, %s at p99
                    %s of its %,d checkouts finished, %,d lost in all; refusal p99 %.1f ms; %s%.1f%% of attempts timed out
                """,
                fault.id(),
                fault.startS(),
                Text.recovery(fault.recoveryS()),
                Text.recovery(fault.firstAttemptRecoveryS()),
                Text.recovery(fault.recovery999S()),
                Text.recovery(fault.latencyRecoveryS()),
                Text.duration(fault.waitP50S()),
                Text.duration(fault.waitP99S()),
                Text.share(fault.checkoutsFinishedShare()),
                fault.checkouts(),
                fault.checkoutsLost(),
                fault.refusalP99Ms(),
                fault.expiredWaiters() == 0
                        ? ""
                        : Text.format("%,d expired while they waited; ", fault.expiredWaiters()),
                100 * fault.timeoutShare());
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
