package dev.tallowpay.store.table;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Ranges of products' keys that a scan was slow to find empty. Deleted keys stay until a merge, and each page of a
 * merchant who has removed a catalog would pass them all again. It changes no result, so replicas need not agree on it.
 */
final class EmptyRanges {
    private static final int MOST = 2_048;

    /** The end of each, by its first key. None overlaps or touches another. */
    private final NavigableMap<byte[], byte[]> ends = new TreeMap<>(Arrays::compareUnsigned);

    private final long slowNanos;
    private long writes;

    EmptyRanges(long slowNanos) {
        this.slowNanos = slowNanos;
    }

    /** The least key from this one on that may have a value. */
    byte[] firstFrom(byte[] key) {
        Map.Entry<byte[], byte[]> range = ends.floorEntry(key);
        return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0 ? range.getValue() : key;
    }

    /** Where the next range after this key begins, or else the end. */
    byte[] nextBefore(byte[] key, byte[] end) {
        byte[] next = ends.higherKey(key);
        return next != null && Arrays.compareUnsigned(next, end) < 0 ? next : end;
    }

    /** Call for each key that gets a value. */
    void written(byte[] key) {
        if (!isProduct(key)) {
            return;
        }
        writes++;
        Map.Entry<byte[], byte[]> range = ends.floorEntry(key);
        if (range != null && Arrays.compareUnsigned(key, range.getValue()) < 0) {
            ends.remove(range.getKey());
            add(range.getKey(), key.clone());
            add(StorageKeys.successor(key), range.getValue());
        }
    }

    static boolean isProduct(byte[] key) {
        return key[StorageKeys.KIND_AT] == RowKind.PRODUCT.ordinal();
    }

    /** Watches a scan of products from this key on. */
    final class Watch implements Visitor {
        private final long writesAtFirst = writes;
        private final Visitor visitor;
        private byte[] emptyFrom;
        private long sinceNanos = System.nanoTime();

        Watch(byte[] from, Visitor visitor) {
            emptyFrom = from.clone();
            this.visitor = visitor;
        }

        @Override
        public boolean visit(byte[] key, byte[] value) {
            reached(key);
            emptyFrom = StorageKeys.successor(key);
            boolean wantsMore = visitor.visit(key, value);
            sinceNanos = System.nanoTime();
            return wantsMore;
        }

        /** A scan may not see what its own visitor writes, so it then proves nothing. */
        void reached(byte[] key) {
            if (writes == writesAtFirst && System.nanoTime() - sinceNanos >= slowNanos) {
                add(emptyFrom, key.clone());
            }
        }
    }

    private void add(byte[] from, byte[] until) {
        if (Arrays.compareUnsigned(from, until) >= 0) {
            return;
        }
        Map.Entry<byte[], byte[]> before = ends.floorEntry(from);
        byte[] first = before != null && Arrays.compareUnsigned(before.getValue(), from) >= 0 ? before.getKey() : from;
        byte[] end = firstFrom(until);
        ends.subMap(first, end).clear();
        if (ends.size() == MOST) {
            ends.clear();
        }
        ends.put(first, end);
    }
}
