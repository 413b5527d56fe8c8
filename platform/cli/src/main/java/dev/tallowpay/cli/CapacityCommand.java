package dev.tallowpay.cli;

import static java.util.Objects.requireNonNullElse;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.harness.drill.Capacity;
import dev.tallowpay.harness.drill.CapacityReport;
import dev.tallowpay.harness.drill.Measurement;
import dev.tallowpay.harness.drill.Reports;
import dev.tallowpay.harness.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "capacity", description = "Finds the highest rate held with 99.9%% good answers and p99 <= 50 ms.")
final class CapacityCommand implements Callable<Integer> {
    @Option(names = "--out", paramLabel = "O", required = true, description = "The folder for the report and history.")
    private Path out = Path.of("");

    @Option(names = "--topology", paramLabel = "T", description = "A shipped topology or a file. Default: compact.")
    private @Nullable String topology;

    @Option(
            names = "--mix",
            paramLabel = "M",
            description =
                    "checkout (the default), retail or marketplace, with 2 million shoppers and 1 million products; or a scenario, such as steady, whose market and requests to use.")
    private String mix = "checkout";

    @Option(names = "--hold", paramLabel = "SECONDS", description = "How long the rate must be held. Default: 10.")
    private int holdSeconds = Capacity.DEFAULT_HOLD_S;

    @Option(names = "--up-to", paramLabel = "N", description = "The most requests a second to try. Default: 2000000.")
    private int highestRate = Capacity.DEFAULT_HIGHEST_RATE;

    @ArgGroup(exclusive = false, heading = MachineOptions.HEADING)
    private @Nullable MachineOptions several;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (holdSeconds < 1 || holdSeconds > 3_600) {
            throw new InputException("--hold must be from 1 to 3600 seconds");
        }
        if (highestRate < 1_000) {
            throw new InputException("--up-to must be at least 1000");
        }
        ScenarioReader.mix(mix); // A mistake in it should show before a cluster is made.
        Duration hold = Duration.ofSeconds(holdSeconds);
        if (several != null) {
            MachineOptions.refuseTopology(topology);
            Measurement found =
                    Capacity.record(several.machine(null), mix, hold, highestRate, out, System.err::println);
            System.out.println(found.summary());
            System.out.println(MachineOptions.recordedIn(out));
            return found.held().held() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
        CapacityReport report = Capacity.measure(
                Topology.load(requireNonNullElse(topology, "compact")),
                mix,
                hold,
                highestRate,
                out,
                System.err::println);
        System.out.println(report.summary());
        System.out.println("Report: " + out.resolve(Reports.JSON));
        return report.verdict().exitCode();
    }
}
