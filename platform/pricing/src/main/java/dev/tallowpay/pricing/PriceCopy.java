package dev.tallowpay.pricing;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.LentPrices;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.pricing.ReadsAhead.Point;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Offer;
import dev.tallowpay.store.api.v4.Offers;
import dev.tallowpay.store.api.v4.Whereabouts;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of some or all of one shard's prices.
 *
 * <p>The invariant: every price held was in force at {@code position} in the shard's changes or later,
 * and at the instant {@code asOf} the shard had not passed that position. So no price held was
 * replaced before {@code asOf}, for the slots of the {@link Coverage}: the prices of others may change on another shard.
 */
final class PriceCopy {
    private static final Duration CURRENT = Duration.ofSeconds(1);
    private static final long NOWHERE = -1;

    /** Before every offer. */
    static final Offer START = Offer.getDefaultInstance();

    private final Loop loop;
    private final Clock clock;
    private final Coverage coverage;
    private final OfferTable offers;
    private final PriceTable table;
    private final ReadsAhead ahead = new ReadsAhead();
    private long position = NOWHERE;

    /** Tells the shard's history up to that position from others, in which it has lost writes. */
    private long mark;

    private long begunAt;
    private long asOf;

    /** The shard's own time at an answer that showed it no further than this copy. Shards that bar old terms go by this. */
    private long confirmedMs;

    private Offer prefetchedThrough = START;
    private boolean prefetchedAll;

    PriceCopy(Loop loop, Coverage coverage, long maxBytes, byte[] salt) {
        this.coverage = coverage;
        this.loop = loop;
        clock = loop.roughClock();
        offers = new OfferTable(maxBytes, salt);
        table = offers.prices();
    }

    /** Null if any is missing, or the copy is too old to use. */
    Lookup.@Nullable Prices find(BasketView basket, int slot) {
        return find(basket, offers.digestsOf(basket), slot);
    }

    OfferTable offers() {
        return offers;
    }

    /** The same, with the basket's {@linkplain OfferTable#digestsOf digests}. */
    Lookup.@Nullable Prices find(BasketView basket, SipHash.Digest[] digests, int slot) {
        if (!coverage.includes(slot) || Lookup.Prices.tooOld(asOf, loop)) {
            return null;
        }
        return offers.find(basket, digests, asOf, Math.max(1, confirmedMs));
    }

    /** False until the first read: there is nothing to keep up to date. */
    boolean started() {
        return position != NOWHERE;
    }

    long position() {
        return position;
    }

    long mark() {
        return mark;
    }

    void limitTo(long maxBytes) {
        table.limitTo(maxBytes);
    }

    int size() {
        return table.size();
    }

    Duration age() {
        return started() ? Duration.ofNanos(clock.nanos() - asOf) : Duration.ZERO;
    }

    boolean current() {
        return clock.nanos() - asOf < CURRENT.toNanos();
    }

    /** The offer after which to prefetch; null if there is nothing left to fetch, or no room for it. */
    @Nullable
    Offer prefetchAfter() {
        return prefetchedAll || table.full() ? null : prefetchedThrough;
    }

    /** Takes the answer to a poll from {@link #position}. */
    void follow(Offers changes, long sentAt, long shardMs) {
        cover(openIn(changes.getWhereabouts()), sentAt, shardMs, !changes.getMore());
        boolean reset = ahead.disprovedBy(changes, sentAt);
        if (reset) {
            offers.clear();
            begunAt = loop.nanos();
        }
        if (coverage.hasSettledAfterGrowing() || reset) {
            prefetchedThrough = START;
            prefetchedAll = false;
        }
        for (Offer change : changes.getOffersList()) {
            offers.put(change, !table.full());
        }
        position = changes.getPosition();
        mark = changes.getMark();
        if (!changes.getMore()) {
            confirm(sentAt, shardMs);
        }
    }

