package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Overdue;
import dev.tallowpay.store.api.v4.ReservationRecord;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Units;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.Page;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The open reservations, all in memory. Nearly all end within milliseconds, so only those that are open at a flush
 * become rows. Merchants are given by their keys.
 */
public final class Reservations {
    /** What a leader allows them. They pile up only while shoppers' groups or the ledgers are away. */
    public static final long ROOM_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** Beside its record. It is part of the format. */
    private static final int HEAP_OF_ONE = 500;

    private static final int MOST = 100_000;

    private record Open(Name row, Name attempt, long madeMs, byte[] record) {
        ReservationRecord parse() {
            return Records.parse(ReservationRecord.parser(), record);
        }

        Name merchant() {
            return new Name(StorageKeys.ownerOf(row.bytes));
        }
    }

    private record Usage(int reservations, long bytes) {
        static final Usage NONE = new Usage(0, 0);

        Usage with(Open open, int sign) {
            return new Usage(reservations + sign, bytes + (long) sign * (HEAP_OF_ONE + open.record().length));
        }

        boolean isBelow(int most, long roomBytes) {
            return reservations < most && (roomBytes == 0 || bytes < roomBytes);
        }
    }

    private record Count(Name merchant, long id) implements Comparable<Count> {
        @Override
        public int compareTo(Count other) {
            return id == other.id ? merchant.compareTo(other.merchant) : Long.compare(id, other.id);
        }
    }

    private final Table table;
    private final GroupRecord.Builder group;
    private final Map<Name, Open> byRow = new LinkedHashMap<>();
    private final NavigableSet<Open> byAge =
            new TreeSet<>(Comparator.comparingLong(Open::madeMs).thenComparing(Open::row));
    private final Map<Name, Open> byAttempt = new HashMap<>();
    private final Map<Name, Usage> usages = new HashMap<>();
    private final Map<Count, Long> reservedUnits = new HashMap<>();
    private final Map<Name, Open> unsaved = new LinkedHashMap<>();
    private Usage total = Usage.NONE;

    /** Call before any entry is applied. */
    public Reservations(Table table, GroupRecord.Builder group) {
        this.group = group;
        this.table = table;
        List<byte[]> buckets = Slots.parse(group.getReservingSlots()).stream()
                .mapToObj(slot -> StorageKeys.bucketOf(slot, RowKind.RESERVATION))
                .toList();
        table.database().scanUncached(buckets, (key, value) -> {
            put(key, Records.parse(ReservationRecord.parser(), value));
            return true;
        });
        unsaved.clear();
    }

    boolean isEmpty() {
        return byRow.isEmpty();
    }

    public boolean anyOf(byte[] merchant) {
        return usages.containsKey(new Name(merchant));
    }

    long unitsOf(byte[] merchant, long count) {
        return reservedUnits.getOrDefault(new Count(new Name(merchant), count), 0L);
    }

    /** One merchant may have half. A room of 0 sets no bound in bytes. */
    boolean haveRoomFor(byte[] merchant, long roomBytes) {
        return total.isBelow(MOST, roomBytes)
                && usages.getOrDefault(new Name(merchant), Usage.NONE).isBelow(MOST / 2, roomBytes / 2);
    }

    @Nullable
    ReservationRecord find(byte[] merchant, String shopper, Text key) {
        Open open = byAttempt.get(attemptOf(merchant, shopper, key));
        return open == null ? null : open.parse();
    }

    static byte[] rowOf(byte[] merchant, long id) {
        return StorageKeys.row(
                merchant,
                RowKind.RESERVATION,
                Span.of(ByteBuffer.allocate(Long.BYTES).putLong(id).array()));
    }

    static long idOf(byte[] row) {
        return ByteBuffer.wrap(row).getLong(row.length - Long.BYTES);
    }

    void put(byte[] row, ReservationRecord record) {
        remove(row);
        Open open = new Open(
                new Name(row),
                attemptOf(
                        StorageKeys.ownerOf(row),
                        record.getShopper(),
                        record.getKey().getText()),
                record.getMadeMs(),
                record.toByteArray());
        byRow.put(open.row(), open);
        byAge.add(open);
        byAttempt.put(open.attempt(), open);
        count(open, 1);
        tally(open.merchant(), record.getUnitsList(), 1);
        unsaved.put(open.row(), open);
    }

    /** Returns its units; none if it is not open. */
    List<Units> remove(byte[] row) {
        Open open = byRow.remove(new Name(row));
        if (open == null) {
            return List.of();
        }
        byAge.remove(open);
        // A move may bring an attempt's next reservation before the end of its last.
        byAttempt.remove(open.attempt(), open);
        count(open, -1);
        if (unsaved.remove(open.row()) == null) {
            table.delete(row);
        }
        List<Units> units = open.parse().getUnitsList();
        tally(open.merchant(), units, -1);
        return units;
    }

    private void count(Open open, int sign) {
        total = total.with(open, sign);
        usages.compute(open.merchant(), (_, before) -> {
            Usage after = (before == null ? Usage.NONE : before).with(open, sign);
            return after.reservations() == 0 ? null : after;
        });
    }

    private void tally(Name merchant, List<Units> units, long sign) {
        for (Units some : units) {
            reservedUnits.merge(
                    new Count(merchant, some.getCount()),
                    sign * some.getQuantity(),
                    (before, change) -> before + change == 0 ? null : before + change);
        }
    }

    /** The rows of those that have units of a product whose row passes the test, in order. */
    List<byte[]> withUnitsOf(Predicate<byte[]> products) {
        return byRow.values().stream()
                .filter(open -> open.parse().getUnitsList().stream()
                        .anyMatch(units -> products.test(Shelves.rowOf(open.merchant().bytes, units.getSku()))))
                .map(Open::row)
                .sorted()
                .map(row -> row.bytes)
                .toList();
    }

    /** Oldest first, of the merchants whose rows pass the test. */
    public Overdue madeBy(long timeMs, long skip, int limit, Predicate<byte[]> merchants) {
        Page<Overdue.Item> page = new Page<>(limit);
        List<Open> overdue = byAge.stream()
                .takeWhile(open -> open.madeMs() <= timeMs)
                .filter(open -> merchants.test(open.row().bytes))
                .skip(skip)
                .limit(page.room() + 1)
                .toList();
        for (Open open : overdue) {
            if (page.isFull()) {
                break;
            }
            ReservationRecord record = open.parse();
            Overdue.Item item = Overdue.Item.newBuilder()
                    .setMerchant(Parties.idOf(open.row().bytes).text())
                    .setShopper(record.getShopper())
                    .setKey(record.getKey().getText())
                    .setReservation(record.getId())
                    .build();
            page.add(item, item.getSerializedSize());
        }
        return Overdue.newBuilder()
                .addAllReservations(page.items())
                .setMore(page.items().size() < overdue.size())
                .build();
    }

    /** Brings the table up to date. */
    public void save() {
        unsaved.values().forEach(open -> table.put(open.row().bytes, open.record()));
        group.setReservingSlots(
                Slots.of(usages.keySet().stream().mapToInt(merchant -> StorageKeys.slot(merchant.bytes)))
                        .toBytes());
        unsaved.clear();
    }

    /** The part that differs most comes first. */
    private static Name attemptOf(byte[] merchant, String shopper, Text key) {
        byte[] attempt = Overdue.Item.newBuilder()
                .setShopper(shopper)
                .setKey(key)
                .build()
                .toByteArray();
        return new Name(Span.join(Span.of(attempt), Span.of(merchant)).array());
    }
}
