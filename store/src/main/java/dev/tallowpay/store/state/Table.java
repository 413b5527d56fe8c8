package dev.tallowpay.store.state;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/** One column family, seen through the changes that have not been handed to RocksDB yet. */
final class Table {
    /** Takes the rows of a scan, in order, for as long as it returns true. */
    interface Visitor {
        boolean visit(byte[] key, byte[] value);
    }

    private final RocksDB db;
    private final ColumnFamilyHandle family;

    /** Sorted, so that scans can merge it and the memtable gets its keys in order. Null is a deletion. */
    private final NavigableMap<byte[], byte @Nullable []> pending = new TreeMap<>(Arrays::compareUnsigned);

    private long pendingBytes;

    Table(RocksDB db, ColumnFamilyHandle family) {
        this.db = db;
        this.family = family;
    }

    byte @Nullable [] get(byte[] key) {
        Map.Entry<byte[], byte @Nullable []> change = pending.ceilingEntry(key);
        if (change != null && Arrays.equals(change.getKey(), key)) {
            return change.getValue();
        }
        try {
            return db.get(family, key);
        } catch (RocksDBException e) {
            throw new StorageException("cannot read", e);
        }
    }

    void put(byte[] key, byte[] value) {
        pending.put(key, value);
        pendingBytes += key.length + value.length;
    }

    void delete(byte[] key) {
        pending.put(key, null);
        pendingBytes += key.length;
    }

    /** Visits the keys that have the prefix and are not less than {@code from}. */
    void scan(byte[] prefix, byte[] from, Visitor visitor) {
        byte[] start = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
        byte[] end = StorageKeys.endOf(prefix);
        if (Arrays.compareUnsigned(start, end) >= 0) {
            return;
        }
        try (Slice bound = new Slice(end);
                ReadOptions options = new ReadOptions().setIterateUpperBound(bound);
                RocksIterator stored = db.newIterator(family, options)) {
            stored.seek(start);
            merge(stored, pending.subMap(start, end).entrySet().iterator(), visitor);
        } catch (RocksDBException e) {
            throw new StorageException("cannot scan", e);
        }
    }

    private static void merge(
            RocksIterator stored, Iterator<Map.Entry<byte[], byte @Nullable []>> changes, Visitor visitor)
            throws RocksDBException {
        Map.Entry<byte[], byte @Nullable []> change = changes.hasNext() ? changes.next() : null;
        byte[] storedKey = keyOf(stored);
        while (true) {
            if (change != null && (storedKey == null || Arrays.compareUnsigned(change.getKey(), storedKey) <= 0)) {
                byte[] value = change.getValue();
                if (value != null && !visitor.visit(change.getKey(), value)) {
                    return;
                }
                boolean hidesStored = Arrays.equals(change.getKey(), storedKey);
                change = changes.hasNext() ? changes.next() : null;
                if (!hidesStored) {
                    continue;
                }
            } else if (storedKey == null || !visitor.visit(storedKey, stored.value())) {
                return;
            }
            stored.next();
            storedKey = keyOf(stored);
        }
    }

    private static byte @Nullable [] keyOf(RocksIterator stored) throws RocksDBException {
        if (stored.isValid()) {
            return stored.key();
        }
        stored.status(); // A failed read looks like the end until asked.
        return null;
    }

    long pendingBytes() {
        return pendingBytes;
    }

    void copyPendingTo(WriteBatch batch) throws RocksDBException {
        for (Map.Entry<byte[], byte @Nullable []> change : pending.entrySet()) {
            byte[] value = change.getValue();
            if (value == null) {
                batch.delete(family, change.getKey());
            } else {
                batch.put(family, change.getKey(), value);
            }
        }
    }

    void clearPending() {
        pending.clear();
        pendingBytes = 0;
    }
}
