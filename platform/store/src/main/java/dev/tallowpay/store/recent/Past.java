package dev.tallowpay.store.recent;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.history.Credits;
import dev.tallowpay.store.history.EntryRange;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.NotHere;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.StorageKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An owner's whole history, for the applying thread: what is sealed, and what is recent. Owners are given by their keys.
 *
 * <p>A replica that is catching up has more segments in memory than its leader had. So a command sees what was logged with it, and
 * only the segments that every replica has.
 */
public final class Past {
    private static final long POLL_NANOS = 200_000;

    private final History history;
    private final RecentHistory recent;
    private final Holdings holdings;

    /** Every replica has the segments from this one on, until the present entry ends. */
    private long sharedFrom;

    /** Look-ups leave out the segments before this one. */
    private long readFrom;

    public Past(History history, RecentHistory recent, Holdings holdings) {
        this.history = history;
        this.recent = recent;
        this.holdings = holdings;
    }

    public void beginEntry() {
        sharedFrom = recent.neededFrom();
    }

    /** Queries ask this replica's own {@link History}, which may be behind. So they need all segments. */
    public void endEntry() {
        readFrom = 0;
    }

    /**
     * Whether what the leader has logged with a command stands for all sealed history. Ask before any look-up for that command.
     *
     * @throws NotHere if the leader has searched too early for a slot that has just arrived
     */
    public boolean isSearched(byte[] owner, OptionalLong searchedBefore) {
        if (searchedBefore.isPresent()) {
            requireArrived(owner, searchedBefore.getAsLong());
        }
        boolean searched = searchedBefore.orElse(-1) >= sharedFrom;
        readFrom = searched ? sharedFrom : 0;
        return searched;
    }

    /** The same by this replica's own search. That waits for the disk, so a leader leaves no command to it. */
    public Recalled search(byte[] owner, Supplier<Recalled> search) {
        while (history.searchableBefore() < holdings.arrivedBefore(StorageKeys.slot(owner))) {
            LockSupport.parkNanos(POLL_NANOS);
        }
        return NotInMemory.await(search);
    }

    /** Call before a query asks {@link History}. */
    public void requireSearchable(byte[] owner) {
        requireArrived(owner, history.searchableBefore());
    }

    private void requireArrived(byte[] owner, long searchedBefore) {
        int slot = StorageKeys.slot(owner);
        if (!holdings.hasArrivedBefore(slot, searchedBefore)) {
            throw new NotHere(holdings.describe().toBuilder()
                    .setFrozen(
                            holdings.frozen().plus(Slots.of(IntStream.of(slot))).toBytes())
                    .build());
        }
    }

    /** The record of a key that is settled for good, if the recent segments have it; and else the sealed one. */
    public Recalled key(byte[] owner, byte[] serial, Recalled sealed) {
        return recent.mayHaveKey(recent.hashOfKey(owner, serial)) ? recentKey(owner, serial, sealed) : sealed;
    }

    private Recalled recentKey(byte[] owner, byte[] serial, Recalled sealed) {
        for (Segment segment : segmentsOf(owner)) {
            Item item = segment.withKey(owner, serial);
            if (item != null) {
                Recalled.Builder found = Recalled.newBuilder();
                return (item.sequence() == 0
                                ? found.setSettled(Records.parse(SettledKey.parser(), item.message()))
                                : found.setEntry(item.entry()))
                        .build();
            }
        }
        return sealed;
    }

    /** Adds the recent entries of an order to the sealed ones. */
    public SealedOrder order(Party party, OrderId order, SealedOrder sealed) {
        return order(party, StorageKeys.owner(party), order, sealed, 0);
    }

    public SealedOrder order(Party party, OrderId order) {
        return order(party, order, history.orders(party, List.of(order)).getFirst());
    }

