package dev.tallowpay.store.feed;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.FeedPlace;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The events that one page draws on: those of a strand's slots that were posted from its time until a later one. */
final class Window {
    static final Comparator<Span> BY_BYTES = (one, other) -> Arrays.compareUnsigned(
            one.array(),
            one.offset(),
            one.offset() + one.length(),
            other.array(),
            other.offset(),
            other.offset() + other.length());

    final Strand strand;
    final long fromMs;
    final long untilMs;

    /** In the order in which they are read. */
    final int[] slots;

    private final FeedPlace begun;
    private final Span lastMerchant;

    private Window(Strand strand, long untilMs) {
        this.strand = strand;
        this.untilMs = Math.max(strand.fromMs(), untilMs);
        fromMs = strand.fromMs();
        FeedPlace place = strand.place();
        begun = place != null
                ? place
                : FeedPlace.newBuilder().setSlot(strand.slots().nextSetBit(0)).build();
        lastMerchant = Span.of(begun.getMerchant());
        slots = IntStream.concat(
                        IntStream.of(begun.getSlot()), strand.slots().stream().filter(slot -> slot != begun.getSlot()))
                .toArray();
    }

    /**
     * A slot that was begun is finished first. Otherwise the oldest strand catches up with the next, so that they become one, and
     * only the last goes on to the group's time.
     *
     * @param strands at least one, oldest first
     */
    static Window next(List<Strand> strands, long nowMs) {
        for (Strand strand : strands) {
            FeedPlace place = strand.place();
            if (place != null) {
                return new Window(strand, Math.min(nowMs, place.getUntilMs()));
            }
        }
        return new Window(
                strands.getFirst(),
                Math.min(nowMs, strands.size() > 1 ? strands.get(1).fromMs() : nowMs));
    }

    boolean has(long postedMs) {
        return postedMs >= fromMs && postedMs < untilMs;
    }

    /** Where the reader stands in the slot. */
    FeedPlace placeIn(int slot) {
        return (slot == begun.getSlot() ? begun.toBuilder() : FeedPlace.newBuilder())
                .setSlot(slot)
                .setUntilMs(untilMs)
                .build();
    }

    /** The merchant's events up to this sequence were read from memory, wherever they are now. */
    long readFromMemory(int slot, Span merchant) {
        int order = slot == begun.getSlot() ? BY_BYTES.compare(merchant, lastMerchant) : 1;
        return order < 0 ? Long.MAX_VALUE : order == 0 ? begun.getSequence() : 0;
    }
}
