package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.state.records.RowsRecord;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A few rows, such as a cart's, stored inside their owner's head. They cost no search and leave no tombstones. */
final class PackedRows implements Rows {
    private final NavigableMap<ByteString, Row> rows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    private int sizeBytes;

    PackedRows(ByteString stored) {
        for (ByteString row : Records.parse(RowsRecord.parser(), stored).getRowsList()) {
            put(Records.parse(Row.parser(), row));
        }
    }

    int sizeBytes() {
        return sizeBytes;
    }

    @Override
    public @Nullable Row get(String name) {
        return rows.get(ByteString.copyFromUtf8(name));
    }

    @Override
    public void put(Row row) {
        sizeBytes += sizeOf(row) - sizeOf(rows.put(row.getNameBytes(), row));
    }

    @Override
    public void delete(String name) {
        sizeBytes -= sizeOf(rows.remove(ByteString.copyFromUtf8(name)));
    }

    @Override
    public void scan(String prefix, String after, Predicate<Row> visitor) {
        for (Row row :
                rows.tailMap(ByteString.copyFromUtf8(after), after.isEmpty()).values()) {
            if (row.getName().startsWith(prefix) && !visitor.test(row)) {
                return;
            }
        }
    }

    void copyTo(Rows other) {
        rows.values().forEach(other::put);
    }

    ByteString toBytes() {
        RowsRecord.Builder record = RowsRecord.newBuilder();
        rows.values().forEach(row -> record.addRows(row.toByteString()));
        return record.build().toByteString();
    }

    private static int sizeOf(@Nullable Row row) {
        return row == null ? 0 : row.getSerializedSize();
    }
}