    /** The order of each of these sales, which need not be read again. */
    public List<SealedOrder> ordersOf(Party party, List<Event> sales) {
        List<OrderId> ids = new ArrayList<>(sales.size());
        for (Event sale : sales) {
            ids.add(Objects.requireNonNull(SealedOrder.orderOf(party, sale.getEntry())));
        }
        List<SealedOrder> orders = new ArrayList<>(history.orders(party, ids));
        byte[] owner = StorageKeys.owner(party);
        for (int i = 0; i < ids.size(); i++) {
            Event sale = sales.get(i);
            orders.set(
                    i,
                    order(party, owner, ids.get(i), orders.get(i), sale.getSequence())
                            .with(sale));
        }
        return orders;
    }

    private SealedOrder order(Party party, byte[] owner, OrderId order, SealedOrder sealed, long known) {
        SealedOrder whole = sealed;
        Span shopper = party.hasShopper() ? Span.EMPTY : Span.of(order.getShopper());
        for (Item item : withSerial(owner, order.getSerial(), shopper, known)) {
            Entry entry = item.entry();
            if (Objects.equals(order, SealedOrder.orderOf(party, entry))) {
                whole = whole.with(item.sequence(), entry);
            }
        }
        return whole;
    }

    public boolean hasCredit(Party party, CreditQuery credit) {
        byte[] owner = StorageKeys.owner(party);
        Span serial = Span.of(credit.getSerial().toByteArray());
        Span payer = party.hasShopper() ? Span.EMPTY : Parties.idOf(StorageKeys.owner(credit.getPayer()));
        List<Item> items = new ArrayList<>();
        for (Segment segment : segmentsOf(owner)) {
            if (credit.getRefundVersion() == 0) {
                segment.withSerial(owner, serial, payer, 0, items::add);
            } else {
                segment.withRefund(owner, serial, payer, credit.getRefundVersion(), items::add);
            }
        }
        return items.stream().anyMatch(item -> Credits.isSought(party, item.entry(), credit))
                || history.hasCredit(party, credit);
    }

    /** Whether the entry, which must exist, has this {@linkplain EventDigests digest}. */
    public boolean hasEntry(Party party, long sequence, long digest) {
        byte[] owner = StorageKeys.owner(party);
        Item item = withSequence(segmentsOf(owner), owner, sequence);
        return item != null ? EventDigests.of(item.entry()) == digest : history.hasEntry(party, sequence, digest);
    }

    /** Those that are read first: at least one, and no more than fill a page. They must all exist. */
    public List<Entry> entries(Party party, EntryRange range) {
        byte[] owner = StorageKeys.owner(party);
        List<Segment> segments = segmentsOf(owner);
        List<Entry> entries = new ArrayList<>();
        for (int bytes = 0; entries.size() < range.count() && bytes < EntryRange.READ_BYTES; ) {
            Item item = withSequence(segments, owner, range.sequenceAt(entries.size()));
            if (item == null) {
                break;
            }
            entries.add(item.entry());
            bytes += item.message().length();
        }
        if (!entries.isEmpty()) {
            return entries;
        }
        int sealed = range.count();
        while (withSequence(segments, owner, range.first() + sealed - 1) != null) {
            sealed--;
        }
        return history.entries(party, new EntryRange(range.first(), sealed, range.newestFirst()));
    }

    private static @Nullable Item withSequence(List<Segment> segments, byte[] owner, long sequence) {
        for (Segment segment : segments) {
            Item item = segment.withSequence(owner, sequence);
            if (item != null) {
                return item;
            }
        }
        return null;
    }

    private List<Item> withSerial(byte[] owner, ByteString serial, Span counterparty, long known) {
        List<Item> items = new ArrayList<>(0);
        for (Segment segment : segmentsOf(owner)) {
            segment.withSerial(owner, Span.of(serial.toByteArray()), counterparty, known, items::add);
        }
        return items;
    }

    /** Earlier ones may have entries from the last time that the slot was here. */
    private List<Segment> segmentsOf(byte[] owner) {
        return recent.from(Math.max(readFrom, holdings.arrivedBefore(StorageKeys.slot(owner))));
    }
}
