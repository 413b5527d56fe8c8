package dev.tallowpay.ledger;

import dev.tallowpay.domain.FeedTracks;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.FeedPage;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Lets a cursor's strands follow their slots. A strand changes tracks only if, in one round, its old group has passed its track and
 * the new one holds the slot. So no loss falls between the two groups' stamps. Until then the new one's track awaits slots.
 */
final class FeedHandovers {
    private record Holder(Placement placement, int groupsHeardOf) {}

    private final FeedTracks tracks;
    private final Routing routing;
    private final Set<Integer> unanswered = new HashSet<>();
    private final Set<Integer> gone = new HashSet<>();
    private final Map<Integer, Holder> holders = new HashMap<>();

    /** By group, the slots of its track that it lacks. */
    private final Map<Integer, BitSet> strays = new TreeMap<>();

    private boolean goesOn;
    private boolean cursorIsLost;

    FeedHandovers(FeedTracks tracks, Routing routing) {
        this.tracks = tracks;
        this.routing = routing;
        tracks.all().forEach(track -> unanswered.add(track.getGroup()));
    }

    void take(FeedPage page) {
        int group = page.getTrack().getGroup();
        unanswered.remove(group);
        if (page.hasWhereabouts()) {
            routing.learn(page.getWhereabouts());
            Placement placement = Placement.parse(page.getWhereabouts().getPlacement());
            holders.put(group, new Holder(placement, page.getGroups()));
            BitSet slots = slotsOf(group);
            slots.andNot(heldBy(group, slots));
            strays.put(group, slots);
        }
    }

    /** For a group that is not in the map, and whose track has passed as far as it can. */
    void takeGone(int group) {
        gone.add(group);
        strays.put(group, slotsOf(group));
    }

    /** Call it once, when all have answered. */
    void make() {
        tracks.all().forEach(track -> tracks.setAwaitsSlots(track.getGroup(), false));
        strays.forEach((source, slots) ->
                FeedTracks.byGroup(slots, routing::shardOfSlot).forEach((target, some) -> offer(some, source, target)));
    }

    /** Whether slots have moved whose events can be had in another round. */
    boolean goesOn() {
        return goesOn;
    }

    /** A restore has gone back to before a group on which it was read. */
    boolean cursorIsLost() {
        return cursorIsLost;
    }

    private void offer(BitSet slots, int source, int target) {
        goesOn |= !unanswered.contains(target);
        BitSet taken = heldBy(target, slots);
        if (!taken.equals(slots)) {
            tracks.setAwaitsSlots(target, true);
        }
        Holder holder = holders.get(target);
        if (holder != null && !taken.isEmpty()) {
            cursorIsLost |= gone.contains(source) && tracks.of(source).hasSeen() && holder.groupsHeardOf <= source;
            tracks.handOver(taken, source, target);
        }
    }

    private BitSet slotsOf(int group) {
        return Strand.slotsOf(FeedTracks.strandsOf(tracks.of(group)));
    }

    /** By its own word in this round. */
    private BitSet heldBy(int group, BitSet among) {
        Holder holder = holders.get(group);
        return holder == null
                ? new BitSet()
                : FeedTracks.byGroup(among, holder.placement::shardOfSlot).getOrDefault(group, new BitSet());
    }
}
