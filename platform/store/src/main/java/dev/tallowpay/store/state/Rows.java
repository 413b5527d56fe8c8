package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Row;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An owner's named rows, in the order of their names' UTF-8 bytes. */
interface Rows {
    @Nullable
    Row get(String name);

    void put(Row row);

    void delete(String name);

    /** Visits rows in order while the visitor returns true. An empty {@code after} starts at the first. */
    void scan(String prefix, String after, Predicate<Row> visitor);
}
