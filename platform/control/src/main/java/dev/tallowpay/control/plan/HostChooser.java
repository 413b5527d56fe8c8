package dev.tallowpay.control.plan;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Tier;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses hosts for nodes. While a tier has three zones, none holds a majority of a group, and the same goes for hosts.
 * Within that rule a group is spread as widely as it can be, and then the host with the fewest nodes of the tier wins.
 */
public final class HostChooser {
    /** With fewer zones or hosts than this, one of them must hold a majority. */
    static final int ENOUGH = 3;

    private final Cluster cluster;

    public HostChooser(Cluster cluster) {
        this.cluster = cluster;
    }

    public Optional<Host> forNode(Tier tier, Predicate<Host> usable) {
        return cluster.hosts(tier).stream().filter(usable).min(byLoad(tier));
    }

    /** Each zone gets a spare before any gets a second. */
    public Optional<Host> forSpare(Predicate<Host> usable) {
        List<Node> spares = cluster.nodes(node -> node.getTier() == Tier.STORE && node.getSpare());
        return cluster.hosts(Tier.STORE).stream()
                .filter(usable)
                .min(Comparator.comparingLong((Host host) -> spares.stream()
                                .filter(spare -> cluster.hostOf(spare).getZone().equals(host.getZone()))
                                .count())
                        .thenComparing(byLoad(Tier.STORE)));
    }

    public Optional<Host> forSeat(Group group, int seat, Predicate<Host> usable) {
        return cluster.hosts(Cluster.tierOf(group)).stream()
                .filter(usable)
                .filter(host -> allows(group, seat, host))
                .min(Comparator.comparingLong((Host host) -> otherSeats(group, seat, host, Host::getZone))
                        .thenComparingLong(host -> otherSeats(group, seat, host, Host::getName))
                        .thenComparing(byLoad(Cluster.tierOf(group))));
    }

    public boolean allows(Group group, int seat, Host host) {
        return host.getTiersList().contains(Cluster.tierOf(group))
                && leavesAMajorityElsewhere(group, seat, host, Host::getZone)
                && leavesAMajorityElsewhere(group, seat, host, Host::getName);
    }

    /** Whether the replica could move there, and leave its group spread as widely as it is. */
    public boolean spreadsAsWell(Node replica, Host host) {
        Group group = cluster.groupOf(replica);
        int seat = replica.getSeat().getNumber();
        return allows(group, seat, host)
                && Stream.<Function<Host, String>>of(Host::getZone, Host::getName)
                        .allMatch(domain -> otherSeats(group, seat, host, domain)
                                <= otherSeats(group, seat, cluster.hostOf(replica), domain));
    }

    /** By host, the nodes of the tier that it has or is getting. */
    public Map<String, Integer> loads(Tier tier) {
        Map<String, Integer> loads = new HashMap<>();
        cluster.nodes(tier).stream()
                .filter(Cluster::stays)
                .forEach(node -> loads.merge(node.getHost(), 1, Integer::sum));
        return loads;
    }

    public Comparator<Host> byLoad(Tier tier) {
        Map<String, Integer> loads = loads(tier);
        return Comparator.comparingInt(host -> loads.getOrDefault(host.getName(), 0));
    }

    private boolean leavesAMajorityElsewhere(Group group, int seat, Host host, Function<Host, String> domain) {
        long domains = cluster.hosts(Cluster.tierOf(group)).stream()
                .map(domain)
                .distinct()
                .count();
        return domains < ENOUGH || otherSeats(group, seat, host, domain) < Math.max(1, Cluster.minority(group));
    }

    /** A seat that is changing hands counts in both places, since either holder may have its vote. */
    private long otherSeats(Group group, int seat, Host host, Function<Host, String> domain) {
        return cluster.replicas(group.getId()).stream()
                .filter(node -> node.getSeat().getNumber() != seat && node.getStage() != Node.Stage.LOST)
                .filter(node -> domain.apply(cluster.hostOf(node)).equals(domain.apply(host)))
                .map(node -> node.getSeat().getNumber())
                .distinct()
                .count();
    }
}
