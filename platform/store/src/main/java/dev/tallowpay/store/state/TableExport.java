package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.Slots;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies the leaving slots' part of the table: one scan, and again whatever is written once the scan has begun. */
final class TableExport implements AutoCloseable {
    private static final int SCAN_BYTES = 128 * 1024;

    /** Even an empty bucket costs a search of every file. */
    private static final int SCAN_BUCKETS = 64;

    private static final int CHANGED_BYTES = 1 << 20;
    private static final int MOST_CHANGED_KEYS = 200_000;

    private final Table table;
    private final Supplier<Slots> leaving;
    private final Queue<byte[]> unscanned = new ArrayDeque<>();
    private final Set<ByteString> changed = new LinkedHashSet<>();
    private byte[] scanFrom = Fields.NONE;
    private int bytes;

    TableExport(Table table, Supplier<Slots> leaving) {
        this.table = table;
        this.leaving = leaving;
        leaving.get().stream().forEach(slot -> unscanned.addAll(StorageKeys.bucketsOf(slot)));
        table.watch(key -> {
            if (isLeaving(key)) {
                changed.add(ByteString.copyFrom(key));
            }
        });
    }

    boolean isScanned() {
        return unscanned.isEmpty();
    }

    boolean isOverrun() {
        return changed.size() > MOST_CHANGED_KEYS;
    }

    /** Returns whether nothing is left. */
    boolean fill(Shipment.Builder shipment) {
        bytes = 0;
        for (Iterator<ByteString> keys = changed.iterator(); keys.hasNext() && bytes < CHANGED_BYTES; keys.remove()) {
            byte[] key = keys.next().toByteArray();
            add(shipment, key, table.get(key));
        }
        bytes = 0;
        for (int buckets = 0; buckets < SCAN_BUCKETS && bytes < SCAN_BYTES && !isScanned(); buckets++) {
            table.scan(unscanned.element(), scanFrom, (key, value) -> {
                add(shipment, key, value);
                scanFrom = StorageKeys.successor(key);
                return bytes < SCAN_BYTES;
            });
            if (bytes < SCAN_BYTES) {
                unscanned.remove();
            }
        }
        return isScanned() && changed.isEmpty();
    }

    @Override
    public void close() {
        table.watch(null);
    }

    private void add(Shipment.Builder shipment, byte[] key, byte @Nullable [] value) {
        bytes += key.length + (value == null ? 0 : value.length);
        if (isLeaving(key)) {
            Shipment.Entry.Builder entry = Shipment.Entry.newBuilder().setKey(ByteString.copyFrom(key));
            shipment.addEntries(value == null ? entry : entry.setValue(ByteString.copyFrom(value)));
        }
    }

    private boolean isLeaving(byte[] key) {
        return leaving.get().contains(StorageKeys.slot(key)) && !StorageKeys.isOfAShelf(key);
    }
}
