package dev.tallowpay.harness.drill;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tallowpay.harness.load.Trial;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What a search for capacity found. Figures are those of the confirming trial, over all machines.
 *
 * @param cores how many the nodes and the generators could use between them
 * @param generatorCores how many of those the generator had to itself
 * @param held {@link Trial#NONE} if no rate was
 * @param trials every rate that was tried, in order
 */
public record Measurement(
        int cores,
        int generatorCores,
        @JsonUnwrapped Trial held,
        double serverCpuUsPerRequest,
        Map<String, Double> cpuUsPerRequestByTier,
        double generatorCpuUsPerRequest,
        List<Trial> trials) {

    /** Whether the misses that ended the search were the generator's. */
    boolean limitedByGenerator() {
        return trials.reversed().stream().limit(CapacitySearch.TRIES).allMatch(Trial::generatorLagged);
    }

    /** As text for a terminal. */
    public String summary() {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "Capacity: %,.0f requests/s on %d cores, p50 %.1f ms, p99 %.1f ms%nCPU-us a request: %.1f",
                held.offeredPerS(),
                cores,
                held.p50Ms(),
                held.p99Ms(),
                serverCpuUsPerRequest));
        cpuUsPerRequestByTier.forEach(
                (tier, micros) -> text.append(String.format(Locale.ROOT, ", %s %.1f", tier, micros)));
        return text.append(String.format(
                        Locale.ROOT,
                        "%nThe generator: %.1f CPU-us a request, on %s",
                        generatorCpuUsPerRequest,
                        generatorCores == 0 ? "shared cores" : generatorCores + " of those cores"))
                .toString();
    }
}
