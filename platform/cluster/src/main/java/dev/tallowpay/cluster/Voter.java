package dev.tallowpay.cluster;

import dev.tallowpay.node.map.Posting;
import java.util.Collection;
import java.util.List;

/**
 * A folder that votes on the map. While a host's name passes to another address, there may be one at each, so they
 * count apart.
 */
record Voter(String host, String address) {
    static Voter of(Posting node) {
        return new Voter(node.host(), node.address());
    }

    static List<String> names(Collection<Voter> voters) {
        return voters.stream().map(Voter::host).distinct().toList();
    }

    boolean has(Posting node) {
        return equals(of(node));
    }
}
