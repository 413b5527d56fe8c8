package dev.tallowpay.store.recent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** A segment's order events, by slot and merchant. It is made only once the feed is read, and by its readers, so a checkout pays nothing for it. */
public final class MerchantIndex {
    private final ItemPages pages;
    private final Map<ByteString, Merchant> merchants = new HashMap<>();
    private final Map<Integer, List<Merchant>> bySlot = new HashMap<>();
    private final long[] laterThanAllMs = new long[Placement.SLOTS];
    private int indexedUntil;

    MerchantIndex(ItemPages pages) {
        this.pages = pages;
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
        for (Merchant merchant : bySlot.getOrDefault(slot, List.of())) {
            if (merchant.times[merchant.size - 1] >= fromMs) {
                found.add(merchant);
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
        Span id = Parties.idOf(subject, Party.MERCHANT_FIELD_NUMBER);
        Merchant merchant = merchants.get(UnsafeByteOperations.unsafeWrap(id.array(), id.offset(), id.length()));
        if (merchant == null) {
            merchant = new Merchant(id.toByteArray(), Placement.slotOf(subject.toByteArray()));
            merchants.put(UnsafeByteOperations.unsafeWrap(merchant.id), merchant);
            bySlot.computeIfAbsent(merchant.slot, _ -> new ArrayList<>()).add(merchant);
        }
        laterThanAllMs[merchant.slot] = Math.max(laterThanAllMs[merchant.slot], merchant.add(address, postedMs) + 1);
    }

    /** One merchant's events in the segment, oldest first. */
    public final class Merchant {
        private final byte[] id;
        private final int slot;
        private int[] addresses = new int[2];

        /** The latest time of posting up to each. Only credits from before format 6 have an earlier one of their own. */
        private long[] times = new long[2];

        private int size;

        private Merchant(byte[] id, int slot) {
            this.id = id;
            this.slot = slot;
        }

        public Span id() {
            return Span.of(id);
        }

        /** Gives the taker those after the sequence, from a time on, until it returns false. Returns whether it had all. */
        public boolean visit(long afterSequence, long fromMs, Predicate<Posted> taker) {
            for (int i = firstThat(at -> times[at] >= fromMs && pages.sequenceAt(addresses[at]) > afterSequence);
                    i < size;
                    i++) {
                Item item = pages.at(addresses[i]);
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

        private long add(int address, long postedMs) {
            if (size == addresses.length) {
                addresses = Arrays.copyOf(addresses, 2 * size);
                times = Arrays.copyOf(times, 2 * size);
            }
            addresses[size] = address;
            times[size] = size == 0 ? postedMs : Math.max(postedMs, times[size - 1]);
            return times[size++];
        }
    }
}
