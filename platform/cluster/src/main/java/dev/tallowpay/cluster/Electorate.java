package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import java.util.Set;

/**
 * Who decides the version that follows a map: its hosts, with a vote for each seat of the store that they hold. So a
 * majority is at hand wherever most replicas are.
 *
 * @param seats the host of each
 */
record Electorate(List<String> seats) {
    static Electorate of(ClusterMap map) {
        return new Electorate(
                map.inForce(Tier.STORE).stream().map(Posting::host).toList());
    }

    List<String> hosts() {
        return seats.stream().distinct().toList();
    }

    List<String> hostsBut(Set<String> others) {
        return without(others).hosts();
    }

    Electorate without(Set<String> gone) {
        return new Electorate(
                seats.stream().filter(host -> !gone.contains(host)).toList());
    }

    /** Of two halves, that with the first seat is the majority. */
    boolean isMajority(Set<String> hosts) {
        long twice = 2 * seats.stream().filter(hosts::contains).count();
        return twice > seats.size() || (twice > 0 && twice == seats.size() && hosts.contains(seats.getFirst()));
    }
}
