package dev.tallowpay.harness.scenario;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.topology.TierPlan;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.cluster.yaml.Yaml;
import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.harness.faults.FaultPlan;
import dev.tallowpay.harness.load.Workload;
import dev.tallowpay.harness.scenario.Scenario.Signals;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a scenario. Every mistake is an {@link InputException} with the line and the cause. */
public final class ScenarioReader {
    public static final List<String> SHIPPED = List.of(
            "ledger-stall",
            "ledger-stall-10s",
            "ledger-stall-patient",
            "compare-4s",
            "compare-10s",
            "collapse",
            "demo",
            "retail-stall",
            "peak",
            "peak-retail",
            "peak-10s",
            "peak-zone-loss",
            "peak-connected",
            "gateway-loss",
            "frozen-fleet",
            "lockstep",
            "overload",
            "steady",
            "doubling",
            "slower-for-good",
            "hot-merchant",
            "flash-sale",
            "marketplace",
            "limited-product",
            "grey-node",
            "slow-leader",
            "silent-gateway",
            "all-gateways-silent",
            "store-failover",
            "power-loss",
            "rebuild",
            "growth",
            "grow-and-shrink",
            "resize",
            "lost-replica",
            "partition",
            "zone-loss",
            "cold-restart",
            "rolling-restart",
            "repeated-stalls",
            "rude-crowd",
            "shared-budget",
            "supervised",
            "supervised-naively",
            "staircase",
            "waiting-shoppers",
            "all-waiting-10s",
            "half-waiting-10s",
            "stock-clients",
            "balanced-clients",
            "mixed-crowd",
            "late-gateway",
            "stall-then-growth",
            "flash-crowd",
            "quiet-then-busy",
            "sale-after-a-lull",
            "growing-bursts",
            "catalog-import",
            "history-readers",
            "pause-then-reads",
            "starved-machine",
            "dark-zone",
            "three-sites",
            "flapping-link",
            "chaos");

    /** Shoppers' waits are taken over this long after a fault. It also covers recovery: 15 s, and 10 s of proof. */
    private static final Duration FULL_TAIL = Duration.ofSeconds(30);

    private static final Duration SHORTEST_TAIL = Duration.ofSeconds(12);

    /** The store is still being compiled after 15 s, and then costs half as much again as when capacity was measured. */
    private static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(15);

    private static final double OVERLOAD = 1.5;

    private ScenarioReader() {}

    /**
     * Reads and checks a whole scenario.
     *
     * @param nameOrFile a shipped scenario, or else a file
     * @param chosen replaces the scenario's own topology
     * @param severalMachines whether this machine plays only its own part
     */
    public static Scenario read(String nameOrFile, @Nullable Topology chosen, long seed, boolean severalMachines)
            throws IOException {
        YamlMap root = sections(document(nameOrFile));
        Topology topology = adjusted(chosen != null ? chosen : topology(root), root, severalMachines);
        List<FaultPlan> faults = new FaultReader(topology, severalMachines).read(root, seed);
        Duration duration = duration(root, faults);
        Rates nominal = Rates.nominal();
        Workload workload = new WorkloadReader(nominal).read(root, seed, duration);
        ThresholdReader.read(root, workload, faults, nominal, topology.shards());
        return new Scenario(
                Path.of(nameOrFile).getFileName().toString().replaceFirst("\\.ya?ml$", ""),
                topology,
                root.optional("warm_up").map(YamlValue::asDuration).orElse(DEFAULT_WARM_UP),
                duration,
                capacity -> new WorkloadReader(new Rates(capacity)).read(root, seed, duration),
                nominal.usedCapacity(),
                faults,
                capacity -> ThresholdReader.read(root, workload, faults, new Rates(capacity), topology.shards()),
                root.optional("expects_refusals").map(YamlValue::asBoolean).orElse(false),
                root.optional("supervisor").map(ScenarioReader::supervision),
                root.optional("autoscaler").map(ScenarioReader::scaling));
    }

    /** The requests of a named mix, or of a scenario, for measuring capacity. */
    public static Workload mix(String mixOrScenario) throws IOException {
        return mix(mixOrScenario, Rates.nominal());
    }

    /** Whether its streams rise to well over capacity, whatever that is. */
    public static boolean overloads(String mixOrScenario) throws IOException {
        double more = mix(mixOrScenario, new Rates(2_000)).peakPerSecond()
                - mix(mixOrScenario, new Rates(1_000)).peakPerSecond();
        return more / 1_000 > OVERLOAD;
    }

