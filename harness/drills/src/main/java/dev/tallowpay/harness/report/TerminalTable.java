package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Report;
import java.util.List;

/** A comparison as plain text, one policy to a line. */
public final class TerminalTable {
    private TerminalTable() {}

    public static String of(List<Report> runs) {
        String row = "%-21s %-7s %9s %9s %9s %11s %8s\n";
        StringBuilder out = new StringBuilder(
                Text.format(row, "policy", "verdict", "recovery", "p99 wait", "finished", "worst load", "promises"));
        for (Report run : runs) {
            Headline headline = new Headline(run);
            out.append(Text.format(
                    row,
                    run.policy(),
                    Text.label(run.verdict()),
                    headline.recovery(),
                    headline.p99Wait(),
                    headline.finished(),
                    headline.amplification(),
                    headline.promisesHeld()));
        }
        for (Report run : runs) {
            run.voidCauses().forEach(cause -> out.append(Text.format("%s is void: %s\n", run.policy(), cause)));
        }
        return Text.printable(out.toString());
    }
}
