package dev.tallowpay.cluster.topology;

import dev.tallowpay.cluster.yaml.Yaml;
import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.control.state.Timing;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.node.config.TracingSettings;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.Tier;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads and checks a topology file. docs/deployment.md describes its keys. */
final class TopologyReader {
    private static final int MAX_NODES = 2_000;
    private static final long MAX_OPENING_CREDIT = 1_000_000_000_000L;
    private static final int DEFAULT_HEAP_MIB = 512;
    private static final Duration DEFAULT_TURN_PAUSE = Duration.ZERO;
    private static final Duration MAX_TURN_PAUSE = Duration.ofMillis(20);
    private static final Duration SOONEST_REPAIR = Duration.ofNanos(Timing.SILENCE_NANOS);
    private static final Duration LATEST_REPAIR = Duration.ofDays(365);
    private static final Pattern CPU_RANGE = Pattern.compile("([0-9]{1,4})(?:-([0-9]{1,4}))?");
    private static final Pattern DNS_NAME =
            Pattern.compile("(?i)(?=.{1,253}$)([a-z0-9]([a-z0-9-]*[a-z0-9])?\\.)*[a-z]([a-z0-9-]*[a-z0-9])?");

    private TopologyReader() {}

    static Topology load(String nameOrFile, int cores) {
        return read(TopologySource.read(nameOrFile), cores);
    }

    static Topology read(TopologySource source, int cores) {
        return read(source.document(), source.file(), cores, TopologyReader::chosenHosts);
    }

    static Topology loadRecorded(Path file, int cores) {
        return read(Yaml.read(file), file, cores, TopologyReader::hosts);
    }

    private static Topology read(YamlValue document, Path file, int cores, Function<YamlValue, List<Host>> readHosts) {
        YamlMap root = document.asMap(
                "name",
                "opening_credit",
                "gateway",
                "pricing",
                "ledger",
                "store",
                "hosts",
                "base_port",
                "tls",
                "public_admin",
                "gateway_certificate",
                "issuers",
                "cors_origins",
                "limits",
                "offers",
                "repair_after",
                "restart",
                "standbys",
                "catch_up",
                "tracing",
                "same_gateway_port",
                "archive");
        Resilience resilience = resilience(root);
        List<Host> hosts = root.optional("hosts").map(readHosts).orElse(List.of(Host.LOCAL));
        boolean loopback = hosts.stream().allMatch(Host::isLoopback);
        Map<Tier, TierPlan> tiers = new EnumMap<>(Tier.class);
        for (Tier tier : Tier.values()) {
            tiers.put(
                    tier,
                    tierPlan(
                            tier,
                            tier == Tier.STORE ? resilience.replicas() : 1,
                            root.required(tier.label()),
                            cores * hosts.size()));
        }
        Topology topology = new Topology(
                root.optional("name")
                        .map(YamlValue::asString)
                        .orElse(String.valueOf(file.getFileName()).replaceFirst("\\.ya?ml$", "")),
                tiers,
                root.optional("opening_credit")
                        .map(value -> value.asLong(0, MAX_OPENING_CREDIT))
                        .orElse(0L),
                hosts,
                root.optional("base_port")
                        .map(value -> OptionalInt.of(value.asInt(1024, 65_535)))
                        .orElse(OptionalInt.empty()),
                root.optional("tls").map(YamlValue::asBoolean).orElse(!loopback || root.has("gateway_certificate")),
                root.optional("public_admin").map(YamlValue::asBoolean).orElse(false),
                root.optional("gateway_certificate")
                        .map(value -> keyFiles(value, file))
                        .orElse(null),
                AccessReader.read(root),
                resilience,
                root.optional("catch_up")
                        .map(value -> value.asEnum(Topology.CatchUp.class))
                        .orElse(Topology.CatchUp.PACED),
                root.optional("archive").flatMap(ArchiveReader::read),
                root.optional("tracing").map(TopologyReader::tracing),
                root.optional("same_gateway_port").map(YamlValue::asBoolean).orElse(false));
        if (!loopback && topology.basePort().isEmpty()) {
            throw root.required("hosts")
                    .error("hosts with addresses of their own need a base_port that all of them agree on");
        }
        if (topology.basePort().orElse(0) + topology.portCount() > 65_536) {
            throw root.required("base_port")
                    .error("leaves no room for this topology's " + topology.portCount() + " ports");
        }
        if (!topology.tls() && topology.gatewayCertificate() != null) {
            throw root.required("tls").error("is false, but there is a gateway_certificate");
        }
        return topology;
    }

