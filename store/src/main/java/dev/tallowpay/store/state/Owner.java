package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.state.records.HeadRecord;
import dev.tallowpay.store.state.records.RowRecord;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One owner's totals, feeds and rows. The head is read on first use and written back by {@link #save}. */
final class Owner {
    private final Database database;
    private final String name;
    private final byte[] key;
    private @Nullable Head head;

    Owner(Database database, String name) {
        this.database = database;
        this.name = name;
        this.key = StorageKeys.owner(name);
    }

    String name() {
        return name;
    }

    byte[] key() {
        return key;
    }

    Head head() {
        if (head == null) {
            byte[] stored = database.heads().get(key);
            HeadRecord record =
                    stored == null ? HeadRecord.getDefaultInstance() : Records.parse(HeadRecord.parser(), stored);
            head = new Head(database.history(), key, record);
        }
        return head;
    }

    long count(Counter counter) {
        if (counter.hasTotal()) {
            return head().total(counter.getTotal(), counter.getInitial());
        }
        Row row = row(counter.getRow());
        return row == null ? counter.getInitial() : row.getNumber();
    }

    @Nullable
    Row row(String name) {
        byte[] stored = database.history().get(StorageKeys.row(key, name));
        return stored == null ? null : toRow(name, stored);
    }

    void put(Row row) {
        RowRecord record = RowRecord.newBuilder()
                .setValue(row.getValue())
                .setNumber(row.getNumber())
                .build();
        database.history().put(StorageKeys.row(key, row.getName()), record.toByteArray());
    }

    void delete(String name) {
        database.history().delete(StorageKeys.row(key, name));
    }

    /** Visits rows in order while the visitor returns true. An empty {@code after} starts at the first. */
    void scan(String prefix, String after, Predicate<Row> visitor) {
        byte[] first = StorageKeys.row(key, prefix);
        byte[] from = after.isEmpty() ? first : StorageKeys.successor(StorageKeys.row(key, after));
        database.history()
                .scan(first, from, (row, stored) -> visitor.test(toRow(StorageKeys.rowName(key, row), stored)));
    }

    void save() {
        if (head != null) {
            head.saveTo(database.heads());
        }
    }

    private static Row toRow(String name, byte[] stored) {
        RowRecord record = Records.parse(RowRecord.parser(), stored);
        return Row.newBuilder()
                .setName(name)
                .setValue(record.getValue())
                .setNumber(record.getNumber())
                .build();
    }
}
