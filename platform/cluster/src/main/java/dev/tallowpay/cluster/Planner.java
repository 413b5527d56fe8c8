package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Machine;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** Works out the map for a topology. It depends on nothing but its arguments, so every machine comes to the same. */
public final class Planner {
    private static final Posting.Ports UNNUMBERED = new Posting.Ports(0, 0, 0);

    private Planner() {}

    /** A new cluster's map. Nodes are dealt to hosts in turn, so that a store group is on three of them. */
    static ClusterMap first(Topology topology, int basePort) {
        List<Machine> machines = machines(topology);
        List<Posting> nodes = new ArrayList<>();
        for (Tier tier : Tier.values()) {
            List<Machine> hosts = machines.stream()
                    .filter(host -> host.tiers().contains(tier))
                    .toList();
            TierPlan plan = topology.tier(tier);
            for (int index = 0; index < plan.slots(); index++) {
                nodes.add(newNode(tier, index, hosts.get(index % hosts.size()))
                        .withStage(Stage.LISTED)
                        .withSpare(index >= plan.nodes()));
            }
        }
        return new ClusterMap(1, machines, PortNumbers.all(nodes, basePort), SlotTable.founding(topology.shards()));
    }

    /**
     * The same nodes in force, with the arrivals and leavers that lead to the topology. A map that leads there already is
     * returned as it is.
     *
     * @param freePorts gives the first of so many free ports in a row
     */
    public static ClusterMap plan(ClusterMap map, Topology topology, IntUnaryOperator freePorts) {
        int stores = map.inForce(Tier.STORE).size();
        if (topology.tier(Tier.STORE).slots() < stores) {
            throw new InputException(
                    "the store has %s groups, and groups can only be added; keep at least %s store nodes"
                            .formatted(stores / Roster.REPLICAS, stores));
        }
        List<Machine> machines = machines(topology);
        ClusterMap named = new Renaming(map, topology.hosts()).applied();
        List<Posting> next = new ArrayList<>();
        for (Tier tier : Tier.values()) {
            TierPlan plan = topology.tier(tier);
            List<Posting> inForce = named.inForce(tier);
            List<Posting> intended = named.intended(tier);
            List<Machine> hosts = Dealer.deal(named, tier, machines, plan.slots());
            inForce.stream().skip(plan.slots()).forEach(node -> next.add(node.withStage(Stage.LEAVING)));
            for (int index = 0; index < plan.slots(); index++) {
                Machine host = hosts.get(index);
                boolean spare = index >= plan.nodes();
                Posting current = index < inForce.size() ? inForce.get(index) : null;
                if (current != null) {
                    next.add(current.withStage(Stage.LISTED).withSpare(spare));
                }
                if (current == null || !current.isOn(host)) {
                    Posting fresh =
                            current == null ? newNode(tier, index, host) : moved(current, host, map.version() + 1);
                    next.add(intended.stream()
                            .filter(node -> node.isSameNodeAs(fresh) && node.isOn(host))
                            .findAny()
                            .orElse(fresh)
                            .withSpare(spare));
                }
            }
        }
        return map.with(machines, PortNumbers.missing(next, freePorts), map.slots());
    }

    /** For a stopped cluster, which has no steps to take. A moved replica is the old holder with an empty disk. */
    static ClusterMap atOnce(ClusterMap map, Topology topology, IntUnaryOperator freePorts) {
        ClusterMap planned = plan(map, topology, freePorts);
        List<Posting> nodes = Stream.of(Tier.values())
                .flatMap(tier -> planned.intended(tier).stream())
                .map(node -> node.stage() == Stage.PLANNED
                        ? node.withGeneration(
                                map.inForce(node).map(Posting::generation).orElse(0))
                        : node)
                .map(node -> node.withStage(Stage.LISTED))
                .toList();
        return map.with(planned.machines(), nodes, map.slots());
    }

    /** Gives a store node's seat to a new holder on that host, and forgets every other. */
    public static ClusterMap reseat(ClusterMap map, Map<Posting, Machine> seats, IntUnaryOperator freePorts) {
        List<Posting> next = new ArrayList<>(map.postings());
        seats.forEach((old, host) -> {
            next.removeIf(old::isSameNodeAs);
            int generation = map.version() + 1;
            next.add(
                    old.isOn(host)
                            ? old.withGeneration(generation)
                            : moved(old, host, generation).withStage(Stage.LISTED));
        });
        next.sort(Comparator.comparing(Posting::tier).thenComparingInt(Posting::index));
        return map.with(PortNumbers.missing(next, freePorts));
    }

    /**
     * The map's hosts once these seats have gone to a host of the topology. They gain it, and lose the seats' old hosts if
     * the topology no longer has them. Otherwise the next plan would move the replicas back.
     */
    public static List<Machine> machinesWith(Machine host, ClusterMap map, Set<Posting> seats, Topology topology) {
        List<String> order = topology.hosts().stream().map(Host::name).toList();
        if (seats.isEmpty() || map.machines().contains(host)) {
            return map.machines();
        }
        return Stream.concat(
                        map.machines().stream()
                                .filter(old -> !old.name().equals(host.name()))
                                .filter(old -> order.contains(old.name())
                                        || !host.tiers().containsAll(old.tiers())
                                        || seats.stream().map(Posting::host).noneMatch(old.name()::equals)),
                        Stream.of(host))
                .sorted(Comparator.comparingInt(machine -> order.indexOf(machine.name())))
                .toList();
    }

    private static Posting newNode(Tier tier, int index, Machine host) {
        return new Posting(tier, index, Stage.PLANNED, host.name(), host.address(), UNNUMBERED, 0, false);
    }

    /**
     * It keeps its ports, but for those that the old process may have on the same interface.
     *
     * @param version of the map that this is for, which serves as a generation that has never been used
     */
    private static Posting moved(Posting node, Machine host, int version) {
        Posting.Ports ports = node.address().equals(host.address()) ? UNNUMBERED : node.ports();
        return node.withStage(Stage.PLANNED)
                .withMachine(host)
                .withPorts(Host.of(host).isLoopback() ? new Posting.Ports(ports.link(), 0, ports.http()) : ports)
                .withGeneration(node.tier() == Tier.STORE ? version : 0);
    }

    private static List<Machine> machines(Topology topology) {
        return topology.hosts().stream().map(Host::asMachine).toList();
    }
}
