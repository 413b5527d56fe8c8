package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.FeedCursor;
import dev.tallowpay.domain.FeedSlice;
import dev.tallowpay.domain.FeedTracks;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.ReadFeed;
import dev.tallowpay.domain.Request;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.FeedIds;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.FeedEvent;
import dev.tallowpay.store.api.v4.FeedEvents;
import dev.tallowpay.store.api.v4.OrderLine;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows one part of the feed, and checks the order of what it gets. */
final class FeedReader {
    /** An event in its place in one history. */
    record Seen(String merchant, long sequence, long digest, List<OrderLine> lines) {
        Seen(String merchant, long sequence, Entry entry) {
            this(merchant, sequence, EventDigests.of(entry), entry.getLinesList());
        }
    }

    final Set<Seen> seen = new HashSet<>();
    final Set<String> ids = new HashSet<>();
    int repeats;

    private final BitSet slots;
    private final Map<String, Long> lastSequences = new HashMap<>();
    private final Map<Long, Set<String>> merchantsByTime = new HashMap<>();
    private @Nullable FeedCursor cursor;

    FeedReader(int part, int parts) {
        slots = FeedTracks.slotsOfPart(part, parts);
    }

    boolean reads(String merchant) {
        return slots.get(Placement.slotOf(merchant));
    }

    Request.Builder request() {
        ReadFeed.Builder read = ReadFeed.newBuilder();
        return Request.newBuilder()
                .setCaller("operator:feed")
                .setReadFeed(
                        cursor == null
                                ? read.setStart(Strand.joined(List.of(new Strand(slots, 0, null)))
                                        .getFirst())
                                : read.setAfter(cursor));
    }

    void take(FeedSlice page) {
        for (FeedEvent event :
                Trusted.parse(FeedEvents.parser(), page.getEvents()).getEventsList()) {
            String merchant = Party.MERCHANT.subject(event.getMerchant());
            assertThat(reads(merchant)).isTrue();
            ids.add(FeedIds.of(event));
            merchantsByTime
                    .computeIfAbsent(
                            event.getEntry().getTimeMs() + event.getEntry().getTransitMs(), _ -> new HashSet<>())
                    .add(merchant);
            if (seen.add(new Seen(merchant, event.getSequence(), event.getEntry()))) {
                Long last = lastSequences.put(merchant, event.getSequence());
                assertThat(last == null ? 0 : last).as("%s in order", merchant).isLessThan(event.getSequence());
            } else {
                repeats++;
            }
        }
        cursor = page.getNext();
        assertThat(FeedTracks.isWellFormed(cursor)).isTrue();
        assertThat(new FeedTracks(cursor).slots()).isEqualTo(slots);
    }

    /** Whether it has had several merchants' events of the millisecond of its latest one from some group. */
    boolean endsInATie() {
        return cursor != null
                && cursor.getTracksList().stream()
                        .anyMatch(track -> merchantsByTime
                                        .getOrDefault(track.getWitness().getPostedMs(), Set.of())
                                        .size()
                                > 1);
    }

    /** Between a loss and its 400, the sequences of the lost events may come again. */
    void forgetOrder() {
        lastSequences.clear();
    }

    void beginAgain() {
        cursor = null;
        seen.clear();
        ids.clear();
        merchantsByTime.clear();
        forgetOrder();
    }
}
