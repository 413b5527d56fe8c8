package dev.tallowpay.cli;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.harness.report.ResultsPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "results", description = "Makes one Markdown page of all the reports under some folders.")
final class ResultsCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "O",
            arity = "1..*",
            description = "Folders that hold, at any depth, what drill, capacity, compare and matrix wrote.")
    private List<Path> folders = new ArrayList<>();

    @Option(names = "--out", paramLabel = "FILE", required = true, description = "The page, such as docs/results.md.")
    private Path out = Path.of("");

    @Option(names = "--build", paramLabel = "TEXT", description = "What was measured. Default: this release.")
    private String build = new Tallowpay.Version().getVersion()[0];

    @Override
    public Integer call() {
        try {
            Files.writeString(out, ResultsPage.of(folders, build));
        } catch (IOException e) {
            throw new InputException("cannot make " + out + ": " + e);
        }
        System.out.println("Results: " + out);
        return ExitCode.OK;
    }
}
