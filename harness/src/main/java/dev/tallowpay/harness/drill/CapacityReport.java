package dev.tallowpay.harness.drill;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tallowpay.harness.check.Finding;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.harness.load.Trial;
import java.util.List;
import java.util.Map;

/**
 * The {@code report.json} of the {@code capacity} command. Figures are those of the confirming trial.
 *
 * @param cores how many the nodes and the generator could use between them
 * @param trials every rate that was tried, in order
 */
public record CapacityReport(
        Report.Verdict verdict,
        List<String> voidCauses,
        String policy,
        long devices,
        int cores,
        Map<String, Integer> nodes,
        Map<String, Status> promises,
        double offeredPerS,
        double goodputPerS,
        @JsonProperty("p50_ms") double p50Ms,
        @JsonProperty("p99_ms") double p99Ms,
        double serverCpuUsPerRequest,
        Map<String, Double> cpuUsPerRequestByTier,
        List<Finding> findings,
        List<Trial> trials) {}
