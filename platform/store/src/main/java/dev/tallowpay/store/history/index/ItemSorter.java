package dev.tallowpay.store.history.index;

/**
 * Sorts by key and rank. Keys are hashes or serial numbers, and so spread evenly: dealing them into buckets leaves few
 * to be put right. The items of one key should come in about the order of their ranks.
 */
final class ItemSorter {
    private final ItemBatch sorted = new ItemBatch();

    /** The result is good until the next call. */
    ItemBatch sort(ItemBatch items) {
        if (items.count < 2) {
            return items;
        }
        sorted.begin(items.partition);
        sorted.reserve(items.count);
        sorted.count = items.count;
        deal(items);
        long[] keys = sorted.keys;
        for (int i = 1; i < sorted.count; i++) {
            if (sorted.isAfter(i - 1, keys[i], sorted.ranks[i])) {
                moveBack(i);
            }
        }
        return sorted;
    }

    private void deal(ItemBatch items) {
        long[] keys = items.keys;
        int count = items.count;
        // With their first bits flipped, they compare as signed numbers.
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, keys[i] ^ Long.MIN_VALUE);
            most = Math.max(most, keys[i] ^ Long.MIN_VALUE);
        }
        long first = least ^ Long.MIN_VALUE;
        int shift = Math.max(0, Long.numberOfLeadingZeros(count) - 1 - Long.numberOfLeadingZeros(most - least));
        int[] starts = new int[(int) ((most - least) >>> shift) + 1];
        for (int i = 0; i < count; i++) {
            starts[(int) ((keys[i] - first) >>> shift)]++;
        }
        for (int bucket = 0, start = 0; bucket < starts.length; bucket++) {
            int size = starts[bucket];
            starts[bucket] = start;
            start += size;
        }
        for (int i = 0; i < count; i++) {
            int to = starts[(int) ((keys[i] - first) >>> shift)]++;
            put(to, keys[i], items.ranks[i], items.values[i]);
        }
    }

    private void moveBack(int from) {
        long key = sorted.keys[from];
        long rank = sorted.ranks[from];
        long value = sorted.values[from];
        int to = from;
        do {
            put(to, sorted.keys[to - 1], sorted.ranks[to - 1], sorted.values[to - 1]);
        } while (--to > 0 && sorted.isAfter(to - 1, key, rank));
        put(to, key, rank, value);
    }

    private void put(int at, long key, long rank, long value) {
        sorted.keys[at] = key;
        sorted.ranks[at] = rank;
        sorted.values[at] = value;
    }
}
