package dev.tallowpay.node.map;

import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Holder;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Turns maps into the rosters of one process. It may wait for DNS, so it is not for the loop. */
final class MapView {
    private final Posting self;
    private final HostNames names;
    private Map<String, InetAddress> addresses = Map.of();

    MapView(Posting self, HostNames names) {
        this.self = self;
        this.names = names;
    }

    boolean hasPlaceIn(ClusterMap map) {
        return map.postings().stream().anyMatch(this::isOwn);
    }

    boolean isOwn(Posting posting) {
        return self.isSameProcessAs(posting);
    }

    /** Empty if the map has no place for this process. */
    Optional<Roster> rosterOf(ClusterMap map) {
        Optional<Posting> own = map.postings().stream().filter(this::isOwn).findAny();
        if (own.isEmpty()) {
            return Optional.empty();
        }
        List<Posting> nodes = own.get().stage() == Stage.PLANNED ? asIfListed(map, own.get()) : map.inForce();
        addresses = names.resolve(map.postings().stream().map(Posting::address).collect(Collectors.toSet()));
        List<Peer> peers = new ArrayList<>();
        for (Posting node : nodes) {
            peers.add(peer(node, addresses));
        }
        List<Holder> later = new ArrayList<>();
        for (Posting node : map.postings()) {
            if (node.generation() > 0 && node.stage() != Stage.PLANNED) {
                later.add(new Holder(peer(node, addresses), node.generation()));
            }
        }
        return Optional.of(new Roster(peers, map.slots(), later));
    }

    /** This process, as of the last roster. It cannot do without its own address. */
    Peer self() throws UnknownHostException {
        Peer own = peer(self, addresses);
        if (own.address().isUnresolved()) {
            throw new UnknownHostException(self.address());
        }
        return own;
    }

    private static Peer peer(Posting node, Map<String, InetAddress> addresses) {
        return new Peer(
                node.tier(),
                node.index(),
                HostNames.at(addresses, node.address(), node.ports().link()));
    }

    /** A node gets ready before it is listed, and for that it needs its place among its tier's other new nodes. */
    private static List<Posting> asIfListed(ClusterMap map, Posting own) {
        int size = map.inForce(own.tier()).size();
        return map.listing(map.arrivals().stream()
                        .filter(node -> node.tier() == own.tier())
                        .filter(node -> node.index() >= size || (node.equals(own) && own.tier() != Tier.STORE))
                        .toList())
                .inForce();
    }
}
