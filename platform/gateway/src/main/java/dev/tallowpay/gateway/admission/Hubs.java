package dev.tallowpay.gateway.admission;

import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One gateway's place in a large fleet's teams. Each team has a hub on each of two paths, and the hubs of a path know each
 * other. So news reaches all in three hops, with under five messages for each gateway, however many there are.
 *
 * @param team the others of this gateway's team
 * @param own the hubs among them
 * @param path the one on which this gateway is a hub, or {@link #NO_PATH}
 * @param across the other hubs of that path
 */
record Hubs(int gateways, int teams, List<Peer> team, List<Peer> own, int path, List<Peer> across) {
    static final int PATHS = 2;
    static final int NO_PATH = -1;

    /** In a smaller fleet the {@link Grid} takes hardly more. */
    static final int LEAST_FLEET = 25;

    static Hubs around(Peer self, Roster roster) {
        List<Peer> all = roster.tier(Tier.GATEWAY);
        int teams = (int) Math.ceil(Math.sqrt(all.size() / 2.0));
        List<List<Peer>> members = IntStream.range(0, teams)
                .mapToObj(team -> all.subList(
                        Math.ceilDiv(team * all.size(), teams), Math.ceilDiv((team + 1) * all.size(), teams)))
                .toList();
        List<Object> zones = all.stream().map(roster::failsWith).distinct().toList();
        List<List<Peer>> hubs =
                members.stream().map(team -> hubsOf(team, zones, roster)).toList();
        int ownTeam = Math.min(teams - 1, self.index() * teams / all.size());
        int path = hubs.get(ownTeam).stream().map(Peer::index).toList().indexOf(self.index());
        return new Hubs(
                all.size(),
                teams,
                without(self, members.get(ownTeam)),
                without(self, hubs.get(ownTeam)),
                path,
                path == NO_PATH
                        ? List.of()
                        : without(
                                self, hubs.stream().map(pair -> pair.get(path)).toList()));
    }

    /** Each path keeps to one zone as far as it can, so that the loss of a zone leaves the other whole. */
    private static List<Peer> hubsOf(List<Peer> team, List<Object> zones, Roster roster) {
        Peer first = preferring(team, peer -> roster.failsWith(peer).equals(zones.getFirst()));
        List<Peer> rest = without(first, team);
        List<Peer> elsewhere = rest.stream()
                .filter(peer -> !roster.failsWith(peer).equals(roster.failsWith(first)))
                .toList();
        return List.of(
                first,
                preferring(
                        elsewhere.isEmpty() ? rest : elsewhere,
                        peer -> roster.failsWith(peer).equals(zones.getLast())));
    }

    private static Peer preferring(List<Peer> peers, Predicate<Peer> better) {
        return peers.stream().filter(better).findFirst().orElse(peers.getFirst());
    }

    private static List<Peer> without(Peer one, List<Peer> peers) {
        return peers.stream().filter(peer -> peer.index() != one.index()).toList();
    }

    int teamOf(int gateway) {
        return Math.min(teams - 1, gateway * teams / gateways);
    }
}
