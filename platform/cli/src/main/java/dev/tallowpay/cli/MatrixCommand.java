package dev.tallowpay.cli;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.harness.matrix.Case;
import dev.tallowpay.harness.matrix.Chain;
import dev.tallowpay.harness.matrix.Matrix;
import dev.tallowpay.harness.matrix.Row;
import dev.tallowpay.policies.PolicyName;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "matrix", description = "Drills every kind of fault on every tier, and 20 chaos seeds; prints a table.")
final class MatrixCommand implements Callable<Integer> {
    @Mixin
    private RunOptions run = new RunOptions();

    @Option(
            names = "--only",
            paramLabel = "REGEX",
            description = "Only cases whose name has a match, such as 'freeze.*4s'.")
    private Pattern only = Pattern.compile("");

    @Option(names = "--part", paramLabel = "I", description = "Which share of the cases to run here, from 0.")
    private int part;

    @Option(names = "--parts", paramLabel = "N", description = "How many machines share the cases. Default: 1.")
    private int parts = 1;

    @Option(
            names = "--chain",
            paramLabel = "N",
            description = "Runs up to N cases in one drill, to save time. Default: 1.")
    private int chain = 1;

    @Option(names = "--table", description = "Runs nothing; prints the table of the results found under O.")
    private boolean tableOnly;

    @Override
    public Integer call() throws IOException, InterruptedException {
        DrillOptions common = run.drill("ledger-stall", PolicyName.COORDINATED, 1, null);
        if (!tableOnly) {
            Matrix.run(Chain.of(cases(), chain), common, System.err::println);
        }
        List<Row> rows = Matrix.rows(common.out());
        if (rows.isEmpty()) {
            throw new InputException("there are no results under " + common.out());
        }
        System.out.println(Row.HEADER);
        rows.forEach(row -> System.out.println(row.line()));
        List<Verdict> verdicts = rows.stream().map(Row::verdict).toList();
        return (verdicts.contains(Verdict.FAIL)
                        ? Verdict.FAIL
                        : verdicts.contains(Verdict.VOID) ? Verdict.VOID : Verdict.PASS)
                .exitCode();
    }

    private List<Case> cases() {
        if (chain < 1) {
            throw new InputException("--chain must be at least 1");
        }
        if (part < 0 || part >= parts) {
            throw new InputException("--part must be from 0 to one less than --parts");
        }
        List<Case> matching = Case.all().stream()
                .filter(each -> only.matcher(each.name()).find())
                .toList();
        if (matching.size() <= part) {
            throw new InputException("no case is left to run; names look like "
                    + Case.all().getFirst().name() + " and chaos-1");
        }
        return Chain.share(matching, part, parts);
    }
}
