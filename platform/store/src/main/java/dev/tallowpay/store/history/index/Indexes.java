package dev.tallowpay.store.history.index;

import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.history.records.RunRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A set of runs, which never changes. No item replaces another, so the runs have no order. */
public final class Indexes {
    public static final String SUFFIX = ".lookup";

    /** @param dropped slots whose items in it no longer count */
    record Run(RunFile file, Slots dropped) {}

    private static final int SCAN_PAGES = 16;

    private final Run[] runs;

    Indexes(List<Run> runs) {
        this.runs = runs.toArray(Run[]::new);
    }

    /** Sets the bit of each hash that some filter passes. The caller need not hold the runs. */
    public void markPossibleKeys(long[] hashes, BitSet passed) {
        long stamp = RunFilter.CLOSING.tryReadLock();
        if (stamp == 0) {
            passed.set(0, hashes.length);
            return;
        }
        try {
            for (Run run : runs) {
                RunFilter filter = run.file().filter();
                if (filter != null) {
                    filter.touch(hashes, 0, hashes.length);
                }
            }
            for (Run run : runs) {
                RunFilter filter = run.file().filter();
                if (filter == null) {
                    passed.set(0, hashes.length);
                } else {
                    filter.mark(hashes, passed);
                }
            }
        } finally {
            RunFilter.CLOSING.unlockRead(stamp);
        }
    }

    private boolean mayHaveKey(long hash) {
        BitSet passed = new BitSet();
        markPossibleKeys(new long[] {hash}, passed);
        return passed.get(0);
    }

    public boolean isLoaded() {
        return Arrays.stream(runs).allMatch(run -> run.file().filter() != null);
    }

    /** Loads the filters that are not yet in memory. The caller holds the runs. */
    public void load(BooleanSupplier abandoned) throws IOException {
        for (Run run : runs) {
            run.file().load(abandoned);
        }
    }

    /** Keeps the runs open until {@link #release}. False if a later set has taken this one's place. */
    public boolean hold() {
        for (int i = 0; i < runs.length; i++) {
            if (!runs[i].file().hold()) {
                runs().subList(0, i).forEach(run -> run.file().release());
                return false;
            }
        }
        return true;
    }

    public void release() {
        runs().forEach(run -> run.file().release());
    }

    /** The items with this key, from a rank on. */
    public ItemCursor find(IndexKind kind, int slot, long key, long firstRank) throws IOException {
        int partition = kind.partition(slot);
        List<ItemCursor> cursors = new ArrayList<>();
        for (Run run : runsOf(slot)) {
            if (kind != IndexKind.KEYS || new Indexes(List.of(run)).mayHaveKey(key)) {
                cursors.add(run.file().range(partition, key, firstRank, partition, key, 1));
            }
        }
        return new MergedCursor(cursors);
    }

    /** The items of a slot's index, from a key on. */
    public ItemCursor scan(IndexKind kind, int slot, long firstKey) throws IOException {
        int partition = kind.partition(slot);
        List<ItemCursor> cursors = new ArrayList<>();
        for (Run run : runsOf(slot)) {
            cursors.add(run.file().range(partition, firstKey, 0, partition, -1, SCAN_PAGES));
        }
        return new MergedCursor(cursors);
    }

    public BlockPlace place(int slot, Hit hit) throws IOException {
        BlockPlace place = hit.source == null ? null : placeIn(hit.source, slot, hit.block());
        for (int i = 0; place == null && i < runs.length; i++) {
            place = runs[i].dropped().contains(slot) ? null : placeIn(runs[i].file(), slot, hit.block());
        }
        if (place == null) {
            throw new IOException("the index lacks block " + hit.block() + " of slot " + slot);
        }
        return place;
    }

    private static @Nullable BlockPlace placeIn(RunFile run, int slot, int block) throws IOException {
        int partition = IndexKind.PLACES.partition(slot);
        ItemCursor found = run.range(partition, block, 0, partition, block, 1);
        return found.next() ? BlockPlace.at(found) : null;
    }

    public List<RunRecord> toRecords() {
        return runs().stream()
                .map(run -> RunRecord.newBuilder()
                        .setName(run.file().name())
                        .setDropped(run.dropped().toBytes())
                        .build())
                .toList();
    }

    public long fileBytes() {
        return runs().stream().mapToLong(run -> run.file().footer().fileBytes()).sum();
    }

    public long filterBytes() {
        return runs().stream().mapToLong(run -> run.file().filterBytes()).sum();
    }

    List<Run> runs() {
        return List.of(runs);
    }

    private List<Run> runsOf(int slot) {
        return Arrays.stream(runs).filter(run -> !run.dropped().contains(slot)).toList();
    }
}
