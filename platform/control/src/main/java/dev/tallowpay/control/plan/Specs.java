package dev.tallowpay.control.plan;

import static dev.tallowpay.control.state.RefusedException.refuseIf;
import static dev.tallowpay.control.state.Timing.SILENCE_NANOS;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.SlotTable;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.control.wire.TierSize;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks a spec, and makes it a cluster's own. The nodes follow later, step by step. */
public final class Specs {
    private static final int MAX_NODES = 4096;
    /** Has room for limits on 500 callers with the longest ids, however they must be escaped. */
    private static final int MAX_SETTINGS_CHARS = 256 << 10;

    private static final int HIGHEST_PORT = 65_535;
    private static final List<Tier> SIZED = List.of(Tier.GATEWAY, Tier.PRICING, Tier.LEDGER, Tier.STORE);

    private Specs() {}

    public static int storeGroups(Cluster cluster) {
        return cluster.size(Tier.STORE).getNodes() / cluster.state().getSpec().getReplicas();
    }

    /** The control group has as many members as its hosts can keep apart, up to five. */
    public static int seats(Cluster cluster, Tier tier) {
        int hosts = cluster.hosts(Tier.CONTROL).size();
        return tier == Tier.STORE ? cluster.state().getSpec().getReplicas() : hosts >= 5 ? 5 : hosts >= 3 ? 3 : 1;
    }

    /** Whether nodes move to even the hosts out. A host that was added for a lost replica must stay free for it. */
    public static boolean evensOut(Cluster cluster) {
        return cluster.state().getApplying() && !cluster.state().getSpec().hasAddsHostsTo();
    }

    /** The same spec as an ordinary one, whose settings of tiers every host takes. */
    public static Spec withAllSettings(Spec spec) {
        return spec.toBuilder().clearAddsHostsTo().build();
    }

    public static void adopt(Draft draft, Spec spec) {
        check(spec);
        if (draft.state().hasSpec()) {
            Spec old = draft.state().getSpec();
            refuseIf(
                    spec.getOpeningCredit() != old.getOpeningCredit(),
                    "the cluster has opening_credit %s; another would change every balance that has not moved yet",
                    old.getOpeningCredit());
            refuseIf(spec.getReplicas() < old.getReplicas(), "store.replicas cannot be lowered");
            int added = storeGroups(new Cluster(ClusterState.newBuilder().setSpec(spec)))
                    - draft.storeGroups(Progress::stays).size();
            refuseIf(
                    draft.state().getNextGroup() + added > SlotTable.SLOTS,
                    "a cluster can found %s store groups in its life, and this one has founded %s",
                    SlotTable.SLOTS,
                    draft.state().getNextGroup());
            if (spec.getIssuerRemovals() > old.getIssuerRemovals()) {
                draft.edit().setIssuerRemovedAt(draft.state().getVersion());
            }
        }
        spec.getHostsList().forEach(host -> rename(draft, spec, host));
        List<Host> former = draft.state().getHostsList().stream()
                .filter(host -> !names(spec).contains(host.getName()))
                .map(host -> host.toBuilder().clearTiers().build())
                .toList();
        List<Host> hosts = Zones.infer(
                spec,
                draft.hosts(Tier.STORE).size(),
                spec.getHostsList().stream()
                        .map(host -> merged(draft, spec, host))
                        .toList());
        draft.edit().clearHosts().addAllHosts(hosts).addAllHosts(former);
        draft.edit().setSpec(spec).setSpecVersion(draft.state().getVersion()).setApplying(true);
    }

