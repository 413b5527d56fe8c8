package dev.tallowpay.store.history.index;

import java.util.Arrays;

/** Some items of one partition, in columns. It grows as it is filled. */
final class ItemBatch {
    private static final long[] EMPTY = {};

    int partition;
    int count;
    long[] keys = EMPTY;
    long[] ranks = EMPTY;

    /** They mean nothing if its index has none. */
    long[] values = EMPTY;

    boolean hasValues() {
        return IndexKind.of(partition).hasValues();
    }

    void begin(int next) {
        partition = next;
        count = 0;
    }

    void add(long key, long rank, long value) {
        reserve(count + 1);
        keys[count] = key;
        ranks[count] = rank;
        values[count++] = value;
    }

    void add(ItemBatch other, int from, int until) {
        reserve(count + until - from);
        System.arraycopy(other.keys, from, keys, count, until - from);
        System.arraycopy(other.ranks, from, ranks, count, until - from);
        if (hasValues()) {
            System.arraycopy(other.values, from, values, count, until - from);
        }
        count += until - from;
    }

    void reserve(int total) {
        if (total > keys.length) {
            int room = Math.max(total, keys.length + keys.length / 2);
            keys = Arrays.copyOf(keys, room);
            ranks = Arrays.copyOf(ranks, room);
            values = Arrays.copyOf(values, room);
        }
    }

    /** In a sorted batch, the place of the first item from there on that comes after this key and rank. */
    int firstAfter(int from, long key, long rank) {
        int low = from;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (isAfter(middle, key, rank)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    boolean isAfter(int item, long key, long rank) {
        return keys[item] == key ? ranks[item] > rank : Long.compareUnsigned(keys[item], key) > 0;
    }
}
