package dev.tallowpay.store.recent;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.Movement;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The entries and keys between two seals, in memory and as bytes. Once adding has stopped, two threads may read. */
final class Segment {
    /** What an item is found by. A refund is found apart from its order's other entries, the latest by its order, and each by its version. */
    private enum By {
        KEY,
        SEQUENCE,
        SERIAL,
        REFUND,
        VERSION
    }

    private final Hasher hasher;
    private final ItemPages pages;
    private final AddressIndex keys;
    private final AddressIndex index;

    private final SlotOrder order;
    private final SlotSorter sorter;
    private int messageBytes;
    private int itemBytes;

    Segment(Arena memory, Hasher hasher) {
        this.hasher = hasher;
        pages = new ItemPages(memory);
        keys = new AddressIndex(memory);
        index = new AddressIndex(memory);
        order = new SlotOrder(memory);
        sorter = new SlotSorter(pages);
    }

    int messageBytes() {
        return messageBytes;
    }

    /** The messages with their heads and their owners' names. */
    int itemBytes() {
        return itemBytes;
    }

    ItemPages pages() {
        return pages;
    }

    boolean has(int slot) {
        return order.has(slot);
    }

    void addKey(byte[] owner, byte[] serial, Span settled) {
        append(owner, hashOf(owner), 0, serial, settled);
    }

    void addEntry(byte[] owner, long sequence, byte[] keySerial, FlatEntry entry) {
        long ofOwner = hashOf(owner);
        int address = append(owner, ofOwner, sequence, keySerial, entry.bytes());
        index.add(hashOf(ofOwner, sequence), address);
        if (entry.kind() == Entry.Kind.ORDER_VALUE
                ? entry.serial().hasBytesOf(Span.of(keySerial))
                : entry.kind() == Entry.Kind.FEES_VALUE) {
            return;
        }
        // Shoppers may all choose the same key, and so the same serial.
        Span shopper = Parties.isShopper(owner) ? Span.EMPTY : entry.counterparty();
        if (isRefundWithStatus(entry)) {
            addRefund(owner, shopper, entry, address);
        } else {
            index.add(hashOfSerial(ofOwner, entry.serial(), shopper), address);
        }
    }

    /** As {@link #addEntry} would add the shopper's entry of a {@linkplain Movement#isSimpleSale simple sale}. */
    void addPurchase(byte[] shopper, long sequence, Movement sale, long timeMs) {
        byte[] serial = requireNonNull(sale.keySerial());
        int from = pages.begin(shopper, sequence, serial, sale.mostEntryBytes());
        int address = finish(shopper, sale.putOwnEntry(pages.staged(), from, timeMs) - from);
        long ofOwner = hashOf(shopper);
        keys.addNow(hashOfKey(ofOwner, serial), address);
        index.add(hashOf(ofOwner, sequence), address);
    }

    /** Likewise the merchant's. */
    void addSale(byte[] merchant, long sequence, Movement sale, Owner shopper, long timeMs) {
        int from = pages.begin(merchant, sequence, Item.NO_KEY, sale.mostEntryBytes());
        int until = sale.putMerchantsEntry(pages.staged(), from, timeMs, shopper);
        finishSale(merchant, sequence, until - from, sale.serial(), Parties.idOf(shopper.key()));
    }

    /** Likewise one that has come from another shard. */
    void addSale(byte[] merchant, long sequence, FlatEntry sale, long timeMs) {
        int from = pages.begin(merchant, sequence, Item.NO_KEY, sale.bytes().length() + Puts.HEAD_BYTES);
        int until = sale.putPostedAt(pages.staged(), from, timeMs);
        finishSale(merchant, sequence, until - from, sale.serial(), sale.counterparty());
    }

    private void finishSale(byte[] merchant, long sequence, int bytes, Span serial, Span shopper) {
        int address = finish(merchant, bytes);
        long ofOwner = hashOf(merchant);
        index.add(hashOf(ofOwner, sequence), address);
        index.add(hashOfSerial(ofOwner, serial, shopper), address);
    }

    private void addRefund(byte[] owner, Span shopper, FlatEntry refund, int address) {
        long hash = hashOfRefunds(hashOf(owner), refund.serial(), shopper);
        index.add(hasher.of(hash + By.VERSION.ordinal(), refund.version()), address);
        int earlier = index.find(
                hash,
                at -> isAbout(pages.at(at), owner, refund.serial(), shopper)
                        && isRefundWithStatus(pages.at(at).flatEntry()));
        if (earlier == AddressIndex.NONE) {
            index.add(hash, address);
        } else if (pages.at(earlier).flatEntry().version() <= refund.version()) {
            index.replace(hash, earlier, address);
        }
    }

    /** Adds an item of an earlier run again. */
    void add(Item item) {
        byte[] owner = item.owner().toByteArray();
        byte[] keySerial = item.keySerial().toByteArray();
        if (item.sequence() == 0) {
            addKey(owner, keySerial, item.message());
        } else {
            addEntry(owner, item.sequence(), keySerial, item.flatEntry());
        }
    }

