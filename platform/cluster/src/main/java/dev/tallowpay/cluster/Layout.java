package dev.tallowpay.cluster;

import dev.tallowpay.rpc.Tier;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gives each slot its host and ports. It depends on nothing but its arguments, so every machine works out the same
 * layout. Ports run on from the base: first the gateways' HTTP ports, then a link and an admin port for each slot.
 */
final class Layout {
    private final List<Slot> slots;

    Layout(Topology topology, int basePort) {
        List<Slot> placed = new ArrayList<>();
        int port = basePort + topology.tier(Tier.GATEWAY).slots();
        for (Tier tier : Tier.values()) {
            List<Host> hosts = topology.hosts().stream()
                    .filter(host -> host.tiers().contains(tier))
                    .toList();
            TierPlan plan = topology.tier(tier);
            for (int index = 0; index < plan.slots(); index++, port += 2) {
                // In turn, so that the three neighbours that make a store group are on three hosts.
                Host host = hosts.get(index % hosts.size());
                URI admin = url("http", topology.publicAdmin() ? host.address() : Host.LOCAL.address(), port + 1);
                URI api = tier == Tier.GATEWAY
                        ? url(topology.tls() ? "https" : "http", host.address(), basePort + index)
                        : null;
                placed.add(new Slot(tier, index, host, port, admin, api, index >= plan.nodes()));
            }
        }
        slots = List.copyOf(placed);
    }

    static int portCount(Topology topology) {
        return topology.tier(Tier.GATEWAY).slots()
                + 2
                        * Arrays.stream(Tier.values())
                                .mapToInt(tier -> topology.tier(tier).slots())
                                .sum();
    }

    List<Slot> slots() {
        return slots;
    }

    static URI url(String scheme, String address, int port) {
        return URI.create(scheme + "://" + (address.contains(":") ? "[" + address + "]" : address) + ":" + port);
    }
}
