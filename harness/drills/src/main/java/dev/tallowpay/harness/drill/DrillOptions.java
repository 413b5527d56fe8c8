package dev.tallowpay.harness.drill;

import dev.tallowpay.policies.PolicyName;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the {@code drill} command was asked for.
 *
 * @param scenario a shipped scenario's name, or a file
 * @param topology likewise; null for the scenario's own
 * @param capacityPerS the rate that 100% stands for; null to measure it
 * @param machine null if the whole drill runs here
 */
public record DrillOptions(
        String scenario,
        Path out,
        @Nullable String topology,
        PolicyName policy,
        long seed,
        @Nullable Double capacityPerS,
        @Nullable Machine machine) {

    /**
     * This machine's place in a drill on several.
     *
     * @param dir an unused cluster folder with the topology and secrets, the same on every machine
     * @param loadHosts the hosts that share the load; empty for all
     * @param startAt null to let the machines agree on it after the preload
     */
    public record Machine(
            Path dir,
            String host,
            List<String> loadHosts,
            @Nullable Instant startAt) {}

    public DrillOptions withCapacity(double perSecond) {
        return new DrillOptions(scenario, out, topology, policy, seed, perSecond, machine);
    }

    /** The command that offers the same requests and draws the same faults. */
    String replay() {
        List<String> words = new ArrayList<>(List.of("./tallowpay", "drill", scenario, "--out", out + "-replay"));
        if (topology != null) {
            words.addAll(List.of("--topology", topology));
        }
        words.addAll(List.of("--policy", policy.label(), "--seed", Long.toString(seed)));
        if (capacityPerS != null) {
            words.addAll(List.of("--capacity", Long.toString(Math.round(capacityPerS))));
        }
        if (machine != null) {
            words.addAll(List.of("--dir", machine.dir().toString(), "--host", "HOST"));
            machine.loadHosts().forEach(host -> words.addAll(List.of("--load-hosts", host)));
        }
        return words.stream().map(DrillOptions::quoted).collect(Collectors.joining(" "));
    }

    private static String quoted(String word) {
        return word.matches("[\\w./:=-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
