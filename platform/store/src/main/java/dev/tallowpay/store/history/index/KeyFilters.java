package dev.tallowpay.store.history.index;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.history.records.FilterRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RangeFilter} for every slot, and how they share their memory. A key is looked for in one of them, however many runs
 * there are. Any thread may look, and the rest is for the keeper's.
 */
final class KeyFilters implements AutoCloseable {
    /** With these, a filter passes one new key in 750. It then grows, if memory allows. */
    private static final double LEAST_BYTES_PER_KEY = 2;

    private static final double FIRST_BYTES_PER_KEY = 3.5;

    /** With fewer, a filter passes over one new key in 100. */
    private static final double CROWDED_BYTES_PER_KEY = 1.3;

    /** Resizing reads all of a filter's keys, which a smaller change would not repay. */
    private static final double LEAST_CHANGE = 1.2;

    private static final int COUNT = Placement.SLOTS / RangeFilter.SLOTS;
    private static final int MOST_FIRST_BYTES = 32 << 10;

    /** A start reads so many keys of a filter from the runs in about a millisecond. */
    private static final int LEAST_UNSAVED_KEYS = 50_000;

    /** A filter is saved once that costs so many bytes for each key that a start would have to read. */
    private static final int SAVED_BYTES_PER_KEY = 4;

    private static final int SAVED_BYTES_PER_KEY_AT_LEISURE = 16;

    /**
     * @param saves the format allows saved filters
     * @param tidy forget the keys of slots that have left
     */
    record Occasion(boolean saves, boolean atLeisure, boolean tidy) {}

    private final StampedLock freeing = new StampedLock();
    private final RangeFilter[] filters = new RangeFilter[COUNT];
    private final Path folder;
    private final long firstBytes;

    /** What is left once each could have its first bytes. */
    private final long sharedBytes;

    private @Nullable FilterRenewal renewal;
    private int lastRenewed;

    /** Keeps the compiler from dropping a read that only fills the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    KeyFilters(Path folder, long memoryBytes, List<Run> runs, List<FilterRecord> stored) {
        this.folder = folder;
        firstBytes = inBuckets(Math.min(MOST_FIRST_BYTES, memoryBytes / COUNT / 16));
        sharedBytes = memoryBytes - COUNT * firstBytes;
        for (int i = 0; i < COUNT; i++) {
            int first = i * RangeFilter.SLOTS;
            int end = first + RangeFilter.SLOTS;
            List<Run> some = runs.stream().filter(run -> run.hasAny(first, end)).toList();
            // Filters fill alike. Since they begin with different sizes, they grow at different times.
            long bytes = inBuckets(ThreadLocalRandom.current().nextLong(firstBytes * 4 / 7, firstBytes + 1));
            FilterRecord saved = stored.stream()
                    .filter(filter -> filter.getFirstSlot() == first && !some.isEmpty())
                    .findAny()
                    .orElse(null);
            long keys = some.stream().mapToLong(run -> run.keysOf(first, end)).sum();
            filters[i] = new RangeFilter(first, freeing, bytes, some.isEmpty() ? -1 : keys);
            filters[i].saved = saved;
            filters[i].unsavedKeys = some.stream()
                    .filter(run -> saved == null || run.serial() > saved.getSerial())
                    .mapToLong(run -> run.keysOf(first, end))
                    .sum();
        }
    }

    /** Sets the bit of each hash that its slot's filter passes. */
    void mark(int[] slots, long[] hashes, BitSet passed) {
        Bloom[] blooms = new Bloom[hashes.length];
        long stamp = freeing.readLock();
        try {
            for (int i = 0; i < hashes.length; i++) {
                blooms[i] = of(slots[i]).inForce();
            }
            long read = 0;
            for (int i = 0; i < hashes.length; i++) {
                read |= blooms[i].touch(hashes[i]);
            }
            touched = read;
            for (int i = 0; i < hashes.length; i++) {
                if (blooms[i].mayHave(hashes[i]) || blooms[i].equals(RangeFilter.ABSENT)) {
                    passed.set(i);
                }
            }
        } finally {
            freeing.unlockRead(stamp);
        }
    }

    void add(ItemBatch keys) {
        of(IndexKind.slotOf(keys.partition)).add(keys);
    }

    void dropped(Slots slots) {
        slots.stream().forEach(slot -> of(slot).untidy = true);
    }

    /** A start cannot tell the saved keys of a run from the others, so it reads them all. */
    void merged(RunMerge merge) {
        for (int slot = merge.firstSlot(); slot < merge.endSlot(); slot += RangeFilter.SLOTS) {
            RangeFilter filter = of(slot);
            long saved = filter.saved == null ? Long.MAX_VALUE : filter.saved.getSerial();
            for (Run input : merge.inputs()) {
                if (input.serial() <= saved && saved < merge.serial()) {
                    filter.unsavedKeys += input.keysOf(slot, Math.min(merge.endSlot(), slot + RangeFilter.SLOTS));
                }
            }
        }
    }

