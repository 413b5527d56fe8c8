package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.GroupRecordOrBuilder;
import dev.tallowpay.store.api.v4.MerchantRecord;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fees that have been kept from merchants, and have yet to be sent: one sum for each merchant and operator, so that an
 * operator's account changes once for many orders. All are in memory, and become their merchants' rows only for a flush or a
 * move. See journal/commission.md.
 */
public final class OwedFees {
    /** How long a sum grows. It is part of the format, like the next. */
    public static final long GATHER_MILLIS = 10_000;

    /** Of sums. Fees that would need another are sent one by one. */
    public static final int MOST = 32_768;

    private static final Span ROW = Span.of("f");

    /** What one merchant owes one operator. It is negative if more was refunded than sold. */
    static final class Sum {
        private final Name row;
        private final long dueMs;
        private long amount;
        private boolean changed;
        private boolean inTable;
        private int hintedAt;

        private Sum(Name row, long dueMs) {
            this.row = row;
            this.dueMs = dueMs;
        }

        byte[] row() {
            return row.bytes;
        }

        private boolean isOf(byte[] merchant, Span operator) {
            byte[] own = row.bytes;
            return StorageKeys.subject(own).hasBytesOf(StorageKeys.subject(merchant))
                    && StorageKeys.nameOf(own).skip(ROW.length()).hasBytesOf(operator);
        }

        long amount() {
            return amount;
        }

        Party operator() {
            return Names.operator(
                    StorageKeys.nameOf(row.bytes).skip(ROW.length()).text());
        }
    }

    private final Table table;
    private final GroupRecord.Builder group;
    private final Map<Name, Sum> byRow = new HashMap<>();
    private final NavigableSet<Sum> byTime =
            new TreeSet<>(Comparator.<Sum>comparingLong(sum -> sum.dueMs).thenComparing(sum -> sum.row));
    private final List<Sum> unsaved = new ArrayList<>();

    /** By a merchant's hash, the sum that was last added to there. Unlike the map, it can be prefetched without a row's key. */
    private final @Nullable Sum[] hints = new Sum[2 * MOST];

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long prefetched;

    /** Call before any entry is applied. */
    OwedFees(Table table, GroupRecord.Builder group) {
        this.table = table;
        this.group = group;
        stored(table.database(), group, (row, record) -> open(new Name(row), record).inTable = true);
    }

    /** Visits those of the last flush, whether their slots are still here or not. */
    public static void stored(
            Database database, GroupRecordOrBuilder group, BiConsumer<byte[], MerchantRecord> visitor) {
        List<byte[]> buckets = Slots.parse(group.getOwingSlots()).stream()
                .mapToObj(slot -> StorageKeys.bucketOf(slot, RowKind.MERCHANT))
                .toList();
        database.scanUncached(buckets, (key, value) -> {
            if (isRow(key)) {
                visitor.accept(key, Records.parse(MerchantRecord.parser(), value));
            }
            return true;
        });
    }

    static boolean isRow(byte[] key) {
        return StorageKeys.kind(key) == RowKind.MERCHANT
                && StorageKeys.nameOf(key).startsWith(ROW);
    }

    /** Brings the sums that these owners are likely to add to into the processor's cache. */
    void prefetch(long[] hashes, int count) {
        long read = 0;
        for (int i = 0; i < count && !byRow.isEmpty(); i++) {
            Sum sum = hints[hintOf(hashes[i])];
            read += sum == null ? 0 : sum.row.bytes.length;
        }
        prefetched = read;
    }

    /** Returns false, with nothing changed, if there is no room. The operator is given by its id. */
    boolean add(Owner merchant, Span operator, long change) {
        int place = hintOf(merchant.hash());
        Sum sum = hints[place];
        if (sum == null || !sum.isOf(merchant.key(), operator)) {
            sum = byRow.get(rowOf(merchant, operator));
        }
        if (sum == null ? byRow.size() >= MOST : Math.abs(sum.amount + change) > StoreLimits.AMOUNT) {
            return false;
        }
        if (sum == null) {
            sum = open(rowOf(merchant, operator), group.getTimeMs() + GATHER_MILLIS);
        }
        if (hints[place] != sum) {
            hints[sum.hintedAt] = null;
            hints[place] = sum;
            sum.hintedAt = place;
        }
        sum.amount += change;
        noteChanged(sum);
        return true;
    }

    private int hintOf(long hash) {
        return (int) hash & (hints.length - 1);
    }

    private static Name rowOf(Owner merchant, Span operator) {
        return new Name(StorageKeys.row(merchant.key(), RowKind.MERCHANT, Span.join(ROW, operator)));
    }

    /** One that a move has brought. */
    void put(byte[] row, MerchantRecord record) {
        remove(row);
        noteChanged(open(new Name(row), record));
    }

    void remove(byte[] row) {
        Sum sum = byRow.remove(new Name(row));
        if (sum != null) {
            byTime.remove(sum);
            hints[sum.hintedAt] = null;
            sum.changed = false;
            if (sum.inTable) {
                table.delete(row);
            }
        }
    }

    /** Oldest first. */
    Stream<Sum> dueBy(long timeMs) {
        return byTime.stream().takeWhile(sum -> sum.dueMs <= timeMs);
    }

    boolean anyDueAfter(long timeMs) {
        return !byTime.isEmpty() && byTime.last().dueMs > timeMs;
    }

    /** Brings the table up to date. */
    void save() {
        unsaved.removeIf(sum -> !sum.changed);
        for (Sum sum : unsaved) {
            MerchantRecord.Builder record = MerchantRecord.newBuilder();
            table.put(
                    sum.row(),
                    record.setFees(sum.amount).setFeesDueMs(sum.dueMs).build().toByteArray());
            sum.changed = false;
            sum.inTable = true;
        }
        unsaved.clear();
        if (byRow.isEmpty()) {
            group.clearOwingSlots();
        } else {
            group.setOwingSlots(Slots.of(byRow.keySet().stream().mapToInt(row -> StorageKeys.slot(row.bytes)))
                    .toBytes());
        }
    }

    private Sum open(Name row, MerchantRecord record) {
        Sum sum = open(row, record.getFeesDueMs());
        sum.amount = record.getFees();
        return sum;
    }

    private Sum open(Name row, long dueMs) {
        Sum sum = new Sum(row, dueMs);
        byRow.put(row, sum);
        byTime.add(sum);
        return sum;
    }

    private void noteChanged(Sum sum) {
        if (!sum.changed) {
            sum.changed = true;
            unsaved.add(sum);
        }
    }
}
