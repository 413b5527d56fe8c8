package dev.tallowpay.pricing;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.LentPrices;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.pricing.ReadsAhead.Point;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Change;
import dev.tallowpay.store.api.Changes;
import dev.tallowpay.store.api.Holding;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.Slots;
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

    private final Loop loop;
    private final Clock clock;
    private final Coverage coverage;
    private final PriceTable table;
    private final ReadsAhead ahead = new ReadsAhead();
    private long position = NOWHERE;

    /** Tells the shard's history up to that position from others, in which it has lost writes. */
    private long mark;

    private long begunAt;
    private long asOf;
    private String prefetchedThrough = "";
    private boolean prefetchedAll;

    PriceCopy(Loop loop, Coverage coverage, long maxBytes, byte[] salt) {
        this.coverage = coverage;
        this.loop = loop;
        clock = loop.roughClock();
        table = new PriceTable(maxBytes, salt);
    }

    /** Null if any is missing, or the copy is too old to use. */
    Lookup.@Nullable Prices find(BasketView basket, int slot) {
        if (!coverage.includes(slot) || Lookup.Prices.tooOld(asOf, loop)) {
            return null;
        }
        long[] prices = new long[basket.lines().size()];
        for (int i = 0; i < prices.length; i++) {
            prices[i] = table.get(basket.product(i));
            if (prices[i] == PriceTable.ABSENT) {
                return null;
            }
        }
        return new Lookup.Prices(prices, asOf, false);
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

    /** The row after which to prefetch; null if there is nothing left to fetch, or no room for it. */
    @Nullable
    String prefetchAfter() {
        return prefetchedAll || table.full() ? null : prefetchedThrough;
    }

    /** Takes the answer to a poll from {@link #position}. */
    void follow(Changes changes, long sentAt) {
        cover(openIn(changes.getHolding()), sentAt);
        boolean reset = ahead.disprovedBy(changes, sentAt);
        if (reset) {
            table.clear();
            begunAt = loop.nanos();
        }
        if (coverage.hasSettledAfterGrowing() || reset) {
            prefetchedThrough = "";
            prefetchedAll = false;
        }
        for (Change change : changes.getChangesList()) {
            put(change.getRow(), !table.full());
        }
        position = changes.getPosition();
        mark = changes.getMark();
        if (!changes.getMore()) {
            confirm(sentAt);
        }
    }

    /**
     * Whether rows read at this position may be kept. If the feed has overtaken the read, it may have
     * passed a change to one of them, and would never correct it.
     */
    boolean accepts(long readPosition, long readMark, Slots open, long sentAt) {
        cover(open, sentAt);
        if (!started()) {
            position = readPosition;
            mark = readMark;
            begunAt = loop.nanos();
            asOf = sentAt;
        } else if (readPosition == position && readMark == mark) {
            confirm(sentAt);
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
    void keep(Row row, Slots open) {
        if (open.contains(Shelves.slotOfRow(row.getName()))) {
            put(row, true);
        }
    }

    /** Only for a read that {@link #accepts} allowed. */
    void keepPrefetched(String after, List<Row> rows, boolean more, Slots open) {
        for (Row row : rows) {
            if (open.contains(Shelves.slotOfRow(row.getName()))) {
                put(row, !table.full());
            }
        }
        if (after.equals(prefetchedThrough)) {
            prefetchedThrough = rows.isEmpty() ? after : rows.getLast().getName();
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

    Slots openIn(Holding holding) {
        return coverage.openIn(holding);
    }

    /** Every answer that moves {@code asOf} passes here first, and none that was asked for earlier has a say. */
    private void cover(Slots open, long sentAt) {
        if (!started() || sentAt - asOf >= 0) {
            coverage.become(open);
        }
    }

    private void put(Row row, boolean admit) {
        table.put(Span.of(row.getName()), row.getNumber(), admit);
    }

    private void confirm(long sentAt) {
        if (sentAt - asOf > 0) {
            asOf = sentAt;
        }
    }
}
