package dev.tallowpay.cli;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.policies.PolicyName;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that runs drills. */
final class RunOptions {
    @Option(names = "--out", paramLabel = "O", required = true, description = "The folder for reports and histories.")
    private Path out = Path.of("");

    @Option(
            names = "--topology",
            paramLabel = "T",
            description = "A shipped topology or a file. Default: the scenario's.")
    private @Nullable String topology;

    @Option(
            names = "--capacity",
            paramLabel = "N",
            description = "The requests a second that 100%% stands for. Default: measured first.")
    private @Nullable Double capacityPerS;

    DrillOptions drill(String scenario, PolicyName policy, long seed, DrillOptions.@Nullable Machine machine) {
        if (capacityPerS != null && !(capacityPerS >= 1 && capacityPerS <= 1e7)) {
            throw new InputException("--capacity must be from 1 to 10,000,000 requests a second");
        }
        if (machine != null) {
            MachineOptions.refuseTopology(topology);
        }
        return new DrillOptions(scenario, out, topology, policy, seed, capacityPerS, machine);
    }

    static PolicyName policy(String label) {
        try {
            return PolicyName.parse(label);
        } catch (IllegalArgumentException e) {
            throw new InputException(String.valueOf(e.getMessage()));
        }
    }
}
