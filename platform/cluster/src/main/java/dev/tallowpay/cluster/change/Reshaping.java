package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.cluster.Conformity;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.cluster.Directory;
import dev.tallowpay.cluster.FreePorts;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.Planner;
import dev.tallowpay.cluster.Rehearsal;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.cluster.grow.Growth;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Changes a running cluster to a topology. The plan goes into the map first, and all that follows is worked out from the
 * map and from what nodes say. So every host runs the same {@link Steps}, each starting its own nodes, and a command that
 * is killed has nothing to undo.
 */
public final class Reshaping {
    private final Cluster cluster;
    private final Topology topology;
    private final Consumer<String> progress;
    private final Directory directory;

    /** @param gone as for {@link Directory} */
    public Reshaping(Cluster cluster, Topology topology, Set<String> gone, Consumer<String> progress) {
        this.cluster = cluster;
        this.topology = topology;
        this.progress = progress;
        this.directory = new Directory(cluster, gone);
    }

    /** Returns when the whole cluster has the topology's shape. */
    public void run() {
        cluster.requireOriginal();
        if (!directory.find()) {
            throw new InputException(
                    "no node of " + cluster.dir() + " answers; 'apply' changes a running cluster, so run 'up' first");
        }
        Limits.check(cluster, topology);
        new Conformity(cluster).requireSupportForChange();
        Rehearsal.ofCertificates(cluster, topology);
        if (topology.shards() > cluster.topology().shards()) {
            Census.ofStores(cluster).requireHistory(_ -> true);
        }
        Topology before = cluster.settings();
        List<Slot> nodesBefore = cluster.slots();
        try (FreePorts ports = new FreePorts(topology)) {
            ClusterMap planned = directory.change(map -> plan(map, ports));
            try {
                carryOut(planned, before, nodesBefore);
            } catch (InputException e) {
                // Bad input means that nothing has changed.
                throw new ClusterException("the change is not finished: " + e.getMessage());
            }
        }

        if (Stream.of(Tier.values())
                .anyMatch(tier -> !before.tier(tier)
                        .withNodes(0, 0)
                        .equals(topology.tier(tier).withNodes(0, 0)))) {
            progress.accept("Nodes that were running get their new settings when they next start");
        }
        if (!before.access().equals(topology.access())) {
            progress.accept(
                    "Gateways that were running keep their old issuers and cors_origins until you restart them");
        }
    }

    private void carryOut(ClusterMap planned, Topology before, List<Slot> nodesBefore) {
        describe(planned);
        cluster.stop(demoted(before));
        cluster.adopt(topology);
        new Steps(cluster, directory, this::requireSamePlan, progress).run();
        List<Posting> kept = cluster.map().postings();
        directory.tell(nodesBefore.stream()
                .filter(slot -> kept.stream().noneMatch(slot.posting()::isSameProcessAs))
                .toList());
        awaitUptake();
        new Departures(cluster, progress).await();
        new Growth(
                        cluster,
                        directory,
                        group -> Census.ofStores(cluster).requireHistory(other -> other == group),
                        progress)
                .run();
        // A plan that was taken back leaves as little to do as one that was carried out.
        directory.change(this::requireSamePlan);
    }

    private void awaitUptake() {
        Consoles consoles = new Consoles(cluster);
        Patience patience = new Patience(progress);
        List<Posting> all = cluster.map().inForce();
        Census first = new Census(cluster, consoles, all);
        Uptake uptake = Uptake.of(cluster.map().version(), first, all);
        List<Posting> nodes = uptake.laggards(first, all);
        while (!nodes.isEmpty()) {
            directory.tell(nodes.stream().map(cluster::slot).toList());
            Census census = new Census(cluster, consoles, nodes);
            nodes = uptake.laggards(census, nodes);
            if (!nodes.isEmpty()) {
                patience.waitFor(
                        nodes.stream()
                                .map(node -> uptake.describe(census, node))
                                .toList(),
                        () -> "Their logs say why. Put that right, and run 'apply' again.");
            }
        }
    }

    private ClusterMap plan(ClusterMap map, FreePorts ports) {
        ClusterMap planned = Planner.plan(map, topology, ports.beside(map));
        Limits.checkSeats(map, planned);
        planned.arrivals().stream()
                .filter(node -> cluster.isLocal(node)
                        && map.postings().stream().noneMatch(other -> FreePorts.handsOver(other, node)))
                .map(cluster::slot)
                .forEach(FreePorts::requireFor);
        return planned;
    }

    private ClusterMap requireSamePlan(ClusterMap map) {
        if (Planner.plan(map, topology, _ -> 0).version() != map.version()) {
            throw new ClusterException(
                    "another command has changed the plan; run 'apply' again, with the same topology on every host");
        }
        return map;
    }

    /** The nodes here that have become spares. */
    private List<Slot> demoted(Topology before) {
        return cluster.localSlots().stream()
                .filter(slot ->
                        slot.spare() && slot.index() < before.tier(slot.tier()).nodes())
                .toList();
    }

    private void describe(ClusterMap map) {
        Map<Boolean, List<Posting>> byMoving = map.arrivals().stream()
                .collect(Collectors.partitioningBy(node -> map.inForce(node).isPresent()));
        describe("add", byMoving.getOrDefault(false, List.of()));
        describe("move", byMoving.getOrDefault(true, List.of()));
        describe(
                "remove",
                map.postings().stream()
                        .filter(node -> node.stage() == Stage.LEAVING)
                        .toList());
    }

    private void describe(String verb, List<Posting> nodes) {
        if (!nodes.isEmpty()) {
            progress.accept("To " + verb + ": " + Patience.names(nodes));
        }
    }
}
