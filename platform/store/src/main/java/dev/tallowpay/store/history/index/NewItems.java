package dev.tallowpay.store.history.index;

import java.io.IOException;
import java.util.Arrays;

/** Gathers items for a new run, in any order. */
public final class NewItems {
    /** A partition, a key, a rank and a value. */
    private static final int WIDTH = 4;

    private long[] items = new long[64 * WIDTH];
    private long[] order = {};
    private int count;

    public int count() {
        return count;
    }

    public void add(IndexKind kind, int slot, long key, long rank, long value) {
        int at = WIDTH * count++;
        long[] own = at < items.length ? items : grow();
        own[at] = kind.partition(slot);
        own[at + 1] = key;
        own[at + 2] = rank;
        own[at + 3] = value;
    }

    public void add(BlockPlace place) {
        add(IndexKind.PLACES, place.slot(), place.number(), place.rank(), place.value());
    }

    /** Their slots must come after those that the run has. */
    public void writeTo(RunOutput run) throws IOException {
        sort();
        for (int i = 0; i < count; i++) {
            int at = (int) order[i];
            run.add((int) items[at], items[at + 1], items[at + 2], items[at + 3]);
        }
    }

    public void clear() {
        count = 0;
    }

    private long[] grow() {
        items = Arrays.copyOf(items, 2 * items.length);
        return items;
    }

    /** Sorts numbers that hold an item's partition, the first bits of its key and its place. That leaves few to be put right. */
    private void sort() {
        order = order.length < count ? new long[items.length / WIDTH] : order;
        long[] allKeys = new long[IndexKind.COUNT];
        long differing = 0;
        for (int at = 0; at < count * WIDTH; at += WIDTH) {
            allKeys[(int) items[at] % IndexKind.COUNT] |= items[at + 1];
            differing |= items[at] ^ items[0];
        }
        int keyBits = Long.numberOfLeadingZeros(differing) - 1;
        long place = -1L >>> Long.numberOfLeadingZeros((long) count * WIDTH);
        for (int i = 0, at = 0; i < count; i++, at += WIDTH) {
            long key = items[at + 1] << Long.numberOfLeadingZeros(allKeys[(int) items[at] % IndexKind.COUNT]);
            order[i] = (((items[at] << keyBits) | (key >>> (Long.SIZE - keyBits))) & Long.MAX_VALUE & ~place) | at;
        }
        Arrays.sort(order, 0, count);
        long before = -1;
        for (int i = 0; i < count; i++) {
            long sorted = order[i];
            int at = (int) (sorted & place);
            int to = i;
            for (; (sorted & ~place) == before && to > 0 && isBefore(at, (int) order[to - 1]); to--) {
                order[to] = order[to - 1];
            }
            order[to] = at;
            before = sorted & ~place;
        }
    }

    private boolean isBefore(int one, int other) {
        return items[one] == items[other]
                && (items[one + 1] == items[other + 1]
                        ? items[one + 2] < items[other + 2]
                        : Long.compareUnsigned(items[one + 1], items[other + 1]) < 0);
    }
}
