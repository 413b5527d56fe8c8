package dev.tallowpay.rpc;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The stretch of another tier that one caller prefers for one shard.
 *
 * <p>The tier is a ring of length 1, which callers divide among themselves without overlap, so the
 * load is even whatever the two tiers' sizes. Gateways divide it by shard first. A shard's traffic
 * thus runs through the same few pricing and ledger nodes, where it fills batches, and a node has the
 * same handful of links to the next tier in a cluster of any size.
 *
 * @param start where the stretch begins, from 0 to 1
 * @param detours the steps round the ring at which to look for a peer, in order
 */
record Lane(List<Peer> ring, double start, double width, int[] detours) {
    private static final int MAX_LANES = 10;
    private static final int NEIGHBOURS = 3;
    private static final int FAR_DETOURS = 5;

    static Lane of(Roster roster, Peer self, Tier to, int shard) {
        if (to == Tier.STORE) {
            return over(roster.replicas(shard), 0, 0);
        }
        int callers = roster.tier(self.tier()).size();
        int lanes = self.tier() == Tier.GATEWAY ? lanes(roster.shards()) : 1;
        double width = 1.0 / (lanes * callers);
        return over(roster.tier(to), ((shard % lanes) * callers + self.index()) * width, width);
    }

    /** The place on the ring for a draw from 0 (inclusive) to 1. */
    int preferred(double draw) {
        return Math.min(ring.size() - 1, (int) ((start + draw * width) * ring.size() + 1e-9));
    }

    /** The peers of the stretch, and the neighbours that their traffic spills to. */
    List<Peer> nearest() {
        return IntStream.range(preferred(0), preferred(Math.nextDown(1f)) + NEIGHBOURS)
                .mapToObj(place -> ring.get(place % ring.size()))
                .toList();
    }

    /** The most lanes that share the shards equally. */
    private static int lanes(int shards) {
        return IntStream.rangeClosed(1, MAX_LANES)
                .filter(lanes -> shards % lanes == 0)
                .max()
                .orElse(1);
    }

    /** Neighbours are in other zones. The far detours get round the loss of a whole run of nodes. */
    private static Lane over(List<Peer> ring, double start, double width) {
        int beyond = ring.size() - NEIGHBOURS;
        int[] detours = beyond <= FAR_DETOURS
                ? IntStream.range(0, ring.size()).toArray()
                : IntStream.concat(
                                IntStream.range(0, NEIGHBOURS),
                                IntStream.rangeClosed(1, FAR_DETOURS)
                                        .map(i -> NEIGHBOURS + i * beyond / (FAR_DETOURS + 1)))
                        .toArray();
        return new Lane(ring, start, width, detours);
    }
}
