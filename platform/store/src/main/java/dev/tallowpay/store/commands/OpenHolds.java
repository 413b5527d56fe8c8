package dev.tallowpay.store.commands;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.HoldRecord;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Units;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.recent.Recall;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The holds that have not ended, as their merchants' rows, and the shard's queue of them by time. Merchants are given by their keys. */
public final class OpenHolds {
    private static final int PER_TICK = 256;

    /** For a hold that is due in a slot which is on its way, or that is in doubt. */
    private static final long PUT_OFF_MILLIS = 1_000;

    private final Rows rows;
    private final Table table;
    private final Holdings holdings;
    private final GroupRecord.Builder group;
    private final Reprieves reprieves;
    private final Losses losses;

    public OpenHolds(
            Rows rows, Table table, Holdings holdings, GroupRecord.Builder group, Reprieves reprieves, Losses losses) {
        this.losses = losses;
        this.reprieves = reprieves;
        this.rows = rows;
        this.table = table;
        this.holdings = holdings;
        this.group = group;
    }

    public static byte[] rowOf(byte[] merchant, OrderId order) {
        return StorageKeys.row(merchant, RowKind.HOLD, Span.of(order.toByteArray()));
    }

    /** It has no order if there is none. */
    HoldRecord get(byte[] merchant, OrderId order) {
        return rows.get(HoldRecord.parser(), rowOf(merchant, order));
    }

    /** Whether it may have ended in lost history. One that is missing may yet come back. */
    boolean isInDoubt(byte[] merchant, HoldRecord hold) {
        return losses.leaveInDoubt(merchant, hold.getSoldMs());
    }

    boolean isDue(byte[] merchant, HoldRecord hold) {
        return reprieves.isDue(merchant, hold);
    }

    /** For any thread: whether the write would end a hold that was open at the last flush. It may throw {@link NotInMemory}. */
    public boolean mayEndOne(Write write) {
        return (write.hasCapture() || write.hasVoidHold() || write.hasFund())
                && table.database()
                        .hasCached(rowOf(Parties.keyOf(write.getOwner()), requireNonNull(Recall.orderOf(write))));
    }

    /** An order that an accepted loss has let pay again adds to its hold. */
    void open(byte[] merchant, Entry sale, List<Units> units) {
        OrderId order = OrderId.newBuilder()
                .setShopper(sale.getCounterparty().getShopper())
                .setSerial(sale.getSerial())
                .build();
        HoldRecord earlier = get(merchant, order);
        HoldRecord.Builder hold = earlier.toBuilder()
                .setOrder(order)
                .setAmount(earlier.getAmount() + sale.getHeldChange())
                .setSoldMs(group.getFormat() < KnownCommands.REPRIEVE_FORMAT ? 0 : sale.getTimeMs())
                .addAllUnits(units);
        Terms terms = sale.getTerms();
        if (sale.hasTerms() && !earlier.hasOrder()) {
            hold.setTerms(terms.toBuilder().clearAdjustments());
        }
        if (!terms.getCard()) {
            hold.setExpiresMs(sale.getTimeMs() + 1_000 * Integer.toUnsignedLong(sale.getHoldS()));
            // A hold that has money is not unfunded.
            if (hold.getTerms().getCard()) {
                hold.clearHoldS().getTermsBuilder().clearCard();
            }
        } else if (!earlier.hasOrder()) {
            hold.setExpiresMs(terms.getExpiresMs()).setHoldS(sale.getHoldS());
        }
        put(merchant, hold.build());
    }

    /** The merchant is given by the key of any of its rows. */
    void put(byte[] merchant, HoldRecord hold) {
        byte[] row = rowOf(StorageKeys.ownerOf(merchant), hold.getOrder());
        rows.put(row, hold.toByteArray());
        enqueue(hold.getExpiresMs(), row, hold.getOrder());
    }

    /** The queue drops the holds that fall due while their slot is away. */
    void queueAgain(Slots back) {
        back.stream().forEach(slot -> {
            byte[] bucket = StorageKeys.bucketOf(slot, RowKind.HOLD);
            table.scan(bucket, bucket, (row, hold) -> {
                put(row, Records.parse(HoldRecord.parser(), hold));
                return true;
            });
        });
    }

    void remove(byte[] merchant, HoldRecord hold) {
        rows.delete(rowOf(merchant, hold.getOrder()));
        table.delete(placeOf(hold.getExpiresMs(), merchant, hold.getOrder()));
    }

