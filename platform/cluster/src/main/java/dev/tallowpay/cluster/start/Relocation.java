package dev.tallowpay.cluster.start;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Layout;
import dev.tallowpay.cluster.layout.OwnHosts;
import dev.tallowpay.cluster.layout.PortNumbers;
import dev.tallowpay.cluster.layout.Ports;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.stream.Stream;

/**
 * Moves a stopped cluster to other ports or addresses, which its control group cannot decide before it has started there.
 * The result is a view that outranks the group's own state, so it is made only in a folder that is the whole cluster.
 */
public record Relocation(Folder folder) {
    /** The control group may have logged a few versions that no view has. Nobody has acted on those. */
    private static final int LEAP = 1_000;

    /** Empty if no more than addresses change, in a cluster of several hosts. Those tell the control group themselves. */
    Optional<ClusterState> to(Topology topology) {
        ClusterState known = folder.view().newestOfAll().orElseThrow();
        ClusterState view = known.getHostsCount() == 1 ? withOnlyHostOf(topology, known) : known;
        int base = PortNumbers.used(view).first();
        if (!topology.basePort().equals(folder.topologies().inForce().basePort())
                && topology.basePort().orElse(base) != base) {
            if (!isWholeCluster(known)) {
                throw new InputException(
                        "base_port is %s, and cannot change in a cluster of several folders; restore a backup into a folder from 'init'"
                                .formatted(base));
            }
            view = PortNumbers.movedTo(view, topology.basePort().getAsInt());
        }
        return Optional.of(view).filter(moved -> !moved.equals(known)).map(Relocation::outranking);
    }

    /** Claims the cluster's ports, or others if those have been taken. The caller holds the folder's lock. */
    public Ports.Lease claimPorts() {
        ClusterState view = folder.view().newestOfAll().or(folder.view()::plan).orElseThrow();
        SortedSet<Integer> ports = PortNumbers.used(view);
        if (folder.topologies().inForce().basePort().isPresent()
                || !isWholeCluster(view)
                || new Processes(folder).anyRunning()) {
            return new Ports.Lease(ports.first(), List.of());
        }
        return Ports.keep(ports).orElseGet(() -> {
            Ports.Lease lease = Ports.leaseAvoiding(ports.size(), ports);
            ClusterState moved = PortNumbers.inOneRun(view, lease.basePort());
            if (view.hasIdentity()) {
                folder.view().keep(outranking(moved));
            } else {
                folder.view().putPlan(moved);
            }
            return lease;
        });
    }

    /** A folder that has only heard of a cluster on loopback has all of its addresses, but none of its members' data. */
    private boolean isWholeCluster(ClusterState view) {
        if (view.getHostsCount() == 1) {
            return true;
        }
        List<Host> hosts = new Layout(view, folder.topologies().inForce()).hosts();
        return new OwnHosts(folder.host()).among(hosts).size() == hosts.size()
                && (!view.getFounded()
                        || !folder.list(folder.dir(), "control-*").isEmpty());
    }

    /** The only host keeps its name if the topology has that, and otherwise becomes a store host whose address this machine has. */
    private static ClusterState withOnlyHostOf(Topology topology, ClusterState view) {
        String old = view.getHosts(0).getName();
        Host host = Stream.concat(
                        topology.hosts().stream().filter(each -> each.name().equals(old)),
                        topology.hosts().stream()
                                .filter(each ->
                                        each.tiers().contains(Tier.STORE) && OwnHosts.canListenOn(each.address())))
                .findFirst()
                .orElseThrow(
                        () -> new InputException(
                                "this machine has the cluster's data, so a store host of the topology must have one of its addresses"));
        ClusterState.Builder next = view.toBuilder();
        next.getHostsBuilder(0).setName(host.name()).setAddress(host.address());
        next.getSpecBuilder().getHostsBuilder(0).setName(host.name()).setAddress(host.address());
        next.getNodesBuilderList().forEach(node -> node.setHost(host.name()));
        return next.build();
    }

    private static ClusterState outranking(ClusterState view) {
        return view.toBuilder().setVersion(view.getVersion() + LEAP).build();
    }
}
