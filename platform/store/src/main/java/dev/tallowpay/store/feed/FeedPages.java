package dev.tallowpay.store.feed;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.FeedPage;
import dev.tallowpay.store.api.v4.FeedPlace;
import dev.tallowpay.store.api.v4.FeedQuery;
import dev.tallowpay.store.api.v4.FeedTrack;
import dev.tallowpay.store.api.v4.FeedWitness;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.GroupRecordOrBuilder;
import dev.tallowpay.store.api.v4.LogStamp;
import dev.tallowpay.store.api.v4.LossRecord;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.FetchCache;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.history.BlockSnapshot;
import dev.tallowpay.store.recent.MerchantIndex;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.InvalidRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * Answers the feed's queries. The applying thread decides what a page is to hold, and copies what it needs from memory. If it also
 * needs blocks, a fetch fills it, and the query finds it when it is asked again.
 */
public final class FeedPages {
    /** Per query and segment: a few milliseconds of the applying thread. */
    private static final int ITEMS_INDEXED_AT_ONCE = 32_768;

    private static final int CACHE_BYTES = 8 * StoreLimits.PAGE_BYTES;

    private final Parts parts;
    private final RecentHistory recent;
    private final GroupRecordOrBuilder group;
    private final TrackCheck check;
    private final Bookmarks bookmarks = new Bookmarks();
    private final FetchCache<FeedQuery, Answer> fetched = new FetchCache<>(CACHE_BYTES);

    /** Nothing in the segments before that one was posted after that time. */
    private long boundSegment = -1;

    private long sealedByMs;
    private long awaitedBeyondMs = -1;

    public FeedPages(
            Parts parts, RecentHistory recent, GroupRecordOrBuilder group, LongFunction<OptionalInt> checksumOfEntry) {
        this.parts = parts;
        this.recent = recent;
        this.group = group;
        check = new TrackCheck(parts, group, checksumOfEntry);
    }

    public Answer answer(FeedQuery query) {
        Answer ready = fetched.get(query);
        Answer answer = ready != null ? ready : begin(query);
        if (answer.getFindings().getFeed().getAwaitsTime()) {
            awaitedBeyondMs = group.getTimeMs();
        }
        return answer;
    }

    /** The events of the group's present millisecond can be read only once its time has moved on, which takes a log entry. */
    public boolean awaitsATick() {
        return awaitedBeyondMs >= group.getTimeMs();
    }

    private Answer begin(FeedQuery query) {
        if (parts.links.lostHistory()) {
            return Answers.rejected(Rejection.Reason.HISTORY_LOST);
        }
        FeedTrack track = query.getTrack();
        List<Strand> strands = strandsOf(track);
        if (strands.stream().anyMatch(strand -> check.hasMissedALoss(strand, query.getSinceMs()))) {
            return Answers.rejected(Rejection.Reason.UNKNOWN_CURSOR);
        }
        if (!check.isInTheLog(track.getSeen())) {
            OptionalLong keptUntilMs = check.keptUntilMs(track, query.getDoubtsWitness());
            if (keptUntilMs.isEmpty()) {
                return Answers.rejected(Rejection.Reason.UNKNOWN_CURSOR);
            }
            long fromMs = Math.max(keptUntilMs.getAsLong(), query.getSinceMs());
            strands = strands.stream().map(strand -> strand.backTo(fromMs)).toList();
        }
        Reading reading = new Reading(track, strands);
        int bytes = Math.clamp(query.getBytes(), 1, StoreLimits.PAGE_BYTES);
        if (reading.served.isEmpty()) {
            return reading.answer(List.of(), false);
        }
        Window window = Window.next(reading.served, reading.nowMs);
        List<MerchantIndex> segments = segmentsFor(window, reading.snapshot);
        if (awaitsASeal(window, reading.snapshot)
                || !segments.stream().allMatch(segment -> segment.catchUp(ITEMS_INDEXED_AT_ONCE))) {
            return reading.answer(reading.served, true);
        }
        markOldBlocks(window, reading.snapshot);
        Sweep sweep = new Sweep(window, bytes, new RecentEvents(window, bytes, segments), reading.snapshot, bookmarks);
        if (!sweep.needsDisk()) {
            return reading.answer(window, sweep);
        }
        throw new NotInMemory(Fetch.Kind.FEED, () -> {
            Answer answer = reading.answer(window, sweep);
            fetched.put(query, answer, query.getSerializedSize() + answer.getSerializedSize());
        });
    }

    private static List<Strand> strandsOf(FeedTrack track) {
        try {
            return Strand.parse(track.getStrandsList());
        } catch (IllegalArgumentException e) {
            throw new InvalidRequest("a strand is malformed");
        }
    }

