package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Vote;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Who decides the version that follows a map: its hosts, with a vote for each seat of the store that they hold. So a
 * majority is at hand wherever most replicas are.
 *
 * @param seats the host of each
 */
record Electorate(List<Voter> seats) {
    static Electorate of(ClusterMap map) {
        return new Electorate(map.inForce(Tier.STORE).stream().map(Voter::of).toList());
    }

    List<Voter> hosts() {
        return seats.stream().distinct().toList();
    }

    List<Voter> hostsBut(Set<Voter> others) {
        return seats.stream().distinct().filter(host -> !others.contains(host)).toList();
    }

    /** Those who decide, if only these answer and an operator says that the named hosts are gone. Never nobody. */
    Electorate given(Map<Voter, Vote> answering, Set<String> gone) {
        return canDecide(answering) || answering.isEmpty()
                ? this
                : new Electorate(seats.stream()
                        .filter(seat -> answering.containsKey(seat) || !gone.contains(seat.host()))
                        .toList());
    }

    /** A host that has lost votes may have made a majority with the silent ones. So it counts only if there are none. */
    boolean canDecide(Map<Voter, Vote> votes) {
        return votes.keySet().containsAll(seats)
                || isMajority(votes.entrySet().stream()
                        .filter(vote -> !vote.getValue().forgetful())
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet()));
    }

    /** Of two halves, that with the first seat is the majority. */
    boolean isMajority(Set<Voter> hosts) {
        long twice = 2 * seats.stream().filter(hosts::contains).count();
        return twice > seats.size() || (twice > 0 && twice == seats.size() && hosts.contains(seats.getFirst()));
    }
}
