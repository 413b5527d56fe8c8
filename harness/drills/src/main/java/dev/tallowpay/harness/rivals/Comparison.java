package dev.tallowpay.harness.rivals;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.drill.Drill;
import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.harness.report.ComparisonImage;
import dev.tallowpay.harness.report.ComparisonPage;
import dev.tallowpay.policies.PolicyName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One drill under several policies, each on a fresh cluster, with the same seed and the same absolute load.
 *
 * @param page shows them side by side
 */
public record Comparison(List<Report> runs, Path page) {
    /**
     * Runs the drills in turn, and writes each one's record to a folder named after its policy.
     *
     * @param shared what the drills have in common; its policy is not used
     * @param notes told of progress, a line at a time
     */
    public static Comparison run(DrillOptions shared, List<PolicyName> policies, Consumer<String> notes)
            throws IOException, InterruptedException {
        Double capacityPerS = shared.capacityPerS();
        if (capacityPerS == null && Drill.needsCapacity(shared)) {
            capacityPerS = Drill.capacityFor(shared, notes);
        }
        List<Report> runs = new ArrayList<>();
        for (PolicyName policy : policies) {
            notes.accept("--- %s, run %s of %s ---".formatted(policy.label(), runs.size() + 1, policies.size()));
            Path out = shared.out().resolve(policy.label());
            runs.add(Drill.run(
                    new DrillOptions(
                            shared.scenario(), out, shared.topology(), policy, shared.seed(), capacityPerS, null),
                    notes));
        }
        Path page = shared.out().resolve("compare.html");
        ComparisonPage.write(runs, page);
        ComparisonImage.write(runs, shared.out().resolve("compare.svg"));
        return new Comparison(runs, page);
    }

    /** A rival may break promises without failing the comparison, but a void run of any policy keeps it from passing. */
    public Verdict verdict() {
        if (runs.stream()
                .anyMatch(run -> run.verdict() == Verdict.FAIL
                        && !PolicyName.parse(run.policy()).isRival())) {
            return Verdict.FAIL;
        }
        return runs.stream().anyMatch(run -> run.verdict() == Verdict.VOID) ? Verdict.VOID : Verdict.PASS;
    }
}