    /** A reader who is far behind makes nobody index the open segment. */
    private List<MerchantIndex> segmentsFor(Window window, BlockSnapshot snapshot) {
        boolean reachesOpen = window.untilMs >= recent.sealedByMs();
        return recent.merchantIndexes(snapshot.sealedBefore(), reachesOpen);
    }

    /** Another replica may have shown the reader blocks that this one is still writing. */
    private boolean awaitsASeal(Window window, BlockSnapshot snapshot) {
        FeedPlace place = window.strand.place();
        return place != null
                && place.getBlocks() > snapshot.blocksOf(place.getSlot())
                && snapshot.sealedBefore() < group.getOpenSegment();
    }

    /** So a reader who keeps up reads no block at all. */
    private void markOldBlocks(Window window, BlockSnapshot snapshot) {
        if (boundSegment != group.getOpenSegment()) {
            boundSegment = group.getOpenSegment();
            sealedByMs = recent.sealedByMs();
        }
        if (sealedByMs < window.fromMs) {
            for (int slot : window.slots) {
                bookmarks.note(slot, snapshot.blocksOf(slot), sealedByMs + 1, snapshot);
            }
        }
    }

    /** What the group held when a query came. Once it is made, any thread may finish it. */
    private final class Reading {
        final BlockSnapshot snapshot = parts.recall.history().blocks();
        final long nowMs = group.getTimeMs();
        final List<Strand> served = new ArrayList<>();

        /** Of slots that are frozen, or have only just come. */
        private final List<Strand> waiting = new ArrayList<>();

        private final List<Strand> moved = new ArrayList<>();
        private final List<LossRecord> losses = parts.losses.snapshot();
        private final long checkedMs = parts.losses.latestMs();
        private final LogStamp lastPosting;
        private final FeedPage.Builder page = FeedPage.newBuilder();

        Reading(FeedTrack track, List<Strand> strands) {
            BitSet held = new BitSet(Placement.SLOTS);
            BitSet open = new BitSet(Placement.SLOTS);
            Placement placement = parts.holdings.placement();
            int number = parts.holdings.number();
            BitSet asked = Strand.slotsOf(strands);
            lastPosting = check.lastPosting(asked);
            for (int slot = asked.nextSetBit(0); slot >= 0; slot = asked.nextSetBit(slot + 1)) {
                if (placement.shardOfSlot(slot) == number) {
                    held.set(slot);
                    open.set(
                            slot,
                            parts.holdings.shardOfSlot(slot) == number
                                    && parts.holdings.arrivedBefore(slot) <= snapshot.sealedBefore());
                }
            }
            for (Strand strand : strands) {
                addUnlessEmpty(strand.within(open), served);
                addUnlessEmpty(strand.within(held).without(open), waiting);
                addUnlessEmpty(strand.without(held), moved);
            }
            served.sort(Comparator.comparingLong(Strand::fromMs));
            page.setTrack(check.stamped(track).clearStrands());
            if (!moved.isEmpty() || track.getAwaitsSlots()) {
                page.setWhereabouts(parts.holdings.describe()).setGroups(parts.holdings.shards());
            }
        }

        Answer answer(Window window, Sweep sweep) {
            try {
                sweep.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (sweep.archiveFailed()) {
                return Answers.rejected(Rejection.Reason.ARCHIVE_UNAVAILABLE);
            }
            FeedWitness latest = sweep.draft.witness();
            if (latest != null) {
                TrackCheck.noteGivenOut(
                        latest,
                        lastPosting,
                        page.setEvents(sweep.draft.finish(losses)).getTrackBuilder());
            }
            List<Strand> after = new ArrayList<>(served);
            after.remove(window.strand);
            after.addAll(sweep.strands());
            page.setAwaitsTime(sweep.sawLater() && window.untilMs == nowMs);
            // Only one sweep over all of it shows that the present millisecond has nothing.
            boolean sawAll = served.size() == 1 && window.strand.place() == null;
            return answer(after, sweep.sawLater() || !sawAll);
        }

        Answer answer(List<Strand> after, boolean sawMore) {
            boolean behind = after.stream()
                    .anyMatch(
                            strand -> strand.fromMs() < nowMs && !strand.slots().isEmpty());
            List<Strand> all = new ArrayList<>(after);
            all.addAll(waiting);
            all.replaceAll(strand -> strand.checkedAt(checkedMs));
            all.addAll(moved);
            page.setMore(sawMore || behind || !waiting.isEmpty())
                    .getTrackBuilder()
                    .addAllStrands(Strand.joined(all));
            return Answer.newBuilder()
                    .setFindings(Findings.newBuilder().setFeed(page))
                    .build();
        }

        private static void addUnlessEmpty(Strand strand, List<Strand> strands) {
            if (!strand.slots().isEmpty()) {
                strands.add(strand);
            }
        }
    }
}
