package dev.tallowpay.store.moves;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Stores what shipments bring, and discards the data of slots that have left, or whose copy was broken off. */
public final class Unloading {
    /** Where rows go. */
    public interface RowSink {
        /** Throws {@link InvalidRequest} if it can be no row. */
        void check(byte[] key, byte[] value);

        void put(byte[] key, byte[] value);

        void delete(byte[] key);

        /** Puts the rows that are only in memory into the table. */
        void save();
    }

    /** The history that is still in memory. */
    public interface Sealing {
        long seal();

        void sealIfItHas(IntPredicate slots);
    }

    private final Holdings holdings;
    private final Table table;
    private final RowSink rows;
    private final History history;
    private final Sealing recent;

    public Unloading(Holdings holdings, Table table, RowSink rows, History history, Sealing recent) {
        this.holdings = holdings;
        this.table = table;
        this.rows = rows;
        this.history = history;
        this.recent = recent;
    }

    /** Does all of it, or nothing if any row is malformed or of another slot. */
    void unload(Shipment shipment, Slots awaited) {
        for (Shipment.Row row : shipment.getRowsList()) {
            byte[] key = row.getKey().toByteArray();
            InvalidRequest.unless(
                    StorageKeys.isOfAnOwner(key) && awaited.contains(StorageKeys.slot(key)),
                    "a shipment holds data of other slots");
            rows.check(key, row.getValue().toByteArray());
        }
        for (Shipment.Row row : shipment.getRowsList()) {
            if (row.hasValue()) {
                rows.put(row.getKey().toByteArray(), row.getValue().toByteArray());
            } else {
                rows.delete(row.getKey().toByteArray());
            }
        }
        shipment.getHistoryList().forEach(history::take);
    }

    /** Whether a stored row is of a copy that is under way. */
    public boolean isArriving(byte[] key) {
        return !holdings.mayHold(key) && !holdings.hasLeft(key);
    }

    /** Once history is searchable before the segment that this returns, it has all that was unloaded. */
    long endSegment() {
        return recent.seal();
    }

    /** History moves only once it is sealed, so call this when a slot has been frozen or has left. */
    public void sealWhatIsNotOpen() {
        recent.sealIfItHas(slot -> holdings.shardOfSlot(slot) != holdings.number());
    }

    /** Their history goes at once, and their rows step by step. */
    void spend(Slots slots) {
        if (!slots.isEmpty()) {
            recent.sealIfItHas(slots::contains);
            history.drop(slots);
            holdings.spend(slots);
        }
    }

    /** Returns whether more is left. */
    public boolean discardDue() {
        spend(holdings.keptTooLong());
        if (holdings.spent().isEmpty()) {
            return false;
        }
        discardSomeOf(holdings.spent());
        if (holdings.spent().isEmpty()) {
            table.freeDeleted();
        }
        return !holdings.spent().isEmpty();
    }

    public List<Fetch> fetchesToDiscardDue() {
        return fetchesToDiscard(holdings.spent());
    }

    /** For any thread. */
    List<Fetch> fetchesToDiscard(Slots slots) {
        SlotScan scan = scanOf(slots);
        return scan.slots().isEmpty() ? List.of() : List.of(scan.fetch(table.database()));
    }

    /** Of those that are spent. */
    void discardSomeOf(Slots slots) {
        SlotScan scan = scanOf(slots);
        if (scan.slots().isEmpty()) {
            return;
        }
        rows.save();
        List<byte[]> keys = new ArrayList<>();
        SlotScan next = scan.take(table, (key, _) -> keys.add(key));
        keys.forEach(rows::delete);
        holdings.noteDiscarded(
                Slots.of(scan.slots().stream().filter(slot -> next == null || slot < StorageKeys.slot(next.from()))),
                next == null ? ByteString.EMPTY : ByteString.copyFrom(next.from()));
    }

    /** Going on from the last step passes over none of its deletions. */
    private SlotScan scanOf(Slots slots) {
        Slots spent = holdings.spent().within(slots);
        byte[] from = holdings.discardedUntil().toByteArray();
        return from.length > 0 && spent.lowest(1).contains(StorageKeys.slot(from))
                ? new SlotScan(spent, from)
                : new SlotScan(spent);
    }
}
