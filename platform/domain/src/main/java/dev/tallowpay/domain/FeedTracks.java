package dev.tallowpay.domain;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.FeedTrack;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** A {@link FeedCursor} to work with: a track for each group, which between them have each slot of the reader's part once. */
public final class FeedTracks {
    private final Map<Integer, FeedTrack> tracks = new TreeMap<>();
    private final long sinceMs;

    public FeedTracks(FeedCursor cursor) {
        sinceMs = cursor.getSinceMs();
        cursor.getTracksList().forEach(this::put);
    }

    /** Of a reader who has had nothing. */
    public FeedTracks(Strand start, IntUnaryOperator groupOfSlot) {
        sinceMs = start.fromMs();
        byGroup(start.slots(), groupOfSlot)
                .forEach((group, slots) -> put(with(of(group), List.of(start.within(slots)))));
    }

    /** Part {@code part} of {@code parts}, from 0. Neighbouring slots are mostly on one group. */
    public static BitSet slotsOfPart(int part, int parts) {
        BitSet slots = new BitSet();
        slots.set(Math.ceilDiv(part * Placement.SLOTS, parts), Math.ceilDiv((part + 1) * Placement.SLOTS, parts));
        return slots;
    }

    /** Whether it could have been given out. A reader can send anything. */
    public static boolean isWellFormed(FeedCursor cursor) {
        List<FeedTrack> tracks = cursor.getTracksList();
        try {
            var _ = Strand.parse(tracks.stream()
                    .flatMap(track -> track.getStrandsList().stream())
                    .toList());
        } catch (IllegalArgumentException _) {
            return false;
        }
        return tracks.stream().map(FeedTrack::getGroup).distinct().count() == tracks.size()
                && tracks.stream().allMatch(FeedTracks::isWellFormed);
    }

    private static boolean isWellFormed(FeedTrack track) {
        return Integer.compareUnsigned(track.getGroup(), Placement.SLOTS) < 0
                && (!track.hasWitness()
                        || Requests.subjectFault(Party.MERCHANT.subject(
                                        track.getWitness().getMerchant()))
                                == null);
    }

    public BitSet slots() {
        return Strand.slotsOf(tracks.values().stream()
                .flatMap(track -> strandsOf(track).stream())
                .toList());
    }

    public long sinceMs() {
        return sinceMs;
    }

    /** Empty if there is none yet. */
    public FeedTrack of(int group) {
        return tracks.getOrDefault(group, FeedTrack.newBuilder().setGroup(group).build());
    }

    public Collection<FeedTrack> all() {
        return List.copyOf(tracks.values());
    }

    public void put(FeedTrack track) {
        tracks.put(track.getGroup(), track);
    }

    /** Forgets all other slots. */
    public FeedTracks within(BitSet slots) {
        tracks.replaceAll((_, track) -> with(
                track,
                strandsOf(track).stream().map(strand -> strand.within(slots)).toList()));
        return this;
    }

    /** Both groups must just have passed their tracks, and the target must hold the slots. */
    public void handOver(BitSet slots, int source, int target) {
        FeedTrack giver = of(source);
        List<Strand> given = strandsOf(giver);
        put(with(giver, given.stream().map(strand -> strand.without(slots)).toList()));

        List<Strand> all = new ArrayList<>(strandsOf(of(target)));
        given.forEach(strand -> all.add(strand.within(slots)));
        FeedTrack.Builder taker = with(of(target), all).toBuilder();
        // The stamp of the arrival covers that event, but only for as long as the target is there to be asked.
        long postedMs = giver.getWitness().getPostedMs();
        if (postedMs > taker.getWitness().getPostedMs()
                && postedMs < taker.getArrived().getTimeMs()) {
            taker.setWitness(giver.getWitness());
        }
        put(taker.build());
    }

    /**
     * For a group that is gone, and whose witness is still there. That shows what the reader has had to be whole, unless the group
     * has had a loss meanwhile which the witness cannot see. The slots' new holders know of any.
     */
    public void inherit(int group) {
        FeedTrack track = of(group);
        long arrivedMs = track.getArrived().getTimeMs();
        long postedMs = track.getWitness().getPostedMs();
        long fromMs = Math.max(sinceMs, reliedOnUntilMs(track));
        long doubtedMs = track.getWitness().getTied() || arrivedMs > postedMs ? Long.MAX_VALUE : postedMs;
        put(with(
                track,
                strandsOf(track).stream()
                        .map(strand -> strand.backTo(fromMs).doubtedUntil(doubtedMs))
                        .toList()));
    }

    /** The time of the last of its group's log entries on which the track may rest: its latest event, or the arrival of a slot. */
    public static long reliedOnUntilMs(FeedTrack track) {
        return Math.max(track.getArrived().getTimeMs(), track.getWitness().getPostedMs());
    }

    public void setAwaitsSlots(int group, boolean awaits) {
        put(of(group).toBuilder().setAwaitsSlots(awaits).build());
    }

    /** The stamps of a track without strands answer for nothing, so they go. */
    public FeedCursor toCursor() {
        return FeedCursor.newBuilder()
                .addAllTracks(tracks.values().stream()
                        .filter(track -> track.getStrandsCount() > 0 || track.getAwaitsSlots())
                        .map(track -> track.getStrandsCount() > 0
                                ? track
                                : FeedTrack.newBuilder()
                                        .setGroup(track.getGroup())
                                        .setAwaitsSlots(true)
                                        .build())
                        .toList())
                .setSinceMs(sinceMs)
                .build();
    }

    public static Map<Integer, BitSet> byGroup(BitSet slots, IntUnaryOperator groupOfSlot) {
        Map<Integer, BitSet> byGroup = new TreeMap<>();
        slots.stream()
                .forEach(slot -> byGroup.computeIfAbsent(groupOfSlot.applyAsInt(slot), _ -> new BitSet())
                        .set(slot));
        return byGroup;
    }

    public static List<Strand> strandsOf(FeedTrack track) {
        return Strand.parse(track.getStrandsList());
    }

    private static FeedTrack with(FeedTrack track, List<Strand> strands) {
        return track.toBuilder()
                .clearStrands()
                .addAllStrands(Strand.joined(strands))
                .build();
    }
}
