package dev.tallowpay.cluster.topology;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.node.config.SharedSettings;
import dev.tallowpay.node.config.TracingSettings;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.archive.ArchiveSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster is made of: the contents of a topology file.
 *
 * @param basePort the first of the cluster's ports; if absent, free ports are found
 * @param tls whether gateways serve HTTPS and nodes speak mutual TLS
 * @param publicAdmin whether admin ports listen on the host's address in place of loopback
 * @param gatewayCertificate the user's own, in place of one from the cluster's authority
 * @param sameGatewayPort whether the first gateway at every address listens on the base port
 */
public record Topology(
        String name,
        Map<Tier, TierPlan> tiers,
        long openingCredit,
        List<Host> hosts,
        OptionalInt basePort,
        boolean tls,
        boolean publicAdmin,
        @Nullable KeyFiles gatewayCertificate,
        Access access,
        Resilience resilience,
        CatchUp catchUp,
        Optional<ArchiveSettings> archive,
        Optional<TracingSettings> tracing,
        boolean sameGatewayPort) {
    /** How fast first attempts that have waited leave a gateway. */
    public enum CatchUp {
        PACED,
        CAPACITY;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static final List<String> SHIPPED =
            List.of("tiny", "small", "compact", "tallowpay", "thousand", "fleet", "connected", "sites");

    private static final int MOST_CONTROL_MEMBERS = 5;

    /** Reads a shipped topology by its name, or else a file. */
    public static Topology load(String nameOrFile) {
        return TopologyReader.load(nameOrFile, Runtime.getRuntime().availableProcessors());
    }

    /** Reads what a command has recorded. It may have two store hosts, which an earlier release could leave. */
    public static Topology loadRecorded(Path file) {
        return TopologyReader.loadRecorded(file, Runtime.getRuntime().availableProcessors());
    }

    public TierPlan tier(Tier tier) {
        return Objects.requireNonNull(tiers.get(tier));
    }

    public int shards() {
        return tier(Tier.STORE).nodes() / resilience.replicas();
    }

    /** With so many nodes in these tiers, beside their spares. */
    public Topology withNodes(Map<Tier, Integer> nodes) {
        Map<Tier, TierPlan> changed = new EnumMap<>(tiers);
        nodes.forEach((tier, count) ->
                changed.put(tier, tier(tier).withNodes(count, tier(tier).spare())));
        return with(changed, hosts, gatewayCertificate, shared());
    }

    public Topology withTier(Tier tier, TierPlan plan) {
        Map<Tier, TierPlan> changed = new EnumMap<>(tiers);
        changed.put(tier, plan);
        return with(changed, hosts, gatewayCertificate, shared());
    }

    /** The tier keeps its size, and its nodes are launched as the other topology says. */
    public Topology withSettingsOf(Topology other, Tier tier) {
        Topology next = withTier(
                tier, other.tier(tier).withNodes(tier(tier).nodes(), tier(tier).spare()));
        return tier == Tier.GATEWAY && tls == other.tls ? next.withGatewayCertificate(other.gatewayCertificate) : next;
    }

    /** Gives each slot a loopback address of its own, so that a packet filter can tell the nodes apart. */
    public Topology withAddressPerNode() {
        List<Host> own = new ArrayList<>();
        for (Tier tier : Tier.values()) {
            for (int index = 0; index < tier(tier).slots(); index++) {
                String address = "127.%s.%s.%s".formatted(1 + tier.ordinal(), index / 250, 1 + index % 250);
                int place = tier == Tier.STORE ? index % resilience.replicas() : index;
                own.add(new Host(
                        tier.label() + "-" + index, address, Set.of(tier), Integer.toString(place % Host.ZONES)));
            }
        }
        return withHosts(own);
    }

    public Topology withHosts(List<Host> next) {
        return with(tiers, next, gatewayCertificate, shared());
    }

    public Topology withGatewayCertificate(@Nullable KeyFiles files) {
        return with(tiers, hosts, files, shared());
    }

    public Topology withoutIssuers() {
        return withAccess(new Access(List.of(), access.corsOrigins(), access.limits(), access.requiresOffers()));
    }

    /** It requires offers if either does, and has the other's limits for the callers that it does not name itself. */
    public Topology withGuardsOf(Access other) {
        Map<String, Integer> limits = new HashMap<>(other.limits());
        limits.putAll(access.limits());
        return withAccess(new Access(
                access.issuers(), access.corsOrigins(), limits, access.requiresOffers() || other.requiresOffers()));
    }

    public Topology withAccess(Access next) {
        return withShared(new SharedSettings(next, catchUp.label(), tracing));
    }

    public SharedSettings shared() {
        return new SharedSettings(access, catchUp.label(), tracing);
    }

    public Topology withShared(SharedSettings shared) {
        return with(tiers, hosts, gatewayCertificate, shared);
    }

    private Topology with(
            Map<Tier, TierPlan> tiers, List<Host> hosts, @Nullable KeyFiles gatewayCertificate, SharedSettings shared) {
        return new Topology(
                name,
                tiers,
                openingCredit,
                hosts,
                basePort,
                tls,
                publicAdmin,
                gatewayCertificate,
                shared.access(),
                resilience,
                CatchUp.valueOf(shared.catchUp().toUpperCase(Locale.ROOT)),
                archive,
                shared.tracing(),
                sameGatewayPort);
    }

    /** Whether the two have the same nodes and hosts, whatever their settings. */
    public boolean hasShapeOf(Topology other) {
        return hosts.equals(other.hosts)
                && resilience.replicas() == other.resilience.replicas()
                && Stream.of(Tier.values())
                        .allMatch(tier -> tier(tier).nodes() == other.tier(tier).nodes()
                                && tier(tier).spare() == other.tier(tier).spare());
    }

    /** For hosts that are yet to be put in force. Names that all stand for one machine are plainly one store host. */
    public void requireStoreHostsApart() {
        Map<String, List<String>> byAddress = hosts.stream()
                .filter(host -> host.tiers().contains(Tier.STORE) && !host.isLoopback())
                .collect(Collectors.groupingBy(
                        host -> host.address().toLowerCase(Locale.ROOT),
                        Collectors.mapping(Host::name, Collectors.toList())));
        byAddress.forEach((address, names) -> {
            if (names.size() > 1 && byAddress.size() > 1) {
                throw new InputException("store hosts %s are all at %s, so one machine could hold a group's majority"
                        .formatted(names, address));
            }
        });
    }

    /** One for each gateway, and two for each slot, host and member of the control group. */
    public int portCount() {
        int slots =
                Stream.of(Tier.values()).mapToInt(tier -> tier(tier).slots()).sum();
        return tier(Tier.GATEWAY).slots() + 2 * (slots + hosts.size() + Math.min(hosts.size(), MOST_CONTROL_MEMBERS));
    }

    /** As YAML, with every size and default spelled out. */
    public String text() {
        return TopologyWriter.write(this);
    }
}
