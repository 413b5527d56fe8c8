package dev.tallowpay.cluster.layout;

import dev.tallowpay.cluster.topology.Resilience;
import dev.tallowpay.cluster.topology.TierPlan;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.node.config.SharedSettings;
import dev.tallowpay.rpc.Tier;
import java.util.Optional;

/** Puts a topology in the control group's terms. */
public final class TopologySpec {
    private TopologySpec() {}

    /**
     * A host that the view knows keeps its agent's port.
     *
     * @param text the topology as each host is to record it
     * @param basePort where the ports of new nodes and agents are looked for
     */
    public static Spec of(Topology topology, String text, ClusterState view, int basePort) {
        Resilience resilience = topology.resilience();
        boolean keepsIssuers = topology.access()
                .issuers()
                .containsAll(SharedSettings.of(view).access().issuers());
        Spec.Builder spec = Spec.newBuilder()
                .setReplicas(resilience.replicas())
                .setRepairAfterMillis(resilience.repairAfter().toMillis())
                .setRestart(resilience.restart())
                .setBasePort(basePort)
                .setSameGatewayPort(topology.sameGatewayPort())
                .setOpeningCredit(topology.openingCredit())
                .setSettings(text)
                .setIssuerRemovals(view.getSpec().getIssuerRemovals() + (keepsIssuers ? 0 : 1))
                .putAllNodeSettings(topology.shared().toMap());
        topology.archive().ifPresent(archive -> archive.addTo(spec));
        for (Tier tier : Tier.values()) {
            TierPlan plan = topology.tier(tier);
            spec.addTiersBuilder().setTier(wire(tier)).setNodes(plan.nodes()).setSpare(plan.spare());
        }
        int nextPort =
                PortNumbers.firstFree(view, basePort, 2 * topology.hosts().size());
        for (var host : topology.hosts()) {
            Optional<Host> known =
                    new Cluster(view).host(host.name()).or(() -> renamed(view, topology, host.address(), spec));
            spec.addHostsBuilder()
                    .setName(host.name())
                    .setAddress(host.address())
                    .setZone(host.zone())
                    .setPort(known.map(Host::getPort).orElse(nextPort))
                    .addAllTiers(host.tiers().stream()
                            .sorted()
                            .map(TopologySpec::wire)
                            .toList());
            nextPort += known.isPresent() ? 0 : 2;
        }
        return spec.build();
    }

    /** For the view's topology with more hosts. It leaves each host its own settings of tiers. */
    public static Spec addingHosts(Topology topology, String text, ClusterState view) {
        Spec before = view.getSpec();
        return of(topology, text, view, before.getBasePort()).toBuilder()
                .setAddsHostsTo(before.hasAddsHostsTo() ? before.getAddsHostsTo() : view.getSpecVersion())
                .build();
    }

    /** A host whose name goes while another comes at its address is the same machine. */
    private static Optional<Host> renamed(ClusterState view, Topology topology, String address, Spec.Builder soFar) {
        return view.getHostsList().stream()
                .filter(old -> old.getAddress().equals(address))
                .filter(old ->
                        topology.hosts().stream().noneMatch(kept -> kept.name().equals(old.getName())))
                .filter(old -> soFar.getHostsList().stream().noneMatch(taken -> taken.getPort() == old.getPort()))
                .findFirst();
    }

    private static dev.tallowpay.control.wire.Tier wire(Tier tier) {
        return dev.tallowpay.control.wire.Tier.valueOf(tier.name());
    }
}
