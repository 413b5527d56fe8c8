package dev.tallowpay.harness.scenario;

import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.harness.faults.Chaos;
import dev.tallowpay.harness.faults.FaultKind;
import dev.tallowpay.harness.faults.FaultKind.Layer;
import dev.tallowpay.harness.faults.FaultPlan;
import dev.tallowpay.harness.faults.FaultPlan.Direction;
import dev.tallowpay.harness.faults.FaultPlan.Link;
import dev.tallowpay.harness.faults.FaultPlan.Severity;
import dev.tallowpay.harness.faults.Target;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Reads the {@code faults} and {@code chaos} sections of a scenario. */
final class FaultReader {
    private static final String PERMANENT = "ever";
    private static final int MOST_NODES = 2_000;
    private static final Duration SHORTEST = Duration.ofMillis(10);

    /** Keeps the second storm of one seed from being the first of the next. */
    private static final long SEED_STRIDE = 1L << 32;

    private final int replicas;
    private final boolean severalMachines;
    private final Set<String> ids = new HashSet<>();

    /** With those that an {@code apply} adds, for the faults that are listed after it. */
    private Topology topology;

    private List<Slot> slots;

    private TargetReader targets;

    FaultReader(Topology topology, boolean severalMachines) {
        this.topology = topology;
        this.slots = FirstLayout.slots(topology);
        this.replicas = topology.resilience().replicas();
        this.targets = new TargetReader(slots, severalMachines);
        this.severalMachines = severalMachines;
    }

    /** Every fault and pulse, in the order in which they start. */
    List<FaultPlan> read(YamlMap scenario, long seed) {
        List<FaultPlan> plans = new ArrayList<>();
        for (YamlValue fault :
                scenario.optional("faults").map(YamlValue::asList).orElse(List.of())) {
            plans.addAll(fault(fault));
        }
        List<YamlValue> storms =
                scenario.optional("chaos").map(YamlValue::asList).orElse(List.of());
        for (int i = 0; i < storms.size(); i++) {
            plans.addAll(storm(storms.get(i), i, seed));
        }
        plans.sort(Comparator.comparing(FaultPlan::at));
        return plans;
    }

    private List<FaultPlan> fault(YamlValue value) {
        YamlMap map = value.asMap(
                "id",
                "kind",
                "target",
                "at",
                "for",
                "repeat",
                "delay",
                "step",
                "cpu",
                "nodes",
                "peer",
                "direction",
                "external");
        boolean external = map.optional("external").map(YamlValue::asBoolean).orElse(false);
        FaultKind kind = external ? map.required("kind").asEnum(FaultKind.class) : kind(map.required("kind"));
        String id = unique(map, map.optional("id").map(YamlValue::asString).orElse(kind.label()));
        Target target = kind == FaultKind.APPLY ? apply(map) : targets.read(map.required("target"));
        if (!external
                && (kind.layer() == Layer.DISK || kind == FaultKind.REPLACE)
                && target.candidates(slots).stream().anyMatch(slot -> slot.tier() != Tier.STORE)) {
            throw map.required("target").error("only store nodes have a disk; add 'tier: store'");
        }
        if (kind == FaultKind.DRAIN) {
            map.required("target").asMap("host").required("host");
        }
        Duration at = start(map.required("at"));
        Optional<Duration> length = length(map.required("for"), kind);
        Severity severity = severity(map, kind);
        Link link = link(map, kind);
        if (!map.has("repeat")) {
            return List.of(new FaultPlan(id, kind, target, at, length, severity, link, external));
        }
        YamlMap repeat = map.required("repeat").asMap("times", "every");
        Duration every = repeat.required("every").asDuration();
        if (length.isEmpty() || every.compareTo(length.get()) <= 0) {
            throw repeat.required("every").error("must be longer than the fault");
        }
        return IntStream.range(0, repeat.required("times").asInt(2, 1_000))
                .mapToObj(i -> new FaultPlan(
                        id, kind, target, at.plus(every.multipliedBy(i)), length, severity, link, external))
                .toList();
    }

    private Target apply(YamlMap map) {
        only(map, "target", FaultKind.APPLY, false);
        only(map, "repeat", FaultKind.APPLY, false);
        topology = topology.withNodes(nodes(map.required("nodes")));
        slots = FirstLayout.slots(topology);
        targets = new TargetReader(slots, severalMachines);
        return Target.ALL;
    }

    /** The load knows only the gateways that it began with. */
    private Map<Tier, Integer> nodes(YamlValue value) {
        YamlMap sizes = value.asMap("pricing", "ledger", "store");
        Map<Tier, Integer> nodes = new EnumMap<>(Tier.class);
        for (Tier tier : List.of(Tier.PRICING, Tier.LEDGER, Tier.STORE)) {
            sizes.optional(tier.label()).ifPresent(size -> nodes.put(tier, size.asInt(1, MOST_NODES)));
        }
        if (nodes.getOrDefault(Tier.STORE, 0) % replicas != 0) {
            throw sizes.required("store").error("store nodes come in groups of " + replicas);
        }
        return nodes;
    }

