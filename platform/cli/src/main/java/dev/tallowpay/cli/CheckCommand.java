package dev.tallowpay.cli;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.drill.Reports;
import dev.tallowpay.harness.history.HistoryText;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.harness.report.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Checks recorded histories again, merging those of several machines.")
final class CheckCommand implements Callable<Integer> {
    @Parameters(paramLabel = "O", arity = "1..*", description = "The output folder of each machine of one drill.")
    private List<Path> records = new ArrayList<>();

    @Option(names = "--out", paramLabel = "DIR", description = "Where the reports go. Default: the first O.")
    private Optional<Path> out = Optional.empty();

    @Option(names = "--print", description = "Prints the histories as text, in place of checking them.")
    private boolean print;

    @Override
    public Integer call() {
        Path folder = out.orElse(records.getFirst());
        try {
            if (print) {
                printHistories();
                return ExitCode.OK;
            }
            Report report = Reports.check(records, folder);
            System.out.println(Summary.of(report));
            System.out.println("Report: " + folder.resolve(Reports.HTML));
            return report.verdict().exitCode();
        } catch (IOException e) {
            throw new InputException("cannot check " + records + ": " + e);
        }
    }

    private void printHistories() throws IOException {
        for (Path record : records) {
            for (Part part : Part.in(record)) {
                HistoryText.print(part, System.out::println);
            }
        }
    }
}