    /** The same in all segments that have one hasher. */
    long hashOfKey(byte[] owner, byte[] serial) {
        return hashOfKey(hashOf(owner), serial);
    }

    void prefetchKeys(long[] hashes, int count) {
        keys.prefetch(hashes, count);
    }

    void readyForReads() {
        index.placeWaiting();
    }

    boolean mayHaveKey(long hash) {
        return keys.find(hash, _ -> true) != AddressIndex.NONE;
    }

    @Nullable
    Item withKey(byte[] owner, byte[] serial) {
        return find(
                keys, owner, hashOfKey(owner, serial), item -> item.keySerial().hasBytesOf(Span.of(serial)));
    }

    @Nullable
    Item withSequence(byte[] owner, long sequence) {
        return find(index, owner, hashOf(hashOf(owner), sequence), item -> item.sequence() == sequence);
    }

    /**
     * Visits the owner's entries with this serial, but for refunds that a later one sums up. One may come twice.
     *
     * @param shopper the id of their counterparty, unless the owner is a shopper itself
     * @param known the sequence of an entry to leave out, or 0
     */
    void withSerial(byte[] owner, Span serial, Span shopper, long known, Consumer<Item> visitor) {
        IntPredicate visit = at -> {
            Item item = pages.sequenceAt(at) == known ? null : pages.at(at);
            if (item != null && isAbout(item, owner, serial, shopper)) {
                visitor.accept(item);
            }
            return false;
        };
        long ofOwner = hashOf(owner);
        keys.find(hashOf(ofOwner, By.KEY, serial), visit);
        index.find(hashOfSerial(ofOwner, serial, shopper), visit);
        index.find(hashOfRefunds(ofOwner, serial, shopper), visit);
    }

    /** Visits the order's refunds of this version, and seldom another of its entries. The arguments are as for {@link #withSerial}. */
    void withRefund(byte[] owner, Span serial, Span shopper, long version, Consumer<Item> visitor) {
        index.find(hasher.of(hashOfRefunds(hashOf(owner), serial, shopper) + By.VERSION.ordinal(), version), at -> {
            Item item = pages.at(at);
            if (isAbout(item, owner, serial, shopper)) {
                visitor.accept(item);
            }
            return false;
        });
    }

    private long hashOfSerial(long ofOwner, Span serial, Span shopper) {
        return hasher.of(hashOf(ofOwner, By.SERIAL, serial), shopper);
    }

    private long hashOfRefunds(long ofOwner, Span serial, Span shopper) {
        return hasher.of(hashOf(ofOwner, By.REFUND, serial), shopper);
    }

    /** For one thread, once adding has stopped. The result is good until the next call. */
    SlotItems ownersOf(int slot) {
        return sorter.sort(order.of(slot));
    }

    void clear() {
        pages.clear();
        index.clear();
        keys.clear();
        order.clear();
        messageBytes = 0;
        itemBytes = 0;
    }

    private int append(byte[] owner, long ofOwner, long sequence, byte[] keySerial, Span message) {
        int from = pages.begin(owner, sequence, keySerial, message.length());
        int address = finish(owner, message.copyTo(pages.staged(), from) - from);
        if (!Arrays.equals(keySerial, Item.NO_KEY)) {
            keys.addNow(hashOfKey(ofOwner, keySerial), address);
        }
        return address;
    }

    private int finish(byte[] owner, int bytes) {
        int address = pages.finish(owner, bytes);
        messageBytes += bytes;
        itemBytes += Item.sizeOf(owner, bytes);
        order.add(StorageKeys.slot(owner), address);
        return address;
    }

    private @Nullable Item find(AddressIndex among, byte[] owner, long hash, Predicate<Item> accepts) {
        @Nullable Item[] tried = new Item[1];
        int address = among.find(hash, at -> {
            Item item = pages.at(at);
            tried[0] = item;
            return item.owner().hasBytesOf(Span.of(owner)) && accepts.test(item);
        });
        return address == AddressIndex.NONE ? null : tried[0];
    }

    private static boolean isRefundWithStatus(FlatEntry entry) {
        return entry.kind() == Entry.Kind.REFUND_VALUE && entry.version() != 0;
    }

    private static boolean isAbout(Item item, byte[] owner, Span serial, Span shopper) {
        if (item.sequence() == 0 || !item.owner().hasBytesOf(Span.of(owner))) {
            return false;
        }
        FlatEntry entry = item.flatEntry();
        return entry.serial().hasBytesOf(serial)
                && (shopper.length() == 0 || entry.counterparty().hasBytesOf(shopper));
    }

    private long hashOf(byte[] owner) {
        return hasher.of(0, owner);
    }

    private long hashOf(long ofOwner, long sequence) {
        return hasher.of(ofOwner + By.SEQUENCE.ordinal(), sequence);
    }

    private long hashOfKey(long ofOwner, byte[] serial) {
        return hasher.of(ofOwner + By.KEY.ordinal(), serial);
    }

    private long hashOf(long ofOwner, By by, Span name) {
        return hasher.of(ofOwner + by.ordinal(), name);
    }
}
