package dev.tallowpay.cli;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.drill.Drill;
import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.harness.drill.Reports;
import dev.tallowpay.harness.drill.RivalCaches;
import dev.tallowpay.harness.report.Summary;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "drill", description = "Starts a cluster, runs load and faults, and checks the five promises.")
final class DrillCommand implements Callable<Integer> {
    @Mixin
    private ScenarioOptions scenario = new ScenarioOptions();

    @Option(names = "--policy", paramLabel = "P", description = "coordinated (the default), or one to compare it with.")
    private String policy = "coordinated";

    @ArgGroup(exclusive = false, heading = MachineOptions.HEADING)
    private @Nullable Several several;

    static final class Several extends MachineOptions {
        @Option(
                names = "--start-at",
                paramLabel = "TIME",
                description = "When the warm-up ends, such as 2030-01-31T12:00:00Z. Default: the machines agree on it.")
        private @Nullable Instant startAt;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        DrillOptions.Machine machine = several == null ? null : several.machine(several.startAt);
        DrillOptions options = scenario.drill(RunOptions.policy(policy), machine);
        RivalCaches.train(List.of(options.policy()), System.err::println);
        if (machine != null) {
            Drill.record(options, System.err::println);
            System.out.println(MachineOptions.recordedIn(options.out()));
            return ExitCode.OK;
        }
        Report report = Drill.run(options, System.err::println);
        System.out.println(Summary.of(report));
        System.out.println("Report: " + options.out().resolve(Reports.HTML));
        return report.verdict().exitCode();
    }
}
