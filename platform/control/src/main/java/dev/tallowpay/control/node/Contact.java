package dev.tallowpay.control.node;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Tier;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How a process finds the control group.
 *
 * @param join members to ask besides those in its view. With no view, or a very old one, it has nobody else
 * @param addresses by host, an operator's word that overrides the view, for a cluster whose hosts have all moved
 */
public record Contact(List<Endpoint> join, Map<String, String> addresses) {
    public static final Contact BY_VIEW = new Contact(List.of(), Map.of());

    public String address(Host host) {
        return addresses.getOrDefault(host.getName(), host.getAddress());
    }

    public Endpoint endpoint(Cluster cluster, Node node) {
        return cluster.endpoint(node).toBuilder()
                .setAddress(address(cluster.hostOf(node)))
                .build();
    }

    public List<Endpoint> members(ClusterState view) {
        Cluster cluster = new Cluster(view);
        return Stream.concat(cluster.nodes(Tier.CONTROL).stream().map(node -> endpoint(cluster, node)), join.stream())
                .distinct()
                .toList();
    }
}
