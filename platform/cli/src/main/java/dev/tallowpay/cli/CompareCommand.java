package dev.tallowpay.cli;

import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.harness.drill.RivalCaches;
import dev.tallowpay.harness.report.TerminalTable;
import dev.tallowpay.harness.rivals.Comparison;
import dev.tallowpay.policies.PolicyName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "compare", description = "Runs the same drill under each policy, and shows them on one page.")
final class CompareCommand implements Callable<Integer> {
    @Mixin
    private ScenarioOptions scenario = new ScenarioOptions();

    @Option(
            names = "--policies",
            paramLabel = "P",
            split = ",",
            description = "Which to run. Default: coordinated and the best setting of each rival.")
    private List<String> labels = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<PolicyName> policies = labels.isEmpty()
                ? PolicyName.compared()
                : labels.stream().map(RunOptions::policy).distinct().toList();
        DrillOptions shared = scenario.drill(PolicyName.COORDINATED, null);
        RivalCaches.train(policies, System.err::println);
        Comparison comparison = Comparison.run(shared, policies, System.err::println);
        System.out.println();
        System.out.println(TerminalTable.of(comparison.runs()));
        System.out.println("Report: " + comparison.page());
        return comparison.verdict().exitCode();
    }
}
