package dev.tallowpay.cluster.layout;

import static dev.tallowpay.control.wire.Tier.CONTROL;

import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.folder.Seat;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** A view, with the settings of this machine's folder, as the places that commands work with. */
public final class Layout {
    private final ClusterState view;
    private final Topology settings;
    private final Map<String, String> newAddresses;
    private final Map<String, Host> hosts = new LinkedHashMap<>();
    private final List<Slot> slots = new ArrayList<>();
    private final List<ControlDaemon> members = new ArrayList<>();
    private final List<ControlDaemon> agents = new ArrayList<>();

    public Layout(ClusterState view, Topology settings) {
        this.view = view;
        this.settings = settings;
        newAddresses = newAddresses(view, settings);
        for (var known : view.getHostsList()) {
            Set<Tier> tiers = known.getTiersList().stream()
                    .filter(tier -> tier != CONTROL)
                    .map(tier -> Tier.valueOf(tier.name()))
                    .collect(Collectors.toUnmodifiableSet());
            Host host = new Host(known.getName(), contact().address(known), tiers, known.getZone());
            hosts.put(host.name(), host);
            agents.add(new ControlDaemon(
                    0, ControlDaemon.AGENT, host, known.getPort(), adminUrl(host, Cluster.adminPort(known))));
        }
        Map<Tier, List<String>> zones = new EnumMap<>(Tier.class);
        for (Node node : new Cluster(view).nodes(each -> each.getStage() != Node.Stage.LOST)) {
            Host host = Objects.requireNonNull(hosts.get(node.getHost()));
            if (node.getTier() == CONTROL) {
                members.add(new ControlDaemon(
                        node.getId(),
                        Cluster.name(node),
                        host,
                        node.getLinkPort(),
                        adminUrl(host, node.getAdminPort())));
            } else {
                slots.add(slot(
                        node,
                        host,
                        zones.computeIfAbsent(Tier.valueOf(node.getTier().name()), this::zones)));
            }
        }
        slots.sort(
                Comparator.comparing(Slot::tier).thenComparingInt(Slot::index).thenComparingInt(Slot::id));
    }

    /** Before the cluster is founded it is only a plan, and has no identity. */
    public ClusterState view() {
        return view;
    }

    public Topology settings() {
        return settings;
    }

    public Contact contact() {
        return new Contact(List.of(), newAddresses);
    }

    /** Former ones too, while they have nodes. */
    public List<Host> hosts() {
        return List.copyOf(hosts.values());
    }

    /** One for each name. Of a node that is moving it is the earlier, which serves until the other has taken over. */
    public List<Slot> slots() {
        Map<String, Slot> byName = new LinkedHashMap<>();
        slots.forEach(slot -> byName.putIfAbsent(slot.name(), slot));
        return List.copyOf(byName.values());
    }

    /** With both places of a node that is moving. */
    public List<Slot> allSlots() {
        return List.copyOf(slots);
    }

    /** Of the control group. */
    public List<ControlDaemon> members() {
        return List.copyOf(members);
    }

    public List<ControlDaemon> agents() {
        return List.copyOf(agents);
    }

    /** The numbers of the store groups that may hold data, in order. One that is still being added has none. */
    public List<Integer> groups() {
        Cluster cluster = new Cluster(view);
        return cluster.storeGroups(group -> !cluster.isUnused(group)).stream()
                .map(Group::getId)
                .toList();
    }

    public boolean hasStagesOf(Layout other) {
        return new Cluster(view).storeStages().equals(new Cluster(other.view).storeStages());
    }

    /** Whether a group that the cluster was founded with is not yet known to have begun. */
    public boolean isBeginning() {
        return new Cluster(view)
                        .storeGroups(group -> group.getStage() != Group.Stage.FOUNDING)
                        .size()
                < groups().size();
    }

    /** How many of the {@link #groups} a topology can keep. One that has drained goes whatever the topology says. */
    public int groupsThatCanStay() {
        return groups().size()
                - new Cluster(view)
                        .storeGroups(group ->
                                group.getStage() == Group.Stage.DETACHING || group.getStage() == Group.Stage.CLOSING)
                        .size();
    }

    /** What the labels in a replica's data folder say. */
    public Seat seatOf(Slot store) {
        return new Seat(
                view.getIdentity().getCluster(),
                store.group(),
                new Cluster(view).node(store.id()).orElseThrow().getSeat().getNumber());
    }

    /** Whether the node has yet to come into service. */
    public boolean isArriving(Daemon node) {
        return new Cluster(view)
                .node(node.id())
                .filter(known -> known.getStage() == Node.Stage.STARTING)
                .isPresent();
    }

    /**
     * The view learns a host's new address from the host itself. Until then the topology's counts if it was edited here, as it
     * is when all hosts have moved, or if this is the machine that has it.
     */
    private static Map<String, String> newAddresses(ClusterState view, Topology settings) {
        Map<String, String> known = new HashMap<>();
        Map<String, String> specified = new HashMap<>();
        view.getHostsList().forEach(host -> known.put(host.getName(), host.getAddress()));
        view.getSpec().getHostsList().forEach(host -> specified.put(host.getName(), host.getAddress()));
        return settings.hosts().stream()
                .filter(host -> !host.address().equals(known.getOrDefault(host.name(), host.address())))
                .filter(host ->
                        !host.address().equals(specified.get(host.name())) || OwnHosts.canListenOn(host.address()))
                .collect(Collectors.toUnmodifiableMap(Host::name, Host::address));
    }

    /** Empty if the tier has too few hosts for their zones to tell its nodes apart. */
    private List<String> zones(Tier tier) {
        boolean enough = hosts.values().stream()
                        .filter(host -> host.tiers().contains(tier))
                        .count()
                >= Host.ZONES;
        return enough
                ? hosts.values().stream().map(Host::zone).distinct().sorted().toList()
                : List.of();
    }

    private Slot slot(Node node, Host host, List<String> zones) {
        Tier tier = Tier.valueOf(node.getTier().name());
        int place = node.hasSeat() ? node.getSeat().getNumber() : node.getIndex();
        return new Slot(
                node.getId(),
                tier,
                node.getIndex(),
                host,
                zones.isEmpty() ? place % Host.ZONES : zones.indexOf(host.zone()),
                node.getSpare(),
                node.hasSeat() ? node.getSeat().getGroup() : Slot.NO_GROUP,
                node.getFolder(),
                node.getLinkPort(),
                adminUrl(host, node.getAdminPort()),
                tier == Tier.GATEWAY
                        ? url(settings.tls() ? "https" : "http", host.address(), node.getHttpPort())
                        : null);
    }

    private URI adminUrl(Host host, int port) {
        return url("http", (settings.publicAdmin() ? host : Host.LOCAL).address(), port);
    }

    private static URI url(String scheme, String address, int port) {
        return URI.create(scheme + "://" + (address.contains(":") ? "[" + address + "]" : address) + ":" + port);
    }
}
