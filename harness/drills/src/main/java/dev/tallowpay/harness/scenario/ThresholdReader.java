package dev.tallowpay.harness.scenario;

import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.harness.faults.FaultPlan;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Threshold;
import dev.tallowpay.harness.load.Population;
import dev.tallowpay.harness.load.Stream;
import dev.tallowpay.harness.load.Workload;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the {@code thresholds} section, whose names must refer to the rest of the scenario. */
final class ThresholdReader {
    private ThresholdReader() {}

    static List<Threshold> read(YamlMap root, Workload workload, List<FaultPlan> faults, Rates rates, int storeGroups) {
        return root.optional("thresholds").map(YamlValue::asList).orElse(List.of()).stream()
                .map(value -> threshold(value, root, workload, faults, rates, storeGroups))
                .toList();
    }

    private static Threshold threshold(
            YamlValue value, YamlMap root, Workload workload, List<FaultPlan> faults, Rates rates, int storeGroups) {
        Fields fields = Fields.of(
                value,
                "metric",
                "min",
                "max",
                "stream",
                "population",
                "kind",
                "group",
                "hot_merchant",
                "during",
                "from",
                "to");
        YamlMap map = fields.map();
        Threshold.Metric metric = map.required("metric").asEnum(Threshold.Metric.class);
        requireMeasurable(map, metric, root, faults);
        double durationS = workload.duration().toMillis() / 1e3;
        Double fromS = seconds(map, "from");
        Double toS = seconds(map, "to");
        double end = toS == null ? durationS : toS;
        if (end > durationS || (fromS != null && fromS >= end)) {
            throw map.error("the window must lie within the run's %ss, with 'from' before 'to'".formatted(durationS));
        }
        return fields.build(() -> new Threshold(
                metric,
                bound(map, "min", metric, rates),
                bound(map, "max", metric, rates),
                name(
                        map,
                        "stream",
                        workload.streams().stream().map(Stream::name).toList()),
                name(
                        map,
                        "population",
                        workload.populations().stream().map(Population::name).toList()),
                map.optional("kind").map(Fields::oneOrMore).orElse(List.of()).stream()
                        .map(kind -> kind.asEnum(Kind.class))
                        .collect(Collectors.toSet()),
                map.optional("group").map(Fields::oneOrMore).orElse(List.of()).stream()
                        .map(group -> group.asInt(0, storeGroups - 1))
                        .collect(Collectors.toSet()),
                map.optional("hot_merchant").map(YamlValue::asBoolean).orElse(null),
                name(
                        map,
                        "during",
                        faults.stream().map(FaultPlan::id).distinct().toList()),
                fromS,
                toS));
    }

    private static void requireMeasurable(YamlMap map, Threshold.Metric metric, YamlMap root, List<FaultPlan> faults) {
        String needed = switch (metric) {
            case RECOVERY_S, RECOVERY_999_S, FIRST_ATTEMPT_RECOVERY_S, LATENCY_RECOVERY_S ->
                faults.isEmpty() ? "a fault" : "";
            case RESTARTS -> root.has("supervisor") ? "" : "a supervisor";
            case SCALING_MOVES -> root.has("autoscaler") ? "" : "an autoscaler";
            default -> "";
        };
        if (!needed.isEmpty()) {
            throw map.required("metric").error("can be measured only in a scenario with " + needed);
        }
        List<String> ignored = switch (metric) {
            case RECOVERY_S, RECOVERY_999_S, FIRST_ATTEMPT_RECOVERY_S, LATENCY_RECOVERY_S ->
                List.of("stream", "population", "kind", "group", "hot_merchant", "from", "to");
            case RESTARTS, SCALING_MOVES, MEMORY_GROWTH, SETTLEMENT_LAG_S, ELECTIONS, WORST_SECOND_SHARE ->
                List.of("stream", "population", "kind", "group", "hot_merchant", "from", "to", "during");
            default -> List.of();
        };
        for (String key : ignored) {
            if (map.has(key)) {
                throw map.required(key)
                        .error("does not apply to " + map.required("metric").asString());
            }
        }
    }

    private static @Nullable Double bound(YamlMap map, String key, Threshold.Metric metric, Rates rates) {
        return map.optional(key)
                .map(value -> switch (metric) {
                    case GOODPUT_PER_S -> rates.perSecond(value);
                    case GOOD_SHARE, FINISHED_SHARE, APPLIED_SHARE, REFUSED_SHARE, UNKNOWN_SHARE -> value.asShare();
                    default -> value.asDouble(0, 1e12);
                })
                .orElse(null);
    }

    private static @Nullable Double seconds(YamlMap map, String key) {
        return map.optional(key)
                .map(value -> value.asDuration().toMillis() / 1e3)
                .orElse(null);
    }

    private static @Nullable String name(YamlMap map, String key, List<String> known) {
        if (!map.has(key)) {
            return null;
        }
        YamlValue name = map.required(key);
        if (!known.contains(name.asString())) {
            throw name.error("there is no '%s'; the scenario has %s".formatted(name.asString(), known));
        }
        return name.asString();
    }
}
