package dev.tallowpay.harness.drill;

import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.load.Trial;
import java.util.List;
import java.util.Map;

/**
 * The {@code report.json} of the {@code capacity} command. Figures are those of the confirming trial.
 *
 * @param history the check of all trials' history
 * @param cores how many the nodes and the generator could use between them
 * @param trials every rate that was tried, in order
 */
public record CapacityReport(
        Report.Verdict verdict,
        List<String> voidCauses,

        @JsonUnwrapped @JsonIncludeProperties({"policy", "devices", "nodes", "promises", "findings"})
        Report history,

        int cores,
        @JsonUnwrapped Trial held,
        double serverCpuUsPerRequest,
        Map<String, Double> cpuUsPerRequestByTier,
        List<Trial> trials) {}
