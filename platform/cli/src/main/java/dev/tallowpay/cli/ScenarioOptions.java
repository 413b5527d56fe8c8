package dev.tallowpay.cli;

import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.policies.PolicyName;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of the commands that run a scenario of the user's choice. */
final class ScenarioOptions {
    @Parameters(paramLabel = "SCENARIO", description = "A shipped scenario, such as ledger-stall, or a YAML file.")
    private String scenario = "";

    @Mixin
    private RunOptions run = new RunOptions();

    @Option(names = "--seed", paramLabel = "N", description = "Decides the requests and any drawn faults. Default: 1.")
    private long seed = 1;

    DrillOptions drill(PolicyName policy, DrillOptions.@Nullable Machine machine) {
        return run.drill(scenario, policy, seed, machine);
    }
}
