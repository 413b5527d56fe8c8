package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.state.records.RowRecord;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rows stored one to a key, for an owner that has many, such as a merchant. A put needs no read. */
record SeparateRows(Table table, byte[] ownerKey) implements Rows {
    @Override
    public @Nullable Row get(String name) {
        byte[] stored = table.get(StorageKeys.row(ownerKey, name));
        return stored == null ? null : toRow(name, stored);
    }

    @Override
    public void put(Row row) {
        RowRecord record = RowRecord.newBuilder()
                .setValue(row.getValue())
                .setNumber(row.getNumber())
                .build();
        table.put(StorageKeys.row(ownerKey, row.getName()), record.toByteArray());
    }

    @Override
    public void delete(String name) {
        // A tombstone for a row that is not there would be stored, and slow every scan of the owner's rows.
        byte[] key = StorageKeys.row(ownerKey, name);
        if (table.get(key) != null) {
            table.delete(key);
        }
    }

    @Override
    public void scan(String prefix, String after, Predicate<Row> visitor) {
        byte[] first = StorageKeys.row(ownerKey, prefix);
        byte[] from = after.isEmpty() ? first : StorageKeys.successor(StorageKeys.row(ownerKey, after));
        table.scan(first, from, (key, stored) -> visitor.test(toRow(StorageKeys.rowName(ownerKey, key), stored)));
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