    private List<FaultPlan> storm(YamlValue value, int position, long runSeed) {
        YamlMap map = value.asMap("id", "seed", "at", "for", "faults", "kinds");
        Set<FaultKind> kinds = EnumSet.allOf(FaultKind.class);
        kinds.removeIf(kind -> kind.layer() == Layer.SHAPE || (severalMachines && kind.layer() == Layer.NETWORK));
        if (map.has("kinds")) {
            kinds.retainAll(
                    map.required("kinds").asList().stream().map(this::kind).toList());
        }
        Duration length = map.required("for").asDuration();
        if (length.toSeconds() < 1 || kinds.isEmpty()) {
            throw map.error("a storm needs at least 1s and one kind of fault");
        }
        int faults = map.optional("faults")
                .map(count -> count.asInt(1, Tier.values().length))
                .orElse(3);
        String id = unique(map, map.optional("id").map(YamlValue::asString).orElse("storm" + (position + 1)));
        long seed =
                map.optional("seed").map(own -> own.asLong(0, Long.MAX_VALUE)).orElse(runSeed + position * SEED_STRIDE);
        return new Chaos(start(map.required("at")), length, faults, kinds).draw(id, new SplittableRandom(seed));
    }

    private String unique(YamlMap map, String id) {
        if (!ids.add(id)) {
            throw map.error("two faults are called '" + id + "'; give each its own id");
        }
        return id;
    }

    private FaultKind kind(YamlValue value) {
        FaultKind kind = value.asEnum(FaultKind.class);
        if (severalMachines && kind.layer() == Layer.NETWORK) {
            throw value.error("the harness leaves the network between machines alone; "
                    + "inflict this fault yourself and mark it 'external: true'");
        }
        return kind;
    }

    private static Duration start(YamlValue value) {
        Duration at = value.asDuration();
        if (at.toSeconds() < 2) {
            throw value.error("must be at least 2s, to leave time for a baseline");
        }
        return at;
    }

    private static Optional<Duration> length(YamlValue value, FaultKind kind) {
        if (value.asString().equals(PERMANENT)) {
            if (kind == FaultKind.ROLLING_RESTART) {
                throw value.error("a rolling restart cannot last for ever");
            }
            return Optional.empty();
        }
        if (value.asDuration().compareTo(SHORTEST) < 0) {
            throw value.error("must be at least 10ms, or 'ever'");
        }
        return Optional.of(value.asDuration());
    }

    private Severity severity(YamlMap map, FaultKind kind) {
        return new Severity(
                only(map, "delay", kind, kind == FaultKind.DELAY || kind == FaultKind.SLOW_SYNC)
                        .map(YamlValue::asDuration)
                        .orElse(Severity.DEFAULT.delay()),
                only(map, "step", kind, kind == FaultKind.CLOCK_STEP)
                        .map(FaultReader::step)
                        .orElse(Severity.DEFAULT.clockStep()),
                only(map, "cpu", kind, kind == FaultKind.CPU_STARVATION)
                        .map(share -> share.asDouble(0.01, 0.95))
                        .orElse(Severity.DEFAULT.cpuShare()),
                only(map, "nodes", kind, kind == FaultKind.APPLY)
                        .map(this::nodes)
                        .orElse(Map.of()));
    }

    private static Duration step(YamlValue value) {
        if (value.asSignedDuration().isZero()) {
            throw value.error("must not be zero");
        }
        return value.asSignedDuration();
    }

    private Link link(YamlMap map, FaultKind kind) {
        boolean network = kind.layer() == Layer.NETWORK;
        Direction direction = only(map, "direction", kind, network)
                .map(value -> value.asEnum(Direction.class))
                .orElse(Direction.BOTH);
        Optional<YamlValue> peer = only(map, "peer", kind, network);
        if (peer.isEmpty()) {
            return new Link(Link.EVERYONE.nodes(), true, direction);
        }
        if (peer.get().isMap()) {
            Target peers = targets.read(peer.get());
            Target victims = targets.read(map.required("target"));
            if (victims.isFixed() && victims.candidates(slots).containsAll(peers.candidates(slots))) {
                throw peer.get().error("all of these are in the target too, so no link lies between them");
            }
            return new Link(Optional.of(peers), false, direction);
        }
        if (!peer.get().asString().equals("clients")) {
            throw peer.get().error("expected 'clients', or nodes such as {tier: pricing}");
        }
        if (targets.read(map.required("target")).candidates(slots).stream()
                .anyMatch(slot -> slot.tier() != Tier.GATEWAY)) {
            throw peer.get().error("clients talk only to gateways; add 'tier: gateway' to the target");
        }
        return new Link(Optional.empty(), true, direction);
    }

    private static Optional<YamlValue> only(YamlMap map, String key, FaultKind kind, boolean applies) {
        if (map.has(key) && !applies) {
            throw map.required(key).error("does not apply to " + kind.label());
        }
        return map.optional(key);
    }
}
