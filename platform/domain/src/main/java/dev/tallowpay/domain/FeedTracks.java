package dev.tallowpay.domain;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.FeedTrack;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** A {@link FeedCursor} to work with: a track for each group, which between them have each slot of the reader's part once. */
public final class FeedTracks {
    private final Map<Integer, FeedTrack> tracks = new TreeMap<>();

    public FeedTracks(FeedCursor cursor) {
        cursor.getTracksList().forEach(this::put);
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
                && track.hasDelivered() == track.hasWitness()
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

    /** Gives strands to the tracks of their slots' groups. None of their events after {@code latestMs} was given out. */
    public FeedTracks deal(List<Strand> strands, long latestMs, IntUnaryOperator groupOfSlot) {
        Map<Integer, BitSet> byGroup = new TreeMap<>();
        Strand.slotsOf(strands).stream()
                .forEach(slot -> byGroup.computeIfAbsent(groupOfSlot.applyAsInt(slot), _ -> new BitSet())
                        .set(slot));
        byGroup.forEach((group, slots) -> {
            FeedTrack track = tracks.getOrDefault(
                    group, FeedTrack.newBuilder().setGroup(group).build());
            List<Strand> all = new ArrayList<>(strandsOf(track));
            strands.forEach(strand -> all.add(strand.within(slots)));
            put(with(track, all).toBuilder()
                    .setLatestMs(Math.max(latestMs, track.getLatestMs()))
                    .build());
        });
        return this;
    }

    /** A track without slots stays only if it has the latest event of all, by which a restore to an earlier time shows. */
    public FeedCursor toCursor() {
        FeedTrack latest = tracks.values().stream()
                .filter(FeedTrack::hasWitness)
                .max(Comparator.comparingLong(track -> track.getWitness().getPostedMs()))
                .orElse(FeedTrack.getDefaultInstance());
        return FeedCursor.newBuilder()
                .addAllTracks(tracks.values().stream()
                        .filter(track -> track.getStrandsCount() > 0 || track.equals(latest))
                        .toList())
                .build();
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
