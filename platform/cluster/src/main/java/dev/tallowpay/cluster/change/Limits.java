package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Layout;
import dev.tallowpay.cluster.layout.PortNumbers;
import dev.tallowpay.cluster.layout.TopologySpec;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.archive.ArchiveSettings;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What a cluster cannot change to. It is refused before anything has changed. */
public final class Limits {
    private static final int FIRST_FORMAT_WITH_OFFERS = 7;

    private Limits() {}

    /** An old topology file must not take groups away in passing. It may still call off a group that has yet to begin. */
    public static void checkStopped(ClusterState view, Topology next) {
        checkData(view, next);
        var state = new dev.tallowpay.control.state.Cluster(view);
        int groups = Math.min(Specs.storeGroups(state), new Layout(view, next).groupsThatCanStay());
        if (next.shards() < groups) {
            throw new InputException(
                    "the store has %s groups and this topology has %s, but only 'apply' removes groups. Start the cluster with %s store nodes, and then 'apply' the smaller topology"
                            .formatted(
                                    groups,
                                    next.shards(),
                                    groups * next.resilience().replicas()));
        }
    }

    /** Whether it runs or not. */
    private static void checkData(ClusterState view, Topology next) {
        if (ArchiveSettings.of(view).isPresent() && next.archive().isEmpty()) {
            throw new InputException(
                    "archive cannot be removed, since it may have the only copy of old history; to do without it, restore a backup into a cluster that has none");
        }
        try {
            Specs.adopt(
                    new Draft(view),
                    TopologySpec.of(next, next.text(), view, view.getSpec().getBasePort()));
        } catch (RefusedException e) {
            throw new InputException(e);
        }
    }

    /** @param status the leader's */
    static void checkRunning(Cluster cluster, Topology next, Response status) {
        Topology current = cluster.topology();
        checkData(cluster.view(), next);
        if (!next.access().limits().isEmpty() && current.access().limits().isEmpty()) {
            requireNoEarlierRelease(cluster, "limits");
        }
        if (next.access().requiresOffers() && status.getState().getFormat() < FIRST_FORMAT_WITH_OFFERS) {
            throw new InputException("some node runs a release without offers; upgrade every host first");
        }
        requireSame("tls", current.tls(), next.tls());
        requireSame("public_admin", current.publicAdmin(), next.publicAdmin());
        int basePort =
                current.basePort().orElse(PortNumbers.used(cluster.view()).first());
        requireSame("base_port", basePort, next.basePort().orElse(basePort));
        for (Host host : next.hosts()) {
            requireSame("being on loopback", current.hosts().getFirst().isLoopback(), host.isLoopback());
            if (!current.hosts().contains(host)) {
                checkAddress(host, status);
            }
        }
        cluster.host()
                .filter(name -> Stream.concat(next.hosts().stream(), cluster.layout().hosts().stream())
                        .map(Host::name)
                        .noneMatch(name::equals))
                .filter(name -> !cluster.folder().host().equals(Optional.of(name)))
                .ifPresent(name -> {
                    throw new InputException("no host '" + name + "' in the topology");
                });
    }

    /** For a feature of gateways, agents and the control group that came with the releases which name their build. */
    static void requireNoEarlierRelease(Cluster cluster, String feature) {
        List<Daemon> readers = Stream.of(
                        cluster.slots(Tier.GATEWAY),
                        cluster.layout().agents(),
                        cluster.layout().members())
                .<Daemon>flatMap(List::stream)
                .toList();
        new Consoles(cluster).askAll(readers, Duration.ofSeconds(1), "status").forEach((daemon, facts) -> {
            if (!facts.has("build")) {
                throw new InputException("%s on %s runs a release without %s; upgrade every host first"
                        .formatted(daemon.name(), daemon.host().name(), feature));
            }
        });
    }

    private static void checkAddress(Host host, Response status) {
        if (new InetSocketAddress(host.address(), 0).isUnresolved()) {
            throw new InputException("host %s: %s cannot be resolved".formatted(host.name(), host.address()));
        }
        boolean answers =
                status.getHeardList().stream().anyMatch(agent -> agent.getHost().equals(host.name()));
        for (var known : status.getState().getHostsList()) {
            if (answers
                    && known.getName().equals(host.name())
                    && !known.getAddress().equals(host.address())) {
                throw new InputException(
                        "host %s is running at %s. To give it another address, run 'down' there, and then 'up' with this topology. A new machine can also take over under a new name"
                                .formatted(host.name(), known.getAddress()));
            }
        }
    }

    private static void requireSame(String setting, Object current, Object next) {
        if (!current.equals(next)) {
            throw new InputException("%s cannot change from %s to %s while the cluster runs; that takes 'down' and 'up'"
                    .formatted(setting, current, next));
        }
    }
}
