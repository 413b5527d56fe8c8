package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives nodes their ports from one run: first the gateways' HTTP ports, then a link and an admin port for each node. */
final class PortNumbers {
    private static final int HIGHEST = 65_535;

    private PortNumbers() {}

    static List<Posting> all(List<Posting> nodes, int basePort) {
        return missing(
                nodes.stream()
                        .map(node -> node.withPorts(new Posting.Ports(0, 0, 0)))
                        .toList(),
                _ -> basePort);
    }

    /** Each port keeps its place in the run, so that moving back gives every node the ports that it had. */
    static List<Posting> movedTo(ClusterMap map, int basePort) {
        int by = basePort - base(map);
        if (used(map).last() + by > HIGHEST) {
            throw new InputException("base_port %s is too high: the nodes' ports would reach %s"
                    .formatted(basePort, used(map).last() + by));
        }
        return map.postings().stream()
                .map(node -> node.withPorts(new Posting.Ports(
                        node.ports().link() + by,
                        node.ports().admin() + by,
                        node.tier() == Tier.GATEWAY ? node.ports().http() + by : 0)))
                .toList();
    }

    /** Fills in the ports that are 0. */
    static List<Posting> missing(List<Posting> nodes, IntUnaryOperator freePorts) {
        int http = (int) nodes.stream().filter(PortNumbers::lacksHttp).count();
        int count = (int) nodes.stream()
                .flatMapToInt(PortNumbers::of)
                .filter(port -> port == 0)
                .count();
        if (count == 0) {
            return nodes;
        }
        int nextHttp = freePorts.applyAsInt(count);
        int next = nextHttp + http;
        List<Posting> numbered = new ArrayList<>();
        for (Posting node : nodes) {
            Posting.Ports ports = node.ports();
            numbered.add(node.withPorts(new Posting.Ports(
                    ports.link() == 0 ? next++ : ports.link(),
                    ports.admin() == 0 ? next++ : ports.admin(),
                    lacksHttp(node) ? nextHttp++ : ports.http())));
        }
        return numbered;
    }

    static SortedSet<Integer> used(ClusterMap map) {
        return map.postings().stream()
                .flatMapToInt(PortNumbers::of)
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The lowest. It is 0 if a folder that is older than the map has lost the record of its ports. */
    static int base(ClusterMap map) {
        return used(map).first();
    }

    static IntStream of(Posting node) {
        Posting.Ports ports = node.ports();
        return node.tier() == Tier.GATEWAY
                ? IntStream.of(ports.link(), ports.admin(), ports.http())
                : IntStream.of(ports.link(), ports.admin());
    }

    private static boolean lacksHttp(Posting node) {
        return node.tier() == Tier.GATEWAY && node.ports().http() == 0;
    }
}