    private static void check(Spec spec) {
        refuseIf(spec.getReplicas() != 3 && spec.getReplicas() != 5, "store.replicas is 3 or 5");
        refuseIf(
                spec.getRepairAfterMillis() < Duration.ofNanos(SILENCE_NANOS).toMillis()
                        || spec.getRepairAfterMillis() > Duration.ofDays(365).toMillis(),
                "repair_after is between %s s and a year",
                Duration.ofNanos(SILENCE_NANOS).toSeconds());
        refuseIf(
                spec.getSettings().length() > MAX_SETTINGS_CHARS,
                "the topology has %s characters, and can have %s",
                spec.getSettings().length(),
                MAX_SETTINGS_CHARS);
        refuseIf(spec.getHostsCount() > MAX_NODES, "a cluster has at most %s hosts", MAX_NODES);
        refuseIf(names(spec).size() < spec.getHostsCount(), "two hosts have one name");
        refuseIf(
                spec.getHostsList().stream().map(Cluster::endpoint).distinct().count() < spec.getHostsCount(),
                "two hosts have one address and port");
        for (Host host : spec.getHostsList()) {
            refuseIf(
                    host.getName().isEmpty() || host.getAddress().isEmpty() || !isPort(host.getPort()),
                    "host '%s' needs a name, an address and a port",
                    host.getName());
        }
        refuseIf(
                !spec.getTiersList().stream()
                        .map(TierSize::getTier)
                        .sorted()
                        .toList()
                        .equals(SIZED),
                "each of the four tiers needs one size");
        long total = 0;
        for (TierSize size : spec.getTiersList()) {
            String tier = Cluster.label(size.getTier());
            total += Integer.toUnsignedLong(size.getNodes()) + Integer.toUnsignedLong(size.getSpare());
            refuseIf(size.getNodes() == 0, "the %s tier needs a node", tier);
            refuseIf(!takes(spec, size.getTier()), "no host takes the %s tier", tier);
            refuseIf(
                    size.getTier() == Tier.STORE && size.getNodes() % spec.getReplicas() != 0,
                    "store.nodes must be a multiple of %s",
                    spec.getReplicas());
        }
        refuseIf(total > MAX_NODES, "a cluster has at most %s nodes", MAX_NODES);
        // Each node has up to three ports, and may have a successor.
        refuseIf(
                !isPort(spec.getBasePort())
                        || spec.getBasePort() + 6 * (total + 5) + spec.getHostsCount() > HIGHEST_PORT,
                "base_port %s leaves too few ports",
                spec.getBasePort());
    }

    private static boolean isPort(int port) {
        return port > 0 && port <= HIGHEST_PORT;
    }

    private static boolean takes(Spec spec, Tier tier) {
        return spec.getHostsList().stream().anyMatch(host -> host.getTiersList().contains(tier));
    }

    private static Set<String> names(Spec spec) {
        return spec.getHostsList().stream().map(Host::getName).collect(Collectors.toSet());
    }

    /** A new name at the address of a host that the spec has dropped is that host, and its nodes run on. */
    private static void rename(Draft draft, Spec spec, Host host) {
        List<Host> hosts = draft.state().getHostsList();
        int at = hosts.stream().map(Cluster::endpoint).toList().indexOf(Cluster.endpoint(host));
        if (at >= 0
                && draft.host(host.getName()).isEmpty()
                && !names(spec).contains(hosts.get(at).getName())) {
            Host old = hosts.get(at);
            draft.nodes(node -> node.getHost().equals(old.getName()))
                    .forEach(node -> draft.put(node.toBuilder().setHost(host.getName())));
            draft.edit().setHosts(at, old.toBuilder().setName(host.getName()));
        }
    }

    /** Unless the spec gives it hosts of its own, the control group runs beside the store, where disks last. */
    private static Host merged(Cluster cluster, Spec spec, Host wanted) {
        Host.Builder host = wanted.toBuilder().clearJoined();
        if (!takes(spec, Tier.CONTROL) && wanted.getTiersList().contains(Tier.STORE)) {
            host.addTiers(Tier.CONTROL);
        }
        cluster.host(wanted.getName()).ifPresent(known -> {
            host.setDrained(known.getDrained());
            if (wanted.getZone().isEmpty() && !gainsStore(cluster, known, wanted)) {
                host.setZone(known.getZone());
            }
            if (known.getJoined()) {
                host.setJoined(true)
                        .setAddress(known.getAddress())
                        .setPort(known.getPort())
                        .setSharesDirectory(known.getSharesDirectory());
            }
        });
        return host.build();
    }

    /** Store hosts are dealt to the zones apart from the others. One that is taken back may still have its replicas. */
    private static boolean gainsStore(Cluster cluster, Host known, Host wanted) {
        return wanted.getTiersList().contains(Tier.STORE)
                && !known.getTiersList().contains(Tier.STORE)
                && cluster.nodes(Tier.STORE).stream()
                        .noneMatch(node -> node.getHost().equals(known.getName()));
    }
}
