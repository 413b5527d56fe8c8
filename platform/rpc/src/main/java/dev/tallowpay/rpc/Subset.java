package dev.tallowpay.rpc;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The stretch of another tier that one caller prefers for one shard.
 *
 * <p>The tier is a ring of length 1, cut into subsets, and the callers of a subset divide it without overlap. Gateways' subsets
 * work in {@link Shifts}, which fills their batches. Some hop must sort the calls by shard, and that one batches worst.
 * Where every machine runs gateways, pricing and ledgers, a subset is a machine's own nodes, and the sorting is left to the
 * hop to the store, which has to cross the network anyway. Failing that, declared zones with equal shares of those tiers
 * take the machines' place, since they may be far apart. Otherwise the gateways sort, into subsets that they all share.
 * But where long subsets all lie on one machine, each belongs to a few gateways, and again the ledgers sort: they are fewer.
 */
final class Subset {
    private static final int NEIGHBOURS = 3;
    private static final int FAR_DETOURS = 5;

    /** A node that hears from only a few gateways has the time for more calls, and each that works has a fixed cost. */
    private static final int SUBSETS_IN_A_LANE = 2;

    /** So many equal parts of a length, from the first on. */
    private record Part(int first, int count, int of) {
        static final Part WHOLE = one(0, 1);
        static final Part START = one(0, Integer.MAX_VALUE);

        static Part one(int index, int of) {
            return new Part(index, 1, of);
        }

        static Part heldBy(Peer peer, List<Peer> all) {
            return one(all.stream().map(Peer::index).toList().indexOf(peer.index()), all.size());
        }

        double at(double point) {
            return (first + point * count) / of;
        }
    }

    private final List<Peer> ring;
    private final Part ofRing;
    private final Part ofSubset;
    private final int subsetsOfCaller;
    private final Shifts shifts;
    private final int[] detours;
    private final boolean fillsMachine;

    private Subset(List<Peer> ring, Part ofRing, Part ofSubset, int subsetsOfCaller, Shifts shifts, int onMachine) {
        this.ring = ring;
        this.ofRing = ofRing;
        this.ofSubset = ofSubset;
        this.subsetsOfCaller = subsetsOfCaller;
        this.shifts = shifts;
        this.detours = detours(ring.size(), onMachine);
        this.fillsMachine = onMachine >= NEIGHBOURS;
    }

    private Subset(List<Peer> ring, Part ofRing, Part ofSubset) {
        this(ring, ofRing, ofSubset, 1, Shifts.none(), 0);
    }

    static Subset of(Roster roster, Peer self, Tier to, int shard) {
        if (to == Tier.STORE) {
            return new Subset(roster.replicas(shard), Part.WHOLE, Part.START);
        }
        if (to == self.tier()) {
            // Within a tier, everyone asks the same node about a shard.
            return new Subset(roster.tier(to), Part.one(shard % roster.shards(), roster.shards()), Part.START);
        }
        List<Peer> ring = roster.ring(to);
        List<Peer> sharers = roster.tier(self.tier());
        Part ofRing = Part.WHOLE;
        int subsets = 1;
        int lanes = 1;
        double postCalls = Shifts.POST_CALLS_PER_S;
        if (roster.keepsCallsLocal()) {
            List<Peer> local = beside(roster, self, ring);
            sharers = beside(roster, self, sharers);
            ofRing = new Part(ring.indexOf(local.getFirst()), local.size(), ring.size());
        } else if (self.tier() == Tier.GATEWAY && keepsToOneLane(roster, self)) {
            lanes = Math.ceilDiv(roster.subsets(), SUBSETS_IN_A_LANE);
            postCalls *= SUBSETS_IN_A_LANE;
        } else if (self.tier() == Tier.GATEWAY) {
            subsets = roster.subsets();
            ofRing = Part.one(shard % subsets, subsets);
        }
        var shifts = self.tier() == Tier.GATEWAY
                ? new Shifts(
                        Math.ceilDiv(ring.size() * ofRing.count(), ofRing.of()),
                        lanes,
                        postCalls,
                        roster.machinesAreSelfContained() || self.isOnLoopback())
                : Shifts.none();
        return new Subset(
                ring,
                ofRing,
                Part.heldBy(self, sharers),
                subsets,
                shifts,
                roster.keepsCallsLocal() ? ofRing.count() : 0);
    }

    private static boolean keepsToOneLane(Roster roster, Peer gateway) {
        return gateway.isOnLoopback()
                && roster.tier(Tier.GATEWAY).size() >= roster.subsets()
                && Shifts.areWorthIt(roster.tier(Tier.PRICING).size(), roster.subsets());
    }

    private static List<Peer> beside(Roster roster, Peer self, List<Peer> peers) {
        return peers.stream()
                .filter(peer -> roster.locality(peer).equals(roster.locality(self)))
                .toList();
    }

    boolean isSameStretchAs(Subset other) {
        return ring.equals(other.ring) && ofRing.equals(other.ofRing) && ofSubset.equals(other.ofSubset);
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

    /** Whether the calls of an absent peer should all go to the nearest, and not be spread over the detours. */
    boolean keepsCallsTogether() {
        return worksInShifts() || fillsMachine;
    }

    boolean worksInShifts() {
        return shifts.rotate();
    }

    /** @param ownCallsPerS this caller's calls to the whole tier; the others are taken to make as many */
    void carry(double ownCallsPerS) {
        shifts.staffFor(ownCallsPerS * ofSubset.of() / subsetsOfCaller);
    }

    /** The place on the ring for a draw from 0 (inclusive) to 1. */
    int preferred(double draw, long wallMillis) {
        double point = ofRing.at(shifts.onDuty(ofSubset.at(draw), wallMillis));
        return Math.min(ring.size() - 1, (int) (point * ring.size() + 1e-9));
    }

    /** The peers of the stretch in any shift, and the neighbours that their traffic spills to. */
    List<Peer> nearest() {
        long roundEnd = Shifts.ROUND.toMillis() - 1;
        return IntStream.range(preferred(0, 0), preferred(Math.nextDown(1f), roundEnd) + NEIGHBOURS)
                .mapToObj(place -> ring.get(place % ring.size()))
                .toList();
    }

    /**
     * The third choice lies beyond a subset that is all on one machine, which may be slow or cold as a whole. The far detours
     * get round the loss of a run of nodes.
     */
    private static int[] detours(int ringSize, int onMachine) {
        int beyond = ringSize - NEIGHBOURS;
        IntStream rest = beyond <= FAR_DETOURS
                ? IntStream.range(0, ringSize)
                : IntStream.rangeClosed(1, FAR_DETOURS).map(i -> NEIGHBOURS + i * beyond / (FAR_DETOURS + 1));
        return IntStream.concat(IntStream.of(0, 1, Math.max(2, onMachine)), rest)
                .filter(step -> step < ringSize)
                .distinct()
                .toArray();
    }
}
