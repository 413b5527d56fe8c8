package dev.tallowpay.harness.drill;

import dev.tallowpay.harness.check.Checker;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.report.ReportPage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Judges recorded runs and writes the reports. */
public final class Reports {
    public static final String JSON = "report.json";
    public static final String HTML = "report.html";

    /** Several machines' histories of a search for capacity are judged later, by {@code check}. */
    public static final String JOINT_CAPACITY = "capacity.json";

    private Reports() {}

    /** Checks the output folders of all the machines that took part in one run. */
    public static Report check(List<Path> records, Path out) throws IOException {
        Report report = Checker.check(records);
        Json.write(out.resolve(JSON), report);
        ReportPage.write(report, out.resolve(HTML));
        return report;
    }
}
