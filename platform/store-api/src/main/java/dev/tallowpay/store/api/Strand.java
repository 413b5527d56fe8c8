package dev.tallowpay.store.api;

import dev.tallowpay.store.api.v4.FeedPlace;
import dev.tallowpay.store.api.v4.FeedStrand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link FeedStrand} to work with. Nobody changes its slots. */
public record Strand(BitSet slots, long fromMs, @Nullable FeedPlace place, long checkedMs, long doubtedMs) {
    public Strand(BitSet slots, long fromMs, @Nullable FeedPlace place) {
        this(slots, fromMs, place, 0, 0);
    }

    /** Throws {@link IllegalArgumentException} unless they are well formed, and share no slot. */
    public static List<Strand> parse(List<FeedStrand> strands) {
        List<Strand> parsed = strands.stream().map(Strand::parse).toList();
        require(slotsOf(parsed).cardinality()
                == parsed.stream().mapToInt(each -> each.slots.cardinality()).sum());
        return parsed;
    }

    private static Strand parse(FeedStrand strand) {
        BitSet slots = new BitSet();
        for (int i = 0, at = 0; i < strand.getRunsCount(); i++) {
            int run = strand.getRuns(i);
            require(run >= 0 && run <= Placement.SLOTS - at);
            slots.set(at, at + run, i % 2 == 1);
            at += run;
        }
        FeedPlace place = strand.hasPlace() ? strand.getPlace() : null;
        require(strand.getFromMs() >= 0 && !slots.isEmpty());
        require(place == null
                || ((place.getSlot() | place.getBlocks() | place.getEntries()) >= 0 && slots.get(place.getSlot())));
        return new Strand(slots, strand.getFromMs(), place, strand.getCheckedMs(), strand.getDoubtedMs());
    }

    public static BitSet slotsOf(List<Strand> strands) {
        BitSet all = new BitSet();
        strands.forEach(strand -> all.or(strand.slots));
        return all;
    }

    /** Oldest first. Those of one time become one, unless both have a place, or they know of different losses. */
    public static List<FeedStrand> joined(List<Strand> strands) {
        List<Strand> joined = new ArrayList<>();
        for (Strand next : strands.stream()
                .filter(strand -> !strand.slots.isEmpty())
                .sorted(Comparator.comparingLong(Strand::fromMs).thenComparingLong(Strand::checkedMs))
                .toList()) {
            Strand last = joined.isEmpty() ? null : joined.getLast();
            if (last != null
                    && last.fromMs == next.fromMs
                    && last.checkedMs == next.checkedMs
                    && last.doubtedMs == next.doubtedMs
                    && (last.place == null || next.place == null)) {
                FeedPlace place = last.place == null ? next.place : last.place;
                joined.set(
                        joined.size() - 1,
                        new Strand(slotsOf(List.of(last, next)), next.fromMs, place, next.checkedMs, next.doubtedMs));
            } else {
                joined.add(next);
            }
        }
        return joined.stream().map(Strand::toMessage).toList();
    }

    public Strand within(BitSet others) {
        BitSet both = (BitSet) slots.clone();
        both.and(others);
        return only(both);
    }

    public Strand without(BitSet others) {
        BitSet rest = (BitSet) slots.clone();
        rest.andNot(others);
        return only(rest);
    }

    /**
     * For a history that may differ after this time from the one that was read. Blocks have their checksums to show that, and
     * memory has nothing.
     */
    public Strand backTo(long timeMs) {
        return new Strand(
                slots,
                Math.clamp(timeMs, 0, fromMs),
                place == null
                        ? null
                        : place.toBuilder().clearMerchant().clearSequence().build(),
                checkedMs,
                doubtedMs);
    }

    /** Once the holder of its slots has passed it. */
    public Strand checkedAt(long timeMs) {
        return new Strand(slots, fromMs, place, timeMs, 0);
    }

    public Strand doubtedUntil(long timeMs) {
        return new Strand(slots, fromMs, place, checkedMs, Math.max(doubtedMs, timeMs));
    }

    /** Whether the reader may have had an event of the slot that was posted at that time or later. */
    public boolean reaches(int slot, long timeMs) {
        return fromMs > timeMs || (place != null && place.getSlot() == slot && place.getUntilMs() > timeMs);
    }

    private Strand only(BitSet some) {
        return new Strand(
                some, fromMs, place != null && some.get(place.getSlot()) ? place : null, checkedMs, doubtedMs);
    }

    private FeedStrand toMessage() {
        FeedStrand.Builder strand = FeedStrand.newBuilder()
                .setFromMs(fromMs)
                .setCheckedMs(checkedMs)
                .setDoubtedMs(doubtedMs);
        for (int end = 0, first = slots.nextSetBit(0); first >= 0; first = slots.nextSetBit(end)) {
            strand.addRuns(first - end);
            end = slots.nextClearBit(first);
            strand.addRuns(end - first);
        }
        return (place == null ? strand : strand.setPlace(place)).build();
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw new IllegalArgumentException("a strand of the feed is malformed");
        }
    }
}
