package dev.tallowpay.cli;

import dev.tallowpay.files.Folders;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.harness.report.TerminalCharts;
import dev.tallowpay.harness.report.TerminalTable;
import dev.tallowpay.harness.rivals.Comparison;
import dev.tallowpay.policies.PolicyName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Freezes the ledger for 4 s under load, and shows the result beside naive retries.")
final class DemoCommand implements Callable<Integer> {
    /** Below this, the 15 processes of {@code small} would mostly wait for each other. */
    private static final int CORES_FOR_SMALL = 12;

    /** A cautious guess: measuring capacity would take as long as a drill. */
    private static final double CAPACITY_PER_CORE = 1_000;

    private static final int MOST_CORES_USED = 32;

    @Option(names = "--out", paramLabel = "O", description = "The folder for the reports. Default: demo-report.")
    private Path out = Path.of("demo-report");

    private final long startedAt = System.nanoTime();

    @Override
    public Integer call() throws IOException, InterruptedException {
        int cores = Runtime.getRuntime().availableProcessors();
        String topology = cores >= CORES_FOR_SMALL ? "small" : "tiny";
        double capacityPerS = CAPACITY_PER_CORE * Math.min(cores, MOST_CORES_USED);
        System.err.printf("""
                This starts the '%s' cluster on your %d cores and freezes every ledger node for
                4 s under load: once with Tallowpay's overload control, and once with naive
                retries. It takes under three minutes.

                """, topology, cores);
        Comparison comparison = Comparison.run(
                new DrillOptions("demo", out, topology, PolicyName.COORDINATED, 1, capacityPerS, null),
                List.of(PolicyName.COORDINATED, PolicyName.NAIVE),
                this::progress);
        List<Report> runs = comparison.runs();
        for (Report run : runs) {
            Folders.delete(new Part(out.resolve(run.policy()), 0).folder());
        }
        System.out.println();
        System.out.print(new TerminalCharts(System.out.charset()).sideBySide(runs.getFirst(), runs.getLast()));
        System.out.println(TerminalTable.of(runs));
        System.out.println("Report: " + comparison.page().toAbsolutePath().toUri());
        return comparison.verdict().exitCode();
    }

    private void progress(String note) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startedAt);
        System.err.printf("%d:%02d  %s%n", elapsed.toMinutes(), elapsed.toSecondsPart(), note);
    }
}
