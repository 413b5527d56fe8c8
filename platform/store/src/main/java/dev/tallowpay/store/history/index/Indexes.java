package dev.tallowpay.store.history.index;

import dev.tallowpay.store.history.records.FilterRecord;
import dev.tallowpay.store.history.records.HistoryManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A set of runs, which never changes. No item replaces another, so the runs need no order. */
public final class Indexes {
    public static final String SUFFIX = ".lookup";
    public static final String FILTER_SUFFIX = ".filter";

    private static final int SCAN_PAGES = 4;

    /** The newest first. */
    private final Run[] runs;

    private final KeyFilters filters;
    private final List<FilterRecord> savedFilters;

    Indexes(List<Run> runs, KeyFilters filters) {
        this.runs = runs.stream()
                .sorted(Comparator.comparingLong(Run::serial).reversed())
                .toArray(Run[]::new);
        this.filters = filters;
        savedFilters = filters.saved();
    }

    /** Sets the bit of each hash that its slot's filter passes. The caller need not hold the runs. */
    public void markPossibleKeys(int[] slots, long[] hashes, BitSet passed) {
        filters.mark(slots, hashes, passed);
    }

    /** Keeps the slot's runs open until {@link #release}. False if a later set has taken this one's place. */
    public boolean hold(int slot) {
        List<RunFile> files = runsOf(slot);
        for (int i = 0; i < files.size(); i++) {
            if (!files.get(i).hold()) {
                files.subList(0, i).forEach(RunFile::release);
                return false;
            }
        }
        return true;
    }

    public void release(int slot) {
        runsOf(slot).forEach(RunFile::release);
    }

    /** The items with this key, from a rank on. */
    public ItemCursor find(IndexKind kind, int slot, long key, long firstRank) {
        return new MergedCursor(ranges(kind.partition(slot), key, firstRank, key, 1));
    }

    /** The items of {@link IndexKind#KEYS} with this hash. It reads a run only once the newer ones have no more. */
    public ItemCursor findKey(int slot, long hash) {
        BitSet passed = new BitSet();
        markPossibleKeys(new int[] {slot}, new long[] {hash}, passed);
        Iterator<RunFile> files = (passed.isEmpty() ? List.<RunFile>of() : runsOf(slot)).iterator();
        GroupReader reader = new GroupReader(1);
        return new ItemCursor() {
            private @Nullable ItemCursor items;

            @Override
            public boolean next() throws IOException {
                while (items == null || !items.next()) {
                    if (!files.hasNext()) {
                        return false;
                    }
                    items = new RangeCursor(files.next(), reader, IndexKind.KEYS.partition(slot), hash, 0, hash);
                }
                standOn(items.partition, items.key, items.rank, items.value);
                return true;
            }

            @Override
            @Nullable
            RunFile source() {
                return items == null ? null : items.source();
            }
        };
    }

    /** The items of a slot's index, from a key on. */
    public ItemCursor scan(IndexKind kind, int slot, long firstKey) {
        return new MergedCursor(ranges(kind.partition(slot), firstKey, 0, -1, SCAN_PAGES));
    }

    public BlockPlace place(int slot, Hit hit) throws IOException {
        ItemCursor found = hit.source == null
                ? null
                : new RangeCursor(
                        hit.source, new GroupReader(1), IndexKind.PLACES.partition(slot), hit.block(), 0, hit.block());
        if (found == null || !found.next()) {
            found = find(IndexKind.PLACES, slot, hit.block(), 0);
            if (!found.next()) {
                throw new IOException("the index lacks block " + hit.block() + " of slot " + slot);
            }
        }
        return BlockPlace.at(found);
    }

    /** A manifest with only its runs and filters. */
    public HistoryManifest.Builder toManifest() {
        HistoryManifest.Builder manifest = HistoryManifest.newBuilder().addAllFilters(savedFilters);
        List.of(runs).forEach(run -> manifest.addRuns(run.toRecord()));
        return manifest;
    }

    public long fileBytes() {
        return List.of(runs).stream()
                        .mapToLong(run -> run.file().footer().fileBytes())
                        .sum()
                + savedFilters.stream().mapToLong(FilterRecord::getBytes).sum();
    }

    /** In memory, now. */
    public long filterBytes() {
        return filters.bytes();
    }

    /** How many runs a search in it may read. */
    public int runsWith(int slot) {
        return runsOf(slot).size();
    }

    private List<RangeCursor> ranges(int partition, long firstKey, long firstRank, long lastKey, int stepPages) {
        GroupReader reader = new GroupReader(stepPages);
        List<RangeCursor> cursors = new ArrayList<>();
        for (RunFile file : runsOf(IndexKind.slotOf(partition))) {
            cursors.add(new RangeCursor(file, reader, partition, firstKey, firstRank, lastKey));
        }
        return cursors;
    }

    private List<RunFile> runsOf(int slot) {
        List<RunFile> files = new ArrayList<>();
        for (Run run : runs) {
            if (run.has(slot)) {
                files.add(run.file());
            }
        }
        return files;
    }
}
