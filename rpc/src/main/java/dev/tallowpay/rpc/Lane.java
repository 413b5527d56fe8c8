package dev.tallowpay.rpc;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The stretch of another tier that one caller prefers for one shard.
 *
 * <p>The tier is a ring of length 1, which callers divide among themselves without overlap, so the
 * load is even whatever the two tiers' sizes. Gateways divide it by shard first, into lanes that work in
 * {@link Shifts}. A shard's traffic thus runs through the same few pricing and ledger nodes, where it fills
 * batches, and a node has no more links to the next tier in a large cluster than in a middling one.
 */
final class Lane {
    private static final int NEIGHBOURS = 3;
    private static final int FAR_DETOURS = 5;

    /** One of several equal parts of a length. */
    private record Part(int index, int of) {
        static final Part WHOLE = new Part(0, 1);
        static final Part START = new Part(0, Integer.MAX_VALUE);

        double at(double point) {
            return (index + point) / of;
        }
    }

    private final List<Peer> ring;
    private final Part ofRing;
    private final Part ofLane;
    private final Shifts shifts;
    private final int[] detours;

    private Lane(List<Peer> ring, Part ofRing, Part ofLane, Shifts shifts) {
        this.ring = ring;
        this.ofRing = ofRing;
        this.ofLane = ofLane;
        this.shifts = shifts;
        this.detours = detours(ring.size());
    }

    static Lane of(Roster roster, Peer self, Tier to, int shard) {
        List<Peer> ring = to == Tier.STORE ? roster.replicas(shard) : roster.tier(to);
        var own = new Part(self.index(), roster.tier(self.tier()).size());
        if (to == Tier.STORE) {
            return new Lane(ring, Part.WHOLE, Part.START, Shifts.none());
        }
        if (to == self.tier()) {
            // Within a tier, everyone asks the same node about a shard.
            return new Lane(ring, new Part(shard, roster.shards()), Part.START, Shifts.none());
        }
        if (self.tier() != Tier.GATEWAY) {
            return new Lane(ring, Part.WHOLE, own, Shifts.none());
        }
        int lanes = roster.lanes();
        boolean oneMachine = self.address().getAddress().isLoopbackAddress();
        return new Lane(
                ring, new Part(shard % lanes, lanes), own, new Shifts(Math.ceilDiv(ring.size(), lanes), oneMachine));
    }

    List<Peer> ring() {
        return ring;
    }

    /** The steps round the ring at which to look for a peer, in order. */
    int[] detours() {
        return detours;
    }

    /** Where one of the {@link #detours} leads. The last nodes of a team look backwards, since the next may be cold. */
    int detour(int place, int step) {
        boolean backwards = worksInShifts() && place - (NEIGHBOURS - 1) >= preferred(0, 0);
        return Math.floorMod(backwards ? place - step : place + step, ring.size());
    }

    boolean worksInShifts() {
        return shifts.rotate();
    }

    /** @param ownCallsPerS this caller's calls to the whole tier; the others are taken to make as many */
    void carry(double ownCallsPerS) {
        shifts.staffFor(ownCallsPerS * ofLane.of() / ofRing.of());
    }

    /** The place on the ring for a draw from 0 (inclusive) to 1. */
    int preferred(double draw, long wallMillis) {
        double point = ofRing.at(shifts.onDuty(ofLane.at(draw), wallMillis));
        return Math.min(ring.size() - 1, (int) (point * ring.size() + 1e-9));
    }

    /** The peers of the stretch in any shift, and the neighbours that their traffic spills to. */
    List<Peer> nearest() {
        long roundEnd = Shifts.ROUND.toMillis() - 1;
        return IntStream.range(preferred(0, 0), preferred(Math.nextDown(1f), roundEnd) + NEIGHBOURS)
                .mapToObj(place -> ring.get(place % ring.size()))
                .toList();
    }

    /** Neighbours are in other zones. The far detours get round the loss of a whole run of nodes. */
    private static int[] detours(int ringSize) {
        int beyond = ringSize - NEIGHBOURS;
        return beyond <= FAR_DETOURS
                ? IntStream.range(0, ringSize).toArray()
                : IntStream.concat(
                                IntStream.range(0, NEIGHBOURS),
                                IntStream.rangeClosed(1, FAR_DETOURS)
                                        .map(i -> NEIGHBOURS + i * beyond / (FAR_DETOURS + 1)))
                        .toArray();
    }
}