    /**
     * Whether offers read at this position may be kept. If the feed has overtaken the read, it may have
     * passed a change to one of them, and would never correct it.
     */
    boolean accepts(long readPosition, long readMark, Slots open, long sentAt, long shardMs) {
        cover(open, sentAt, shardMs, !started() || readPosition <= position);
        if (!started()) {
            position = readPosition;
            mark = readMark;
            begunAt = loop.nanos();
            asOf = sentAt;
            confirmedMs = shardMs;
        } else if (readPosition == position && readMark == mark) {
            confirm(sentAt, shardMs);
        }
        noteRead(readPosition, readMark);
        return readPosition >= position;
    }

    private void noteRead(long readPosition, long readMark) {
        if (readPosition > position) {
            ahead.note(new Point(readPosition, readMark, loop.nanos()));
        }
    }

    /** Only for a read that {@link #accepts} allowed. */
    void keep(Offer offer, Slots open) {
        if (open.contains(slotOf(offer))) {
            offers.put(offer, true);
        }
    }

    /** Only for a read that {@link #accepts} allowed. */
    void keepPrefetched(Offer after, List<Offer> page, boolean more, Slots open) {
        for (Offer offer : page) {
            if (open.contains(slotOf(offer))) {
                offers.put(offer, !table.full());
            }
        }
        if (after.equals(prefetchedThrough)) {
            prefetchedThrough = page.isEmpty() ? after : page.getLast();
            prefetchedAll = !more;
        }
    }

    WantedPrices wanted(long from) {
        return WantedPrices.newBuilder()
                .setFrom(from)
                .setPosition(position)
                .setMark(mark)
                .setBegunNanosAgo(loop.nanos() - begunAt)
                .build();
    }

    /** Whether this copy has come as far as another node's, and in the same history of the shard. */
    boolean hasReached(WantedPrices wanted) {
        boolean sameHistory = (position == wanted.getPosition() && mark == wanted.getMark())
                || !wanted.hasBegunNanosAgo()
                || loop.nanos() - asOf < wanted.getBegunNanosAgo();
        return position >= wanted.getPosition() && sameHistory;
    }

    /** A part of this copy, for another node. */
    LentPrices lend(long from) {
        PriceTable.Part part = table.part(from);
        Point furthest = ahead.furthest().orElse(new Point(position, mark, asOf));
        return LentPrices.newBuilder()
                .setReady(true)
                .setPosition(position)
                .setTotal(table.size())
                .setSlots(ByteString.copyFrom(part.slots()))
                .setNext(part.next())
                .setFurthest(furthest.position())
                .setFurthestMark(furthest.mark())
                .build();
    }

    /**
     * Keeps another node's prices unless the feed has overtaken them, and returns whether it did. Unlike a read
     * they confirm nothing: their lender may have been cut off for any time.
     */
    boolean keepLent(LentPrices lent) {
        if (!lent.getReady() || lent.getPosition() < position) {
            return false;
        }
        noteRead(lent.getFurthest(), lent.getFurthestMark());
        table.putAll(lent.getSlots().asReadOnlyByteBuffer(), lent.getTotal());
        prefetchedAll |= lent.getNext() == 0;
        return true;
    }

    Slots openIn(Whereabouts whereabouts) {
        return coverage.openIn(whereabouts);
    }

    /**
     * Every answer that moves {@code asOf} passes here first, and none that was asked for earlier has a say. A copy that is
     * behind gains no slot, for the changes that it lacks may say that the slot has been away.
     */
    private void cover(Slots open, long sentAt, long shardMs, boolean caughtUp) {
        if (!started() || sentAt - asOf >= 0) {
            // Answers can overtake each other, and these slots may have left since this one.
            confirmedMs = Math.min(confirmedMs, shardMs);
            coverage.become(caughtUp ? open : coverage.within(open));
        }
    }

    private static int slotOf(Offer offer) {
        return Placement.slotOf(Party.MERCHANT.subject(offer.getMerchant()));
    }

    private void confirm(long sentAt, long shardMs) {
        if (sentAt - asOf >= 0) {
            asOf = sentAt;
            confirmedMs = shardMs;
        }
    }
}
