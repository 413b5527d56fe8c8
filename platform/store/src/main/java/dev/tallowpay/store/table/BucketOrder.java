package dev.tallowpay.store.table;

import dev.tallowpay.store.table.WriteBuffer.Write;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The latest write of each key in a bucket, in the order of the keys. One owner can fill a whole buffer, so it puts
 * only a few keys on the heap at a time, and takes in new writes at little more than their own cost. For one thread.
 */
final class BucketOrder extends AbstractList<Write> {
    /** So many writes are sorted with their keys on the heap. */
    static final int SORTED_AT_ONCE = 8_192;

    private final IntFunction<Write> writeAt;
    private int[] addresses = {};
    private int size;
    private int taken;

    BucketOrder(IntFunction<Write> writeAt) {
        this.writeAt = writeAt;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Write get(int place) {
        return writeAt.apply(addresses[Objects.checkIndex(place, size)]);
    }

    /** How many of the bucket's writes it has taken in. */
    int taken() {
        return taken;
    }

    /** @param writes the bucket's, oldest first, with their addresses in the lower halves */
    BucketOrder catchUp(long[] writes, int count) {
        if (taken < count) {
            add(sorted(writes, taken, count));
            taken = count;
        }
        return this;
    }

    @Nullable
    Write find(byte[] key) {
        int place = placeOf(key);
        return place < size && compare(place, key) == 0 ? get(place) : null;
    }

    /** Of the least key that is not less than this one. */
    int placeOf(byte[] key) {
        return placeOf(key, 0, size);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Placed(byte[] key, int address, Write stored) implements Write {
        @Override
        public byte @Nullable [] value() {
            return stored.value();
        }
    }

    private BucketOrder sorted(long[] writes, int from, int until) {
        if (until - from > SORTED_AT_ONCE) {
            int middle = (from + until) >>> 1;
            return sorted(writes, from, middle).add(sorted(writes, middle, until));
        }
        Write[] some = new Write[until - from];
        Arrays.setAll(some, i -> {
            int address = (int) writes[from + i];
            Write stored = writeAt.apply(address);
            return new Placed(stored.key(), address, stored);
        });
        BucketOrder order = new BucketOrder(writeAt);
        order.addresses = KeyOrder.latestOfEach(some).stream()
                .mapToInt(write -> ((Placed) write).address)
                .toArray();
        order.size = order.addresses.length;
        return order;
    }

    private BucketOrder add(BucketOrder newer) {
        if (size == 0) {
            addresses = newer.addresses;
            size = newer.size;
            return this;
        }
        int[] places = new int[newer.size];
        int[] added = new int[newer.size];
        int count = 0;
        for (int i = 0, place = 0; i < newer.size; i++) {
            byte[] key = newer.get(i).key();
            place = placeSoonAfter(place, key);
            if (place < size && compare(place, key) == 0) {
                addresses[place] = newer.addresses[i];
            } else {
                places[count] = place;
                added[count++] = newer.addresses[i];
            }
        }
        insert(places, added, count);
        return this;
    }

    private void insert(int[] places, int[] added, int count) {
        if (size + count > addresses.length) {
            addresses = Arrays.copyOf(addresses, size + count + size / 4);
        }
        for (int i = count - 1, end = size; i >= 0; end = places[i--]) {
            System.arraycopy(addresses, places[i], addresses, places[i] + i + 1, end - places[i]);
            addresses[places[i] + i] = added[i];
        }
        size += count;
    }

    /** It looks in steps that double, so a near place is cheap. */
    private int placeSoonAfter(int from, byte[] key) {
        int low = from;
        int step = 1;
        for (; low + step <= size && compare(low + step - 1, key) < 0; step *= 2) {
            low += step;
        }
        return placeOf(key, low, Math.min(size, low + step - 1));
    }

    private int placeOf(byte[] key, int from, int until) {
        int low = from;
        for (int high = until; low < high; ) {
            int middle = (low + high) >>> 1;
            if (compare(middle, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compare(int place, byte[] key) {
        return Arrays.compareUnsigned(get(place).key(), key);
    }
}
