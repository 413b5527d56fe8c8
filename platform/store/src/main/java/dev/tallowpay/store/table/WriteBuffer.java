package dev.tallowpay.store.table;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes since the last flush, in place of RocksDB's memtable. A skip list pays for order on every
 * insert, in cache misses. Here a put is an append, and order is made only when a scan or the flush asks
 * for it, within one {@link StorageKeys#bucket}.
 *
 * <p>Its pages are outside the heap and are reused, so the garbage collector has nothing to do. Once
 * writing has stopped, a second thread may ask for {@link #sorted}.
 */
public final class WriteBuffer {
    /** A put or a deletion. It is good until the buffer is cleared. */
    public interface Write {
        byte[] key();

        /** Null for a deletion. */
        byte @Nullable [] value();
    }

    /** Its key is copied out once, for sorting. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Keyed(byte[] key, Stored stored) implements Write {
        @Override
        public byte @Nullable [] value() {
            return stored.value();
        }
    }

    private record Stored(ByteBuffer page, int offset) implements Write {
        @Override
        public byte[] key() {
            return copy(offset + HEADER, page.getInt(offset));
        }

        @Override
        public byte @Nullable [] value() {
            int length = page.getInt(offset + Integer.BYTES);
            return length == DELETED ? null : copy(offset + HEADER + page.getInt(offset), length);
        }

        /** Returns false unless the value is as long as the last. */
        private boolean overwrite(byte[] value) {
            boolean fits = page.getInt(offset + Integer.BYTES) == value.length;
            if (fits) {
                page.put(offset + HEADER + page.getInt(offset), value);
            }
            return fits;
        }

        private byte[] copy(int from, int length) {
            byte[] bytes = new byte[length];
            page.get(from, bytes);
            return bytes;
        }
    }

    private static final int DELETED = -1;
    private static final int HEADER = 2 * Integer.BYTES;
    private static final int PAGE_BYTES = 128 * 1024;
    private static final long[] NO_WRITES = {};

    /** So many writes are searched faster by their hashes than in their order. */
    private static final int FEW_WRITES = 2_048;

    /** Putting a write in order costs as much as passing it so many times. */
    private static final int PASSES_PER_SORT = 1_024;

    /** By the key's hash, the last write. A busy row is found here, and is rewritten in place. */
    private final long[] lately = new long[2048];

    /** These join their buckets together, so that their misses of the processor's cache overlap. */
    private final long[] unlisted = new long[128];

    private final int[] unlistedBuckets = new int[unlisted.length];
    private int unlistedCount;

    private final Arena memory;

    /**
     * Writes end to end, each as key length, value length, key and value. One that is longer than a page has an
     * array to itself.
     */
    private final List<ByteBuffer> pages = new ArrayList<>();

    private final List<ByteBuffer> sparePages = new ArrayList<>();
    private int sizeBytes;
    private boolean freesMuch;
    private Overlay.Layer newer = Overlay.Layer.EMPTY;

    /** Each bucket's writes, oldest first, as half of the key's hash and the address. */
    private final long[][] buckets = new long[StorageKeys.BUCKETS][];

    private final int[] bucketSizes = new int[StorageKeys.BUCKETS];

    /** Of the buckets that have been scanned, or often searched. */
    private final Map<Integer, BucketOrder> orders = new HashMap<>();

    /** Writes that searches of long buckets have passed one by one, since one was last put in order. */
    private long passed;

    /** It takes memory as it fills. */
    public WriteBuffer(Arena memory) {
        this.memory = memory;
        Arrays.fill(buckets, NO_WRITES);
    }

    public static NavigableMap<byte[], Write> newSortedMap() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    public int sizeBytes() {
        return sizeBytes;
    }

    /** A null value deletes. */
    public void put(byte[] key, byte @Nullable [] value) {
        int hash = (int) StorageKeys.hash(key);
        int place = hash & (lately.length - 1);
        long last = lately[place];
        if (value != null && last != 0 && isOf(last, key, hash) && writeAt(last).overwrite(value)) {
            return;
        }
        lately[place] = (long) hash << Integer.SIZE | append(key, value);
        unlisted[unlistedCount] = lately[place];
        unlistedBuckets[unlistedCount] = StorageKeys.bucket(key);
        if (++unlistedCount == unlisted.length) {
            list();
        }
    }

    /** Adds the latest writes to their buckets. Call it before another thread reads. */
    void list() {
        if (unlistedCount == 0) {
            return;
        }
        for (int i = 0; i < unlistedCount; i++) {
            int bucket = unlistedBuckets[i];
            if (bucketSizes[bucket] == buckets[bucket].length) {
                buckets[bucket] = Arrays.copyOf(buckets[bucket], Math.max(16, 2 * bucketSizes[bucket]));
            }
            buckets[bucket][bucketSizes[bucket]++] = unlisted[i];
        }
        unlistedCount = 0;
    }

    /** Its scans and its flush take these rows too, in place of its own writes of the same keys. */
    void cover(Overlay.Layer rows) {
        newer = rows;
    }

    void noteFreesMuch() {
        freesMuch = true;
    }

    boolean freesMuch() {
        return freesMuch;
    }

    private boolean isOf(long entry, byte[] key, int hash) {
        return (int) (entry >>> Integer.SIZE) == hash
                && Arrays.equals(writeAt(entry).key(), key);
    }

    /** Caches and filters leave few keys to look for, so a bucket is put in order only once searches have cost as much. */
    public @Nullable Write get(byte[] key) {
        list();
        int bucket = StorageKeys.bucket(key);
        BucketOrder order = bucketSizes[bucket] > FEW_WRITES ? orderForSearch(bucket) : null;
        int hash = (int) StorageKeys.hash(key);
        long[] writes = buckets[bucket];
        for (int i = bucketSizes[bucket] - 1, first = order == null ? 0 : order.taken(); i >= first; i--) {
            if (isOf(writes[i], key, hash)) {
                return writeAt(writes[i]);
            }
        }
        return order == null ? null : order.find(key);
    }

    private @Nullable BucketOrder orderForSearch(int bucket) {
        BucketOrder order = orders.get(bucket);
        long unordered = (long) bucketSizes[bucket] - (order == null ? 0 : order.taken());
        if (unordered > FEW_WRITES) {
            passed += unordered;
            if (passed > PASSES_PER_SORT * unordered) {
                passed = 0;
                return orderOf(bucket);
            }
        }
        return order;
    }

    private BucketOrder orderOf(int bucket) {
        return orders.computeIfAbsent(bucket, _ -> new BucketOrder(this::writeAt))
                .catchUp(buckets[bucket], bucketSizes[bucket]);
    }

    /** Adds the latest write of each key in a range, keeping the {@code most} lowest. The range must lie in {@code from}'s bucket. */
    public void collect(byte[] from, byte[] until, int most, NavigableMap<byte[], Write> into) {
        list();
        int bucket = StorageKeys.bucket(from);
        if (bucketSizes[bucket] > 0) {
            BucketOrder order = orderOf(bucket);
            int place = order.placeOf(from);
            while (place < order.size() && addIfLow(order.get(place), until, most, into)) {
                place++;
            }
        }
        newer.visit(bucket, write -> {
            if (Arrays.compareUnsigned(write.key(), from) >= 0) {
                addIfLow(write, until, most, into);
            }
        });
    }

    private static boolean addIfLow(Write write, byte[] until, int most, NavigableMap<byte[], Write> into) {
        byte[] key = write.key();
        boolean low = into.size() < most
                ? Arrays.compareUnsigned(key, until) < 0
                : Arrays.compareUnsigned(key, into.lastKey()) <= 0;
        if (low) {
            into.put(key, write);
            if (into.size() > most) {
                into.pollLastEntry();
            }
        }
        return low;
    }

    /** The latest write of each key in a bucket, in the order of the keys. */
    List<Write> sorted(int bucket) {
        list();
        List<Write> overlaid = new ArrayList<>();
        newer.visit(bucket, overlaid::add);
        if (overlaid.isEmpty() && bucketSizes[bucket] > BucketOrder.SORTED_AT_ONCE) {
            return new BucketOrder(this::writeAt).catchUp(buckets[bucket], bucketSizes[bucket]);
        }
        List<Write> all = new ArrayList<>();
        visit(bucket, all::add);
        all.addAll(overlaid);
        return KeyOrder.latestOfEach(all.toArray(new Write[0]));
    }

    /** Of two writes of one key, the older comes first. */
    private void visit(int bucket, Consumer<Write> visitor) {
        // In a loop of their own, these misses of the processor's cache overlap.
        Stored[] writes = new Stored[bucketSizes[bucket]];
        Arrays.setAll(writes, i -> writeAt(buckets[bucket][i]));
        int[] keyBytes = new int[writes.length];
        for (int i = 0; i < writes.length; i++) {
            keyBytes[i] = writes[i].page().getInt(writes[i].offset());
        }
        for (int i = 0; i < writes.length; i++) {
            visitor.accept(new Keyed(writes[i].copy(writes[i].offset() + HEADER, keyBytes[i]), writes[i]));
        }
    }

    public void clear() {
        pages.stream().filter(ByteBuffer::isDirect).forEach(sparePages::add);
        pages.clear();
        orders.clear();
        passed = 0;
        sizeBytes = 0;
        freesMuch = false;
        newer = Overlay.Layer.EMPTY;
        for (int bucket = 0; bucket < buckets.length; bucket++) {
            // Bursts come to one bucket after another, so arrays that were all kept would add up.
            if (buckets[bucket].length > 4 * bucketSizes[bucket]) {
                buckets[bucket] = NO_WRITES;
            }
        }
        Arrays.fill(bucketSizes, 0);
        Arrays.fill(lately, 0);
        unlistedCount = 0;
    }

    private int append(byte[] key, byte @Nullable [] value) {
        int bytes = HEADER + key.length + (value == null ? 0 : value.length);
        if (pages.isEmpty() || pages.getLast().remaining() < bytes) {
            pages.add(bytes > PAGE_BYTES ? ByteBuffer.allocate(bytes) : emptyPage());
        }
        ByteBuffer page = pages.getLast();
        int address = (pages.size() - 1) * PAGE_BYTES + page.position();
        page.putInt(key.length).putInt(value == null ? DELETED : value.length).put(key);
        if (value != null) {
            page.put(value);
        }
        sizeBytes += bytes;
        return address;
    }

    private ByteBuffer emptyPage() {
        return sparePages.isEmpty()
                ? memory.allocate(PAGE_BYTES).asByteBuffer()
                : sparePages.removeLast().clear();
    }

    private Stored writeAt(long entry) {
        int address = (int) entry;
        return new Stored(pages.get(address / PAGE_BYTES), address % PAGE_BYTES);
    }
}
