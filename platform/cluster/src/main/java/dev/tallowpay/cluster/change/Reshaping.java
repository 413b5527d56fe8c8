package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.PortNumbers;
import dev.tallowpay.cluster.layout.Ports;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.layout.TopologySpec;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.remote.Census;
import dev.tallowpay.cluster.remote.Copies;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.archive.ArchiveSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives the control group a topology, and waits until the whole cluster has its shape. */
public record Reshaping(Cluster cluster, Topology topology, Consumer<String> progress) {
    /** Changes nothing if it would move slots while a group is known to have lost history. */
    public void run() {
        run(true);
    }

    /** For a topology that the store needs to deal with a loss. If there is one, only the change of groups waits. */
    public void runEvenAfterALoss() {
        run(false);
    }

    private void run(boolean needsHistory) {
        Copies.refuse(cluster);
        try (Watch watch = new Watch(cluster, progress)) {
            if (cluster.folder().hasRunNodes()) {
                new Launching(cluster)
                        .launchUnlessHeld(daemon -> !(daemon instanceof Slot slot) || slot.startsWithCluster());
            }
            Response status = watch.requireLeader();
            Topology before = cluster.topology();
            Limits.checkRunning(cluster, topology, status);
            CertificateTrial.run(cluster, topology);
            if (needsHistory && topology.shards() != cluster.layout().groups().size()) {
                new Census(cluster).requireHistory();
            }
            try (Ports.Lease ports = portsForNewNodes(before)) {
                carryOut(watch, status.getState(), ports.basePort());
            }
            awaitDepartures();
            noteLaterEffects(before);
        }
    }

    private void carryOut(Watch watch, ClusterState before, int basePort) {
        String text = cluster.folder().topologies().portableText(topology);

        Spec spec = before.getSpec().getSettings().equals(text)
                ? Specs.withAllSettings(before.getSpec())
                : TopologySpec.of(topology, text, before, basePort);
        try {
            watch.run(admin -> admin.apply(spec, before.getSpecVersion()), status -> {
                failOnALoss(status, text);
                return false;
            });
        } catch (InputException e) {
            if (cluster.view().getSpecVersion() == before.getSpecVersion()) {
                throw e;
            }
            if (!cluster.view().getSpec().getSettings().equals(text)) {
                throw new ClusterException("the change is not finished: " + e.getMessage());
            }
            // The same command on another host was first, with other ports.
            carryOut(watch, cluster.view(), basePort);
        }
    }

    /** A group may learn of its loss only from the topology, if that names the archive's new place. */
    private static void failOnALoss(Response status, String settings) {
        if (status.getState().getSpec().getSettings().equals(settings)) {
            Progress.lossInTheWay(status).ifPresent(group -> {
                throw new ClusterException(
                        "Store group %s has lost history, and takes no writes. Put its newest data back, or run 'accept-loss'. The topology is taken, and the change of store groups then goes on by itself."
                                .formatted(group));
            });
        }
    }

    /** Without a {@code base_port}, another cluster may have taken the ports that follow this one's. */
    private Ports.Lease portsForNewNodes(Topology before) {
        return topology.basePort().isPresent() || topology.hasShapeOf(before)
                ? new Ports.Lease(
                        topology.basePort().orElse(cluster.view().getSpec().getBasePort()), List.of())
                : Ports.leaseAvoiding(topology.portCount(), PortNumbers.used(cluster.view()));
    }

    private void awaitDepartures() {
        Processes processes = new Processes(cluster.folder());
        Set<Integer> kept =
                cluster.view().getNodesList().stream().map(Node::getId).collect(Collectors.toSet());
        processes.runningIds().stream()
                .filter(id -> id < cluster.view().getNextId() && !kept.contains(id))
                .forEach(processes::terminate);
        List<Path> used = cluster.localSlots().stream().map(cluster::dataDir).toList();
        cluster.folder().list(cluster.dir(), "store-*").stream()
                .filter(data -> !used.contains(data) && Files.exists(data.resolve("log")))
                .sorted()
                .forEach(data -> progress.accept("No node uses " + data + " any more"));
    }

    private void noteLaterEffects(Topology before) {
        if (Stream.of(Tier.values())
                .anyMatch(tier -> !before.tier(tier)
                        .withNodes(0, 0)
                        .equals(topology.tier(tier).withNodes(0, 0)))) {
            progress.accept("Nodes that were running get their new settings when they next start");
        }
        if (before.archive().isPresent()
                && !before.archive()
                        .map(ArchiveSettings::location)
                        .equals(topology.archive().map(ArchiveSettings::location))) {
            progress.accept(
                    "If the archive is in a new place, copy all objects there: old history is looked for nowhere else");
        }
        if (before.catchUp() != topology.catchUp()) {
            progress.accept("Gateways that were running keep their old catch_up until you restart them");
        }
    }
}
