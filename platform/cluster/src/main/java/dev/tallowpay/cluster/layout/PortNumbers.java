package dev.tallowpay.cluster.layout;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Tier;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Numbers a view's ports, and moves them. */
public final class PortNumbers {
    private static final int HIGHEST = 65_535;

    private PortNumbers() {}

    /** One run: the gateways' HTTP ports, and then a link and an admin port for each node, agent and control member. */
    public static ClusterState inOneRun(ClusterState view, int basePort) {
        ClusterState.Builder next = view.toBuilder();
        List<Node.Builder> nodes = next.getNodesBuilderList().stream()
                .sorted(Comparator.comparing(Node.Builder::getTier).thenComparingInt(Node.Builder::getIndex))
                .toList();
        int port = basePort;
        Set<String> withGateway = new HashSet<>();
        for (Node.Builder node : nodes) {
            node.setHttpPort(node.getTier() == Tier.GATEWAY ? port++ : 0);
            if (view.getSpec().getSameGatewayPort()
                    && node.getTier() == Tier.GATEWAY
                    && withGateway.add(new Cluster(view).hostOf(node.build()).getAddress())) {
                node.setHttpPort(basePort);
            }
        }
        for (Node.Builder node : nodes) {
            if (node.getTier() != Tier.CONTROL) {
                node.setLinkPort(port++).setAdminPort(port++);
            }
        }
        for (Host.Builder host : next.getHostsBuilderList()) {
            host.setPort(port);
            port += 2;
            next.getSpecBuilder().getHostsBuilderList().stream()
                    .filter(specified -> specified.getName().equals(host.getName()))
                    .forEach(specified -> specified.setPort(host.getPort()));
        }
        for (Node.Builder node : nodes) {
            if (node.getTier() == Tier.CONTROL) {
                node.setLinkPort(port++).setAdminPort(port++);
            }
        }
        next.getSpecBuilder().setBasePort(basePort);
        return next.build();
    }

    /** Each port keeps its place in the run, so that moving back gives every node the ports that it had. */
    public static ClusterState movedTo(ClusterState view, int basePort) {
        SortedSet<Integer> used = used(view);
        int by = basePort - used.first();
        if (used.last() + by > HIGHEST) {
            throw new InputException(
                    "base_port %s is too high: the nodes' ports would reach %s".formatted(basePort, used.last() + by));
        }
        ClusterState.Builder next = view.toBuilder();
        next.getNodesBuilderList()
                .forEach(node -> node.setLinkPort(node.getLinkPort() + by)
                        .setAdminPort(node.getAdminPort() + by)
                        .setHttpPort(node.getTier() == Tier.GATEWAY ? node.getHttpPort() + by : 0));
        Stream.concat(next.getHostsBuilderList().stream(), next.getSpecBuilder().getHostsBuilderList().stream())
                .forEach(host -> host.setPort(host.getPort() + by));
        next.getSpecBuilder().setBasePort(basePort);
        return next.build();
    }

    public static SortedSet<Integer> used(ClusterState view) {
        SortedSet<Integer> ports = new TreeSet<>();
        view.getHostsList().forEach(host -> ports.addAll(List.of(host.getPort(), Cluster.adminPort(host))));
        view.getNodesList()
                .forEach(node -> ports.addAll(List.of(node.getLinkPort(), node.getAdminPort(), node.getHttpPort())));
        ports.remove(0);
        return ports;
    }

    /** The first of so many in a row that the view does not use. */
    static int firstFree(ClusterState view, int from, int count) {
        SortedSet<Integer> used = used(view);
        return IntStream.iterate(from, port -> port + 1)
                .filter(port -> used.subSet(port, port + count).isEmpty())
                .findFirst()
                .orElseThrow();
    }
}