    private static Workload mix(String mixOrScenario, Rates rates) throws IOException {
        YamlValue document = List.of("checkout", "retail", "marketplace").contains(mixOrScenario)
                ? Yaml.parse("--mix", """
                        # Too many shoppers and products for any cache.
                        market: {merchants: 50_000, products_per_merchant: 20}
                        populations: {shoppers: {devices: 2_000_000}}
                        streams: {%s: {mix: %<s, rate: 100%%}}
                        """.formatted(mixOrScenario))
                : document(mixOrScenario);
        return new WorkloadReader(rates).read(sections(document), 1, FULL_TAIL);
    }

    private static YamlMap sections(YamlValue document) {
        return document.asMap(
                "topology",
                "retry_share",
                "warm_up",
                "duration",
                "market",
                "populations",
                "streams",
                "faults",
                "chaos",
                "thresholds",
                "expects_refusals",
                "supervisor",
                "autoscaler");
    }

    private static YamlValue document(String nameOrFile) throws IOException {
        if (SHIPPED.contains(nameOrFile)) {
            String file = nameOrFile + ".yaml";
            try (InputStream in = requireNonNull(ScenarioReader.class.getResourceAsStream("/scenarios/" + file))) {
                return Yaml.read(file, in);
            }
        }
        if (!Files.exists(Path.of(nameOrFile))) {
            throw new InputException("'%s' is neither a file nor one of the shipped scenarios: %s"
                    .formatted(nameOrFile, String.join(", ", SHIPPED)));
        }
        return Yaml.read(Path.of(nameOrFile));
    }

    private static Topology topology(YamlMap root) {
        Optional<YamlValue> named = root.optional("topology");
        String name = named.map(YamlValue::asString).orElse("small");
        try {
            return Topology.load(name);
        } catch (InputException e) {
            throw named.orElseThrow(() -> e).error(String.valueOf(e.getMessage()));
        }
    }

    private static Topology adjusted(Topology topology, YamlMap root, boolean severalMachines) {
        for (String key : List.of("retry_share", "supervisor", "autoscaler")) {
            if (severalMachines && root.has(key)) {
                throw root.required(key).error("works on one machine only");
            }
        }
        Topology adjusted = topology;
        Optional<YamlMap> shares =
                root.optional("retry_share").map(value -> value.asMap("gateway", "pricing", "ledger", "store"));
        for (Tier tier : Tier.values()) {
            TierPlan plan = topology.tier(tier);
            if (root.has("autoscaler") && (tier == Tier.PRICING || tier == Tier.LEDGER)) {
                plan = plan.withNodes(plan.nodes(), Math.max(plan.spare(), plan.nodes()));
            }
            double share = shares.flatMap(map -> map.optional(tier.label()))
                    .map(value -> value.asDouble(0, RetryBudget.MAX_SHARE))
                    .orElse(plan.retryShare());
            adjusted = adjusted.withTier(tier, plan.withRetryShare(share));
        }
        return adjusted;
    }

    private static Duration duration(YamlMap root, List<FaultPlan> faults) {
        Duration lastEnd = Scenario.lastEnd(faults);
        if (!faults.isEmpty() && !root.has("duration")) {
            return lastEnd.plus(FULL_TAIL);
        }
        Duration duration = root.required("duration").asDuration();
        Duration shortest = faults.isEmpty() ? Duration.ofSeconds(1) : lastEnd.plus(SHORTEST_TAIL);
        if (duration.compareTo(shortest) < 0 || duration.toHours() >= 24) {
            throw root.required("duration")
                    .error("must be from %ss to 24h%s"
                            .formatted(
                                    shortest.toMillis() / 1e3,
                                    faults.isEmpty()
                                            ? ""
                                            : ", since recovery is judged over 10s after the last fault"));
        }
        return duration;
    }

    private static Scenario.Supervision supervision(YamlValue value) {
        YamlMap map = value.asMap("signals", "every", "failures");
        return new Scenario.Supervision(
                map.required("signals").asEnum(Signals.class),
                period(map, Duration.ofSeconds(2)),
                map.optional("failures").map(failures -> failures.asInt(1, 100)).orElse(3));
    }

    private static Scenario.Scaling scaling(YamlValue value) {
        YamlMap map = value.asMap("signals", "every");
        return new Scenario.Scaling(map.required("signals").asEnum(Signals.class), period(map, Duration.ofSeconds(3)));
    }

    private static Duration period(YamlMap map, Duration standard) {
        Duration every = map.optional("every").map(YamlValue::asDuration).orElse(standard);
        if (every.toSeconds() < 1) {
            throw map.required("every").error("must be at least 1s");
        }
        return every;
    }
}
