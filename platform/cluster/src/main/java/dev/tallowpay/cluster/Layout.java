package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Tier;
import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** A map, with the settings of this machine's folder, as the slots that commands work with. */
final class Layout {
    private final ClusterMap map;
    private final Topology settings;
    private final Map<String, Host> hosts = new LinkedHashMap<>();
    private final Map<Posting, Slot> byPosting = new HashMap<>();
    private final List<Slot> slots;

    Layout(ClusterMap map, Topology settings) {
        this.map = map;
        this.settings = settings;
        map.machines().forEach(machine -> hosts.put(machine.name(), Host.of(machine)));
        map.postings().forEach(node -> byPosting.put(node, place(node)));
        slots = map.inForce().stream().map(this::slot).toList();
    }

    ClusterMap map() {
        return map;
    }

    /** Those in force. */
    List<Slot> slots() {
        return slots;
    }

    /** One slot for each name that may run on these hosts: those in force, and then those that are on their way. */
    List<Slot> slotsOn(Predicate<Posting> host) {
        int stores = map.inForce(Tier.STORE).size();
        Map<String, Slot> byName = new LinkedHashMap<>();
        map.postings().stream()
                .filter(host)
                .filter(node -> node.tier() != Tier.STORE || node.stage() != Stage.PLANNED || node.index() >= stores)
                .forEach(node -> byName.putIfAbsent(node.name(), slot(node)));
        return List.copyOf(byName.values());
    }

    /** With the nodes that are in force. */
    Topology topology() {
        return topology(map::inForce);
    }

    /** As it will be once the change under way has ended. */
    Topology intendedTopology() {
        return topology(map::intended);
    }

    Slot slot(Posting node) {
        return Objects.requireNonNullElseGet(byPosting.get(node), () -> place(node));
    }

    private Slot place(Posting node) {
        Host listed = hosts.get(node.host());
        Host host = listed != null && listed.address().equals(node.address())
                ? listed
                : new Host(node.host(), node.address(), Set.of());
        URI admin = url(
                "http",
                settings.publicAdmin() ? node.address() : Host.LOCAL.address(),
                node.ports().admin());
        URI api = node.tier() == Tier.GATEWAY
                ? url(
                        settings.tls() ? "https" : "http",
                        node.address(),
                        node.ports().http())
                : null;
        return new Slot(node, host, admin, api);
    }

    private Topology topology(Function<Tier, List<Posting>> nodes) {
        Topology sized = settings.withHosts(List.copyOf(hosts.values()));
        for (Tier tier : Tier.values()) {
            List<Posting> all = nodes.apply(tier);
            int spare = (int) all.stream().filter(Posting::spare).count();
            sized = sized.withTier(tier, settings.tier(tier).withNodes(all.size() - spare, spare));
        }
        return sized;
    }

    private static URI url(String scheme, String address, int port) {
        return URI.create(scheme + "://" + (address.contains(":") ? "[" + address + "]" : address) + ":" + port);
    }
}