    private static TracingSettings tracing(YamlValue value) {
        String expected = "a collector's URL, such as http://collector.example:4318";
        if (!value.isMap()) {
            return new TracingSettings(value.asHttpUrl(expected), TracingSettings.DEFAULT_SAMPLE);
        }
        YamlMap keys = value.asMap("endpoint", "sample");
        return new TracingSettings(
                keys.required("endpoint").asHttpUrl(expected),
                keys.optional("sample").map(YamlValue::asShare).orElse(TracingSettings.DEFAULT_SAMPLE));
    }

    private static Resilience resilience(YamlMap root) {
        YamlValue store = root.required("store");
        Optional<YamlValue> replicas =
                store.isMap() ? tierKeys(Tier.STORE, store).optional("replicas") : Optional.empty();
        return new Resilience(
                replicas.map(TopologyReader::replicas).orElse(Resilience.DEFAULT.replicas()),
                root.optional("repair_after").map(TopologyReader::repairAfter).orElse(Resilience.DEFAULT.repairAfter()),
                root.optional("restart").map(YamlValue::asBoolean).orElse(Resilience.DEFAULT.restart()),
                root.optional("standbys")
                        .map(value -> value.asEnum(Resilience.Standbys.class))
                        .orElse(Resilience.DEFAULT.standbys()));
    }

    private static int replicas(YamlValue value) {
        int replicas = value.asInt(0, MAX_NODES);
        if (replicas != 3 && replicas != 5) {
            throw value.error("expected 3 or 5, found " + replicas);
        }
        return replicas;
    }

    private static Duration repairAfter(YamlValue value) {
        Duration time = value.asDuration();
        if (time.compareTo(SOONEST_REPAIR) < 0 || time.compareTo(LATEST_REPAIR) > 0) {
            throw value.error("must be between " + SOONEST_REPAIR.toSeconds() + "s and a year");
        }
        return time.truncatedTo(ChronoUnit.MILLIS);
    }

    private static YamlMap tierKeys(Tier tier, YamlValue value) {
        List<String> keys = new ArrayList<>(List.of(
                "nodes", "nodes_per_core", "spare", "heap_mib", "retry_share", "turn_pause", "cpus", "jvm_flags"));
        if (tier == Tier.STORE) {
            keys.add("replicas");
        }
        return value.asMap(keys.toArray(String[]::new));
    }

    /** The tier's nodes come in groups of {@code step}. */
    private static TierPlan tierPlan(Tier tier, int step, YamlValue value, int cores) {
        if (!value.isMap()) {
            return new TierPlan(
                    nodes(step, value),
                    0,
                    DEFAULT_HEAP_MIB,
                    RetryBudget.MAX_SHARE,
                    DEFAULT_TURN_PAUSE,
                    List.of(),
                    List.of());
        }
        YamlMap plan = tierKeys(tier, value);
        if (plan.has("nodes") == plan.has("nodes_per_core")) {
            throw plan.error("needs exactly one of nodes and nodes_per_core");
        }

        return new TierPlan(
                plan.optional("nodes_per_core")
                        .map(share -> nodesForCores(step, share, cores))
                        .orElseGet(() -> nodes(step, plan.required("nodes"))),
                plan.optional("spare").map(spare -> spare.asInt(0, MAX_NODES)).orElse(0),
                plan.optional("heap_mib").map(heap -> heap.asInt(32, 31_000)).orElse(DEFAULT_HEAP_MIB),
                plan.optional("retry_share").map(TopologyReader::retryShare).orElse(RetryBudget.MAX_SHARE),
                plan.optional("turn_pause").map(TopologyReader::turnPause).orElse(DEFAULT_TURN_PAUSE),
                plan.optional("cpus").map(TopologyReader::cpus).orElse(List.of()),
                plan.optional("jvm_flags").map(TopologyReader::jvmFlags).orElse(List.of()));
    }

    private static int nodes(int step, YamlValue value) {
        int nodes = value.asInt(1, MAX_NODES);
        if (nodes % step != 0) {
            throw value.error(
                    "store nodes come in groups of %1$s, and %2$s is not a multiple of %1$s".formatted(step, nodes));
        }
        return nodes;
    }

    private static int nodesForCores(int step, YamlValue share, int cores) {
        return step * Math.clamp(Math.round(share.asDouble(0, 32) * cores / step), 1, MAX_NODES / step);
    }

