package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Host;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.Renaming;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Tier;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/** What a running cluster cannot change to. It is refused before anything has changed. */
final class Limits {
    private Limits() {}

    static void check(Cluster cluster, Topology next) {
        Topology current = cluster.topology();
        if (next.openingCredit() != current.openingCredit()) {
            throw new InputException(
                    "the cluster has opening_credit %s; another would change every balance that has not moved yet"
                            .formatted(current.openingCredit()));
        }
        requireSame("tls", current.tls(), next.tls());
        requireSame("public_admin", current.publicAdmin(), next.publicAdmin());
        int basePort = current.basePort()
                .orElse(cluster.slots(Tier.GATEWAY).getFirst().url().getPort());
        requireSame("base_port", basePort, next.basePort().orElse(basePort));
        checkHosts(cluster, next.hosts());
        cluster.host().flatMap(new Renaming(cluster.map(), next.hosts())::of).ifPresent(name -> {
            throw new InputException("this host is called %1$s in the topology; add --host %1$s".formatted(name));
        });
        Optional<String> stranger = cluster.host()
                .filter(name -> next.hosts().stream().map(Host::name).noneMatch(name::equals));
        if (stranger.isPresent() && !cluster.hasBeenHost(stranger.get())) {
            throw new InputException("no host '" + stranger.get() + "' in the topology");
        }
    }

    static void checkHosts(Cluster cluster, List<Host> hosts) {
        boolean loopback = cluster.topology().hosts().getFirst().isLoopback();
        for (Host host : hosts) {
            requireSame("being on loopback", loopback, host.isLoopback());
            if (new InetSocketAddress(host.address(), 0).isUnresolved()) {
                throw new InputException("host %s: %s cannot be resolved".formatted(host.name(), host.address()));
            }
        }
    }

    /** A holder that has begun to take a seat may vote already, so a plan cannot simply forget it. */
    static void checkSeats(ClusterMap map, ClusterMap planned) {
        for (Posting node : map.arrivals()) {
            if (node.stage() == Stage.INCOMING && planned.postings().stream().noneMatch(node::isSameProcessAs)) {
                throw new InputException(
                        "%s is on its way to host %s; finish that with the earlier topology first, or give it up with 'replace %s'"
                                .formatted(node.name(), node.host(), node.name()));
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
