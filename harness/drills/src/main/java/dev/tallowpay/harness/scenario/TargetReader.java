package dev.tallowpay.harness.scenario;

import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.harness.faults.Target;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads a choice of nodes, and holds it against the topology. */
final class TargetReader {
    private enum Order {
        RANDOM,
        BUSIEST
    }

    private final List<Slot> slots;
    private final boolean severalMachines;

    TargetReader(List<Slot> slots, boolean severalMachines) {
        this.slots = slots;
        this.severalMachines = severalMachines;
    }

    Target read(YamlValue value) {
        YamlMap map = value.asMap("tier", "name", "host", "zone", "group", "owner", "role", "count", "share", "pick");
        Target target = new Target(
                oneOrMore(map, "tier", tier -> tier.asEnum(Tier.class)),
                oneOrMore(map, "name", name -> known(name, Slot::name, "node")),
                oneOrMore(map, "host", host -> known(host, slot -> slot.host().name(), "host")),
                oneOrMore(map, "zone", zone -> zone.asInt(0, Host.ZONES - 1)),
                oneOrMore(map, "group", group -> group.asInt(0, slots.getLast().group())),
                map.optional("owner").map(TargetReader::owner),
                map.optional("role").map(role -> role.asEnum(Target.Role.class)).orElse(Target.Role.ANY),
                pick(map));
        int matching = target.candidates(slots).size();
        if (matching < target.pick().count().orElse(1)) {
            throw value.error(
                    matching == 0 ? "matches no node of this topology" : "matches only " + matching + " nodes");
        }
        if (severalMachines && target.comparesLiveNodes()) {
            throw value.error("no machine can compare the load or roles of all nodes; name a group, zone or host");
        }
        return target;
    }

    private static Target.Pick pick(YamlMap map) {
        if (map.has("count") && map.has("share")) {
            throw map.error("give 'count' or 'share', not both");
        }
        if (map.has("pick") && !map.has("count") && !map.has("share")) {
            throw map.required("pick").error("needs 'count' or 'share'");
        }
        return new Target.Pick(
                map.optional("count")
                        .map(count -> OptionalInt.of(count.asInt(1, 100_000)))
                        .orElse(OptionalInt.empty()),
                map.optional("share").map(TargetReader::share).orElse(1.0),
                map.optional("pick")
                        .map(order -> order.asEnum(Order.class) == Order.BUSIEST)
                        .orElse(false));
    }

    private static double share(YamlValue value) {
        if (value.asShare() == 0) {
            throw value.error("must be above 0");
        }
        return value.asShare();
    }

    private static String owner(YamlValue value) {
        if (!value.asString().matches("(shopper|merchant|operator):.+")) {
            throw value.error("expected shopper:ID, merchant:ID or operator:ID");
        }
        return value.asString();
    }

    private String known(YamlValue value, Function<Slot, String> name, String what) {
        if (slots.stream().map(name).noneMatch(value.asString()::equals)) {
            throw value.error("the topology has no %s '%s'".formatted(what, value.asString()));
        }
        return value.asString();
    }

    private static <T> Set<T> oneOrMore(YamlMap map, String key, Function<YamlValue, T> convert) {
        return map.optional(key).map(Fields::oneOrMore).orElse(List.of()).stream()
                .map(convert)
                .collect(Collectors.toUnmodifiableSet());
    }
}