    boolean areCrowded() {
        return keys() * CROWDED_BYTES_PER_KEY > sharedBytes;
    }

    long bytes() {
        return Arrays.stream(filters).mapToLong(RangeFilter::bytes).sum();
    }

    List<FilterRecord> saved() {
        return Arrays.stream(filters)
                .map(filter -> filter.saved)
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Of all filters that are not in memory, or else of one. Null if none is due, or one is under way.
     *
     * @param serial the runs' highest
     */
    @Nullable
    FilterRenewal beginRenewal(List<Run> runs, long serial, Occasion occasion) {
        if (renewal != null && !renewal.hasEnded()) {
            return null;
        }
        double bytesPerKey = Math.min(FIRST_BYTES_PER_KEY, (double) sharedBytes / Math.max(1, keys()));
        List<FilterRenewal.Step> steps = loads(bytesPerKey);
        long freeBytes = sharedBytes - bytes();
        for (int left = COUNT; left > 0 && steps.isEmpty(); left--) {
            lastRenewed = (lastRenewed + 1) % COUNT;
            steps = renewalOf(filters[lastRenewed], bytesPerKey, freeBytes, occasion);
        }
        renewal = steps.isEmpty() ? null : new FilterRenewal(folder, steps, runs, serial);
        return renewal;
    }

    @Override
    public void close() {
        if (renewal != null) {
            renewal.end();
        }
        Arrays.stream(filters).forEach(RangeFilter::close);
    }

    /** Saved filters are used unless they would take too much, as after a change of the heap's size. */
    private List<FilterRenewal.Step> loads(double bytesPerKey) {
        List<FilterRenewal.Step> fromSaved = new ArrayList<>();
        List<FilterRenewal.Step> fromRuns = new ArrayList<>();
        long total = bytes();
        for (RangeFilter filter : filters) {
            if (filter.inForce().equals(RangeFilter.ABSENT)) {
                FilterRecord saved = filter.saved;
                // Drawn, so that they do not all grow at once.
                double drawn = ThreadLocalRandom.current().nextDouble(LEAST_BYTES_PER_KEY, FIRST_BYTES_PER_KEY);
                RangeFilter.Shape fresh = shapeOf(filter, (long) (filter.keys() * Math.min(drawn, bytesPerKey)));
                RangeFilter.Shape shape =
                        saved == null ? fresh : new RangeFilter.Shape(saved.getBytes(), saved.getWords());
                fromRuns.add(new FilterRenewal.Step(filter, fresh, null, false));
                fromSaved.add(new FilterRenewal.Step(filter, shape, saved, false));
                total += shape.bytes();
            }
        }
        return total <= sharedBytes + COUNT * firstBytes ? fromSaved : fromRuns;
    }

    private List<FilterRenewal.Step> renewalOf(
            RangeFilter filter, double bytesPerKey, long freeBytes, Occasion occasion) {
        long bytes = filter.bytes();
        long keys = filter.keys();
        if (bytes == 0) {
            return List.of();
        }
        RangeFilter.Shape wanted =
                shapeOf(filter, Math.min((long) (keys * bytesPerKey), bytes + Math.max(0, freeBytes)));
        if ((bytes < keys * LEAST_BYTES_PER_KEY && wanted.bytes() > bytes * LEAST_CHANGE)
                || bytes > wanted.bytes() * LEAST_CHANGE
                || filter.inForce().words() > Bloom.wordsFor(bytes, keys)
                || (filter.untidy && occasion.tidy)) {
            filter.untidy = false;
            return List.of(new FilterRenewal.Step(filter, wanted, null, occasion.saves && keys >= LEAST_UNSAVED_KEYS));
        }
        long worthBytes =
                filter.unsavedKeys * (occasion.atLeisure ? SAVED_BYTES_PER_KEY_AT_LEISURE : SAVED_BYTES_PER_KEY);
        return occasion.saves && filter.unsavedKeys >= LEAST_UNSAVED_KEYS && worthBytes >= bytes
                ? List.of(new FilterRenewal.Step(filter, null, null, true))
                : List.of();
    }

    private RangeFilter.Shape shapeOf(RangeFilter filter, long bytes) {
        long whole = Math.max(firstBytes, inBuckets(bytes));
        return new RangeFilter.Shape(whole, Bloom.wordsFor(whole, filter.keys()));
    }

    private long keys() {
        return Arrays.stream(filters).mapToLong(RangeFilter::keys).sum();
    }

    private RangeFilter of(int slot) {
        return filters[slot / RangeFilter.SLOTS];
    }

    private static long inBuckets(long bytes) {
        return Math.max(1, bytes / Bloom.BUCKET_BYTES) * Bloom.BUCKET_BYTES;
    }
}