    private static double retryShare(YamlValue value) {
        double share = value.asDouble(0, 1);
        if (share > RetryBudget.MAX_SHARE) {
            throw value.error("may be at most 1/6 (0.166), or attempts could pass 1.2 times organic traffic");
        }
        return share;
    }

    private static Duration turnPause(YamlValue value) {
        Duration pause = value.asDuration();
        if (pause.compareTo(MAX_TURN_PAUSE) > 0) {
            throw value.error("may be at most " + MAX_TURN_PAUSE.toMillis() + "ms");
        }
        return pause;
    }

    private static List<Integer> cpus(YamlValue value) {
        List<Integer> cpus = new ArrayList<>();
        for (String part : value.asString().split(",", -1)) {
            Matcher range = CPU_RANGE.matcher(part.strip());
            int first = range.matches() ? Integer.parseInt(range.group(1)) : -1;
            int last = first >= 0 && range.group(2) != null ? Integer.parseInt(range.group(2)) : first;
            if (first < 0 || last < first) {
                throw value.error("expected CPUs such as \"0-7,16\", found '" + value.asString() + "'");
            }
            IntStream.rangeClosed(first, last).forEach(cpus::add);
        }
        return List.copyOf(cpus);
    }

    private static List<String> jvmFlags(YamlValue value) {
        for (YamlValue flag : value.asList()) {
            if (!flag.asString().startsWith("-")) {
                throw flag.error("expected a flag that begins with '-', found '" + flag.asString() + "'");
            }
        }
        return value.asList().stream().map(YamlValue::asString).toList();
    }

    private static List<Host> hosts(YamlValue value) {
        List<Host> hosts = new ArrayList<>();
        value.asEntries().forEach((name, host) -> hosts.add(host(name, host)));
        for (Tier tier : Tier.values()) {
            if (hosts.stream().noneMatch(host -> host.tiers().contains(tier))) {
                throw value.error("no host takes the " + tier.label() + " tier");
            }
        }
        if (hosts.stream().map(Host::isLoopback).distinct().count() > 1) {
            throw value.error("other machines cannot reach a loopback address; use loopback for all hosts or for none");
        }
        return List.copyOf(hosts);
    }

    private static List<Host> chosenHosts(YamlValue value) {
        List<Host> hosts = hosts(value);
        if (hosts.stream().filter(host -> host.tiers().contains(Tier.STORE)).count() == 2) {
            throw value.error(
                    "two hosts take the store tier, so one would hold a group's majority; use one, or three or more");
        }
        return hosts;
    }

    private static Host host(String name, YamlValue value) {
        if (name.codePoints().anyMatch(Character::isWhitespace)) {
            throw value.error("a host's name cannot have white space in it");
        }
        if (!value.isMap()) {
            return new Host(name, address(value), Host.LOCAL.tiers(), "");
        }
        YamlMap host = value.asMap("address", "tiers", "zone");
        Optional<Set<Tier>> tiers = host.optional("tiers")
                .map(list -> list.asList().stream()
                        .map(tier -> tier.asEnum(Tier.class))
                        .collect(Collectors.toUnmodifiableSet()));
        return new Host(
                name,
                address(host.required("address")),
                tiers.orElse(Host.LOCAL.tiers()),
                host.optional("zone").map(YamlValue::asString).orElse(""));
    }

    private static String address(YamlValue value) {
        String address = value.asString();
        if (DNS_NAME.matcher(address).matches()) {
            return address;
        }
        try {
            InetAddress literal = InetAddress.ofLiteral(address);
            if (literal.isAnyLocalAddress()) {
                throw value.error("peers dial this address, so it cannot be " + address);
            }
            // The JDK would read 10.0.2 as 10.0.0.2.
            if (!address.contains(":")
                    && address.chars().filter(each -> each == '.').count() != 3) {
                throw value.error("expected an IP address of four numbers, found '" + address + "'");
            }
            return literal.getHostAddress();
        } catch (IllegalArgumentException e) {
            throw value.error("expected an IP address or a DNS name, found '" + address + "'");
        }
    }

    private static KeyFiles keyFiles(YamlValue value, Path topologyFile) {
        YamlMap files = value.asMap("chain", "key");
        Path beside = topologyFile.toAbsolutePath();
        return new KeyFiles(
                beside.resolveSibling(files.required("chain").asString()),
                beside.resolveSibling(files.required("key").asString()));
    }
}