    /** Gives the first of the holds that are due, with their merchants, to be ended. Returns whether more may be due. */
    boolean takeDue(BiConsumer<byte[], HoldRecord> expire) {
        long now = group.getTimeMs();
        if (!mayHaveAnyBy(now)) {
            return false;
        }
        List<Map.Entry<byte[], byte[]>> due = new ArrayList<>();
        table.scanRange(
                startOf(group.getHoldsDueFromMs()),
                startOf(now + 1),
                (place, row) -> due.add(Map.entry(place, row)) && due.size() < PER_TICK);
        boolean more = due.size() == PER_TICK;
        group.setHoldsDueFromMs(
                more ? ByteBuffer.wrap(due.getLast().getKey()).getLong(StorageKeys.DUE_HOLDS.length) : now + 1);
        for (Map.Entry<byte[], byte[]> queued : due) {
            table.delete(queued.getKey());
            byte[] row = queued.getValue();
            HoldRecord hold = rows.get(HoldRecord.parser(), row);
            if (!hold.hasOrder() || hold.getExpiresMs() > now || holdings.hasLeft(row)) {
                continue;
            }
            if (!holdings.isOpen(row) || isInDoubt(row, hold)) {
                enqueue(now + PUT_OFF_MILLIS, row, hold.getOrder());
            } else if (isDue(row, hold)) {
                expire.accept(StorageKeys.ownerOf(row), hold);
            } else {
                enqueue(reprieves.dueMs(row, hold), row, hold.getOrder());
            }
        }
        return more;
    }

    /** What a tick would read by this time. */
    List<Fetch> fetchesUntil(long timeMs) {
        byte[] from = startOf(group.getHoldsDueFromMs());
        Runnable read = () -> {
            List<byte[]> due = new ArrayList<>();
            table.database().fetch(from, startOf(timeMs + 1), (_, row) -> due.add(row) && due.size() < PER_TICK);
            due.forEach(this::fetch);
        };
        return mayHaveAnyBy(timeMs) ? List.of(new Fetch(Fetch.Kind.RECORD, read)) : List.of();
    }

    /** For any thread: brings into memory what it takes to end the hold in this row. */
    void fetch(byte[] row) {
        HoldRecord hold = Records.parse(HoldRecord.parser(), rows.fetch(row));
        byte[] merchant = StorageKeys.ownerOf(row);
        rows.fetchIfCold(merchant);
        rows.fetchIfCold(Reprieves.rowOf(merchant));
        rows.fetchIfCold(StorageKeys.owner(Names.shopper(hold.getOrder().getShopper())));
        if (!hold.getFunder().isEmpty()) {
            rows.fetchIfCold(StorageKeys.owner(Names.operator(hold.getFunder())));
        }
        hold.getUnitsList().forEach(units -> rows.fetchIfCold(Shelves.rowOf(merchant, units.getSku())));
    }

    boolean mayHaveAny() {
        return mayHaveAnyBy(Long.MAX_VALUE - 1);
    }

    private boolean mayHaveAnyBy(long timeMs) {
        return group.getHoldsDueFromMs() < Math.min(timeMs + 1, group.getHoldsDueUntilMs());
    }

    private void enqueue(long timeMs, byte[] row, OrderId order) {
        table.put(placeOf(timeMs, row, order), row);
        boolean empty = group.getHoldsDueFromMs() >= group.getHoldsDueUntilMs();
        group.setHoldsDueFromMs(empty ? timeMs : Math.min(group.getHoldsDueFromMs(), timeMs));
        group.setHoldsDueUntilMs(Math.max(group.getHoldsDueUntilMs(), timeMs + 1));
    }

    private static byte[] startOf(long timeMs) {
        return StorageKeys.chunk(StorageKeys.DUE_HOLDS, Math.max(0, timeMs));
    }

    /** By time, merchant, shopper and serial. The length at the end tells apart ids that have zero bytes. */
    private static byte[] placeOf(long timeMs, byte[] merchant, OrderId order) {
        Span id = Parties.idOf(merchant);
        return Span.join(
                        Span.of(startOf(timeMs)),
                        id,
                        Span.of("\0" + order.getShopper() + "\0"),
                        Span.of(order.getSerial().toByteArray()),
                        Span.of(new byte[] {(byte) id.length()}))
                .array();
    }
}
