package dev.tallowpay.harness.drill;

import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.report.Summary;
import java.util.List;

/**
 * The {@code report.json} of the {@code capacity} command.
 *
 * @param history the check of all trials' history
 */
public record CapacityReport(
        Report.Verdict verdict,
        List<String> voidCauses,

        @JsonUnwrapped
        @JsonIncludeProperties({"policy", "machines", "streams", "devices", "nodes", "promises", "findings"})
        Report history,

        @JsonUnwrapped Measurement measurement) {

    /** As text for a terminal. */
    public String summary() {
        return String.join(
                System.lineSeparator(),
                Summary.findings(history.findings()),
                measurement.summary(),
                Summary.verdict(verdict, voidCauses));
    }
}
