package dev.tallowpay.harness.drill;

import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.load.Trial;
import dev.tallowpay.harness.report.Summary;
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
        List<Trial> trials) {

    /** As text for a terminal. */
    public String summary() {
        StringBuilder text = new StringBuilder(Summary.findings(history.findings()));
        text.append("%nCapacity: %,.0f requests/s on %d cores, p50 %.1f ms, p99 %.1f ms%nCPU-us a request: %.1f"
                .formatted(held.offeredPerS(), cores, held.p50Ms(), held.p99Ms(), serverCpuUsPerRequest));
        cpuUsPerRequestByTier.forEach((tier, micros) -> text.append(", %s %.1f".formatted(tier, micros)));
        return text + System.lineSeparator() + Summary.verdict(verdict, voidCauses);
    }
}
