package dev.tallowpay.store.recent;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** A segment's order events, by slot and merchant. It is made only once the feed is read, and by its readers, so a checkout pays nothing for it.
 * Every event may be another merchant's, so it lies outside the heap. */
public final class MerchantIndex {
    /** A merchant's record has these cells: the slot's merchant before it, how many events it has, and where they lie. */
    private static final int EARLIER = 0;

    private static final int SIZE = 1;
    private static final int EVENTS = 2;
    private static final int RECORD_CELLS = 3;

    /** An event's are its address, and the latest time of posting up to it. Only credits from before format 6 have an earlier one of their own. */
    private static final int EVENT_CELLS = 2;

    private static final int NONE = AddressIndex.NONE;

    private final ItemPages pages;
    private final Arena memory;
    private final Hasher hasher;

    /** Finds a merchant's record by its id. */
    private final AddressIndex records;

    private final int[] lastOfSlot = new int[Placement.SLOTS];
    private final long[] laterThanAllMs = new long[Placement.SLOTS];
    private LongBuffer cells;
    private int usedCells;
    private int indexedUntil;

    MerchantIndex(ItemPages pages, Arena memory, Hasher hasher) {
        this.pages = pages;
        this.memory = memory;
        this.hasher = hasher;
        records = new AddressIndex(memory);
        cells = OffHeap.longs(memory, 256);
        Arrays.fill(lastOfSlot, NONE);
    }

    /** For the next segment that its pages hold. */
    void clear() {
        records.clear();
        Arrays.fill(lastOfSlot, NONE);
        Arrays.fill(laterThanAllMs, 0);
        usedCells = 0;
        indexedUntil = 0;
    }

    /** Takes in at most so many of the segment's new items, and returns whether it has all. */
    public boolean catchUp(int mostItems) {
        for (int i = 0; i < mostItems && indexedUntil < pages.end(); i++) {
            int address = pages.firstFrom(indexedUntil);
            add(address);
            indexedUntil = pages.endOf(address);
        }
        return indexedUntil >= pages.end();
    }

    public boolean hasAnyFrom(int slot, long timeMs) {
        return laterThanAllMs[slot] > timeMs;
    }

    /** The slot's merchants that have an event of that time or later. */
    public void addMerchants(int slot, long fromMs, List<Merchant> found) {
        for (int record = lastOfSlot[slot]; record != NONE; record = number(record + EARLIER)) {
            if (cells.get(eventOf(record, number(record + SIZE) - 1) + 1) >= fromMs) {
                found.add(new Merchant(record));
            }
        }
    }

    private void add(int address) {
        Item item = pages.at(address);
        Span subject = StorageKeys.subject(item.owner());
        long postedMs = item.sequence() != 0 && Parties.roleOf(subject) == Party.MERCHANT_FIELD_NUMBER
                ? Posted.timeOf(item.message())
                : Posted.NO_ORDER;
        if (postedMs == Posted.NO_ORDER) {
            return;
        }
        int slot = Placement.slotOf(subject.array(), subject.offset(), subject.length());
        long hash = hasher.of(0, item.owner());
        int record =
                records.find(hash, at -> pages.ownerAt(number(eventOf(at, 0))).hasBytesOf(item.owner()));
        if (record == NONE) {
            record = allocate(RECORD_CELLS);
            cells.put(record + EARLIER, lastOfSlot[slot]).put(record + SIZE, 0);
            lastOfSlot[slot] = record;
            records.add(hash, record);
        }
        laterThanAllMs[slot] = Math.max(laterThanAllMs[slot], addEvent(record, address, postedMs) + 1);
    }

    /** Returns the merchant's latest time. Its events move to twice the room whenever their number is a power of two. */
    private long addEvent(int record, int address, long postedMs) {
        int size = number(record + SIZE);
        if (Integer.bitCount(size) <= 1) {
            int moved = allocate(Math.max(1, 2 * size) * EVENT_CELLS);
            cells.put(moved, cells, size == 0 ? moved : eventOf(record, 0), size * EVENT_CELLS);
            cells.put(record + EVENTS, moved);
        }
        long latestMs = size == 0 ? postedMs : Math.max(postedMs, cells.get(eventOf(record, size - 1) + 1));
        int event = eventOf(record, size);
        cells.put(event, address).put(event + 1, latestMs).put(record + SIZE, size + 1L);
        return latestMs;
    }

    private int allocate(int count) {
        while (usedCells + count > cells.capacity()) {
            cells = OffHeap.doubled(memory, cells);
        }
        usedCells += count;
        return usedCells - count;
    }

    private int eventOf(int record, int place) {
        return number(record + EVENTS) + place * EVENT_CELLS;
    }

    private int number(int cell) {
        return (int) cells.get(cell);
    }

    /** One merchant's events in the segment, oldest first. It is good until the index changes. */
    public final class Merchant {
        private final int record;
        private final int size;
        private final byte[] id;

        private Merchant(int record) {
            this.record = record;
            size = number(record + SIZE);
            id = Parties.idOf(StorageKeys.subject(pages.ownerAt(addressAt(0))), Party.MERCHANT_FIELD_NUMBER)
                    .toByteArray();
        }

        public Span id() {
            return Span.of(id);
        }

        /** Gives the taker those after the sequence, from a time on, until it returns false. Returns whether it had all. */
        public boolean visit(long afterSequence, long fromMs, Predicate<Posted> taker) {
            for (int i = firstThat(at -> cells.get(eventOf(record, at) + 1) >= fromMs
                            && pages.sequenceAt(addressAt(at)) > afterSequence);
                    i < size;
                    i++) {
                Item item = pages.at(addressAt(i));
                if (!taker.test(new Posted(id(), item.sequence(), Posted.timeOf(item.message()), item.message()))) {
                    return false;
                }
            }
            return true;
        }

        private int firstThat(IntPredicate holdsFromThere) {
            int low = 0;
            for (int high = size; low < high; ) {
                int middle = (low + high) >>> 1;
                if (holdsFromThere.test(middle)) {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
            return low;
        }

        private int addressAt(int place) {
            return number(eventOf(record, place));
        }
    }
}
