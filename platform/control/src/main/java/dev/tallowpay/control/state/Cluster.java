package dev.tallowpay.control.state;

import dev.tallowpay.control.wire.ClusterStateOrBuilder;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Seat;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.control.wire.TierSize;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Answers questions about one state of a cluster. */
public class Cluster {
    public static final int CONTROL_GROUP = -1;
    public static final List<Tier> STATELESS_TIERS = List.of(Tier.GATEWAY, Tier.PRICING, Tier.LEDGER);

    private final ClusterStateOrBuilder state;

    public Cluster(ClusterStateOrBuilder state) {
        this.state = state;
    }

    public static String label(Tier tier) {
        return tier.name().toLowerCase(Locale.ROOT);
    }

    public static String name(Node node) {
        return label(node.getTier()) + "-" + node.getIndex();
    }

    public static String name(int group) {
        return group == CONTROL_GROUP ? "the control group" : "store group " + group;
    }

    public static Tier tierOf(Group group) {
        return group.getId() == CONTROL_GROUP ? Tier.CONTROL : Tier.STORE;
    }

    /** How many of its replicas a group can do without. */
    public static int minority(Group group) {
        return (group.getSeats() - 1) / 2;
    }

    /** Whether its seat, if it has one, is still meant for it. */
    public static boolean stays(Node node) {
        return node.getStage() == Node.Stage.STARTING || node.getStage() == Node.Stage.SERVING;
    }

    /** Whether its host's agent starts it. */
    public static boolean shouldRun(Node node) {
        return node.getStage() != Node.Stage.LOST && (!node.getSpare() || node.getTier() == Tier.STORE);
    }

    /** Of its agent. */
    public static int adminPort(Host host) {
        return host.getPort() + 1;
    }

    public static Endpoint endpoint(Host host) {
        return Endpoint.newBuilder()
                .setAddress(host.getAddress())
                .setPort(host.getPort())
                .build();
    }

    public Endpoint endpoint(Node node) {
        return Endpoint.newBuilder()
                .setAddress(hostOf(node).getAddress())
                .setPort(node.getLinkPort())
                .build();
    }

    public ClusterStateOrBuilder state() {
        return state;
    }

    public Optional<Host> host(String name) {
        return state.getHostsList().stream()
                .filter(host -> host.getName().equals(name))
                .findAny();
    }

    public Host hostOf(Node node) {
        return host(node.getHost()).orElseThrow();
    }

    public List<Host> hosts(Tier tier) {
        return state.getHostsList().stream()
                .filter(host -> host.getTiersList().contains(tier))
                .toList();
    }

    /** Whether its host still takes its tier. */
    public boolean isWelcome(Node node) {
        return hostOf(node).getTiersList().contains(node.getTier());
    }

    public boolean isDrained(Node node) {
        return host(node.getHost()).filter(Host::getDrained).isPresent();
    }

    /** Each heartbeat asks this. Nodes are listed as they were added, so one is nearly always found by halves. */
    public Optional<Node> node(int id) {
        for (int low = 0, high = state.getNodesCount(); low < high; ) {
            int middle = (low + high) >>> 1;
            Node node = state.getNodes(middle);
            if (node.getId() == id) {
                return Optional.of(node);
            } else if (node.getId() < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return state.getNodesList().stream().filter(node -> node.getId() == id).findAny();
    }

    public List<Node> nodes(Predicate<Node> wanted) {
        return state.getNodesList().stream().filter(wanted).toList();
    }

    public List<Node> nodes(Tier tier) {
        return nodes(node -> node.getTier() == tier);
    }

    public Optional<Group> group(int id) {
        return state.getGroupsList().stream()
                .filter(group -> group.getId() == id)
                .findAny();
    }

    public Group groupOf(Node replica) {
        return group(replica.getSeat().getGroup()).orElseThrow();
    }

    public List<Group> storeGroups(Predicate<Group> wanted) {
        return state.getGroupsList().stream()
                .filter(group -> group.getId() != CONTROL_GROUP)
                .filter(wanted)
                .toList();
    }

    /** Whether it is a store group that is being added, and has never had a slot. */
    public boolean isUnused(Group group) {
        return group.getStage() == Group.Stage.FOUNDING
                && slots().slotsOf(group.getId()).isEmpty();
    }

    /** The numbers of the store groups that are closing or gone. Each has got all that the others had for it. */
    public List<Integer> formerGroups() {
        BitSet former = new BitSet();
        former.set(0, state.getNextGroup());
        storeGroups(group -> group.getStage() != Group.Stage.CLOSING).forEach(group -> former.clear(group.getId()));
        return former.stream().boxed().toList();
    }

    /** Of the store groups that have begun, by their numbers. */
    public Map<Integer, Group.Stage> storeStages() {
        return storeGroups(group -> group.getStage() != Group.Stage.FOUNDING).stream()
                .collect(Collectors.toMap(Group::getId, Group::getStage));
    }

    /** With those that are coming, leaving or lost. */
    public List<Node> replicas(int group) {
        return nodes(node -> node.hasSeat() && node.getSeat().getGroup() == group);
    }

    /** The latest holder of each seat, by the seat's number. */
    public List<Node> holders(int group) {
        return replicas(group).stream()
                .filter(Cluster::stays)
                .sorted(Comparator.comparingInt(node -> node.getSeat().getNumber()))
                .toList();
    }

    /** All holders of this seat, earlier ones too. */
    public List<Node> holdersOf(Seat seat) {
        return replicas(seat.getGroup()).stream()
                .filter(node -> node.getSeat().getNumber() == seat.getNumber())
                .toList();
    }

    /** Whether it begins its group on an empty disk. */
    public boolean mayBegin(Node replica) {
        Group group = groupOf(replica);
        return group.getStage() == Group.Stage.FOUNDING
                && SeatPlacement.founders(group).contains(replica.getSeat().getReplica());
    }

    public TierSize size(Tier tier) {
        return state.getSpec().getTiersList().stream()
                .filter(size -> size.getTier() == tier)
                .findAny()
                .orElseThrow();
    }

    /** Where the slots are to be. */
    public SlotTable division() {
        return SlotTable.of(state.getDivisionList());
    }

    public SlotTable slots() {
        return SlotTable.of(state.getSlotsList());
    }
}
