package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import java.util.ArrayList;
import java.util.List;

/** Looks at an owner without changing it: reads, and the conditions of branches. */
final class Reads {
    private Reads() {}

    static List<Found> find(Owner owner, List<Read> reads) {
        List<Found> found = new ArrayList<>(reads.size());
        List<Fetch> missing = new ArrayList<>();
        for (Read read : reads) {
            try {
                found.add(find(owner, read));
            } catch (NotInMemory e) {
                missing.addAll(e.fetches());
            }
        }
        if (!missing.isEmpty()) {
            throw new NotInMemory(missing);
        }
        return found;
    }

    static boolean allHold(Owner owner, List<Condition> conditions) {
        for (Condition condition : conditions) {
            if (!holds(owner, condition)) {
                return false;
            }
        }
        return true;
    }

    private static Found find(Owner owner, Read read) {
        return switch (read.getKindCase()) {
            case COUNTER ->
                Found.newBuilder().setNumber(owner.count(read.getCounter())).build();
            case ROW -> {
                Row row = owner.head().row(read.getRow());
                yield row == null
                        ? Found.getDefaultInstance()
                        : Found.newBuilder().addRows(row).build();
            }
            case SCAN -> scan(owner, read.getScan());
            case PAGE -> page(owner, read.getPage());
            case KIND_NOT_SET -> throw new IllegalArgumentException("unchecked read");
        };
    }

    private static Found scan(Owner owner, Read.Scan scan) {
        Found.Builder found = Found.newBuilder();
        Page<Row> page = new Page<>(scan.getLimit());
        owner.head().scan(scan.getPrefix(), scan.getAfter(), row -> {
            if (page.isFull()) {
                found.setMore(true);
                return false;
            }
            page.add(row, row.getSerializedSize());
            return true;
        });
        return found.addAllRows(page.items()).build();
    }

    private static Found page(Owner owner, Read.Page page) {
        List<ByteString> entries = owner.readFeed(page.getFeed(), page.getAfter(), page.getLimit());
        long length = owner.feedLength(page.getFeed());
        return Found.newBuilder()
                .addAllEntries(entries)
                .setNumber(length)
                .setMore(Long.compareUnsigned(page.getAfter() + entries.size(), length) < 0)
                .build();
    }

    private static boolean holds(Owner owner, Condition condition) {
        return switch (condition.getKindCase()) {
            case IN_RANGE -> {
                Condition.InRange range = condition.getInRange();
                long count = owner.count(range.getCounter());
                yield (!range.hasMin() || count >= range.getMin()) && (!range.hasMax() || count <= range.getMax());
            }
            case ROW_EXISTS -> owner.head().row(condition.getRowExists()) != null;
            case ROW_MISSING -> owner.head().row(condition.getRowMissing()) == null;
            case FEWER_ROWS -> hasFewerRows(owner, condition.getFewerRows());
            case KIND_NOT_SET -> throw new IllegalArgumentException("unchecked condition");
        };
    }

    private static boolean hasFewerRows(Owner owner, Condition.FewerRows bound) {
        int[] seen = {0};
        owner.head().scan(bound.getPrefix(), "", row -> ++seen[0] < bound.getThan());
        return seen[0] < bound.getThan();
    }
}
