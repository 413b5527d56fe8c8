package dev.tallowpay.store.history.index;

import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.history.records.HistoryManifest;
import dev.tallowpay.store.history.records.RunRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes each set of runs from the one before, and holds the current one. Use it from one thread. */
public final class IndexKeeper implements AutoCloseable {
    /** A start reads the filter of a run of an earlier format only to check it. So one with a larger filter is written again. */
    private static final int MOST_IDLE_FILTER_BYTES = 1 << 20;

    /** What a plan depends on. Reads count by their logarithm, so that it need not be made again after each. */
    private record Grounds(List<Run> runs, int reads, boolean narrow, boolean tidy, boolean packs) {
        boolean isStale(Run run) {
            return (tidy && run.untidy()) || (packs && run.file().footer().filterBytes() > MOST_IDLE_FILTER_BYTES);
        }
    }

    private final Path folder;
    private final long filterBytes;
    private final KeyFilters filters;

    /** The least dense first. */
    private final List<Run> runs = new ArrayList<>();

    /** Those that count no longer, and that readers may still be given. */
    private final List<Run> spent = new ArrayList<>();

    private @Nullable Merging merging;
    private @Nullable Grounds planned;
    private MergePlan plan = MergePlan.NONE;
    private long lastSerial;
    private volatile boolean packs;
    private volatile long mergedBytesPerSecond = 1;

    /**
     * Its filters pass every key until they are {@linkplain #beginRenewal renewed}.
     *
     * @param filterBytes all filters together get so many
     */
    public IndexKeeper(Path folder, HistoryManifest stored, long filterBytes) throws IOException {
        this.folder = folder;
        this.filterBytes = filterBytes;
        try {
            for (RunRecord run : stored.getRunsList()) {
                insert(Run.open(folder, run));
            }
        } catch (IOException e) {
            runs.forEach(run -> run.file().release());
            throw e;
        }
        filters = new KeyFilters(folder, filterBytes, runs, stored.getFiltersList());
        stored.getFiltersList().forEach(filter -> lastSerial = Math.max(lastSerial, filter.getSerial()));
        packs = runs.stream().anyMatch(run -> run.file().footer().isPacked());
        retireEmptyRuns();
    }

    /** From now on, files are written as format 9 has them. For any thread. */
    public void beginPacking() {
        packs = true;
    }

    public Indexes current() {
        return new Indexes(runs, filters);
    }

    /** Call once readers have been given the {@linkplain #current current} indexes. */
    public void published() {
        spent.forEach(run -> run.file().release());
        spent.clear();
    }

    /** Its keys go into the filters as they come. */
    public RunOutput beginRun() throws IOException {
        return new RunOutput(folder, packs ? null : new RunFilter(filterBytes), filters::add);
    }

    /** Changes no answer if it fails. */
    public void add(RunOutput run) throws IOException {
        add(List.of(run.finish()));
    }

    /** Adds all of these finished runs, or none. */
    void add(List<String> names) throws IOException {
        List<Run> added = new ArrayList<>();
        try {
            for (String name : names) {
                added.add(Run.open(folder, name, lastSerial + 1));
            }
        } catch (IOException e) {
            added.forEach(run -> run.file().release());
            throw e;
        }
        added.forEach(this::insert);
        retireEmptyRuns();
    }

    /** It rises whenever runs are added, other than by a merge. */
    public long lastSerial() {
        return lastSerial;
    }

    public void drop(Slots slots) {
        BitSet left = BitSet.valueOf(slots.toBytes().toByteArray());
        runs.replaceAll(run -> run.without(left, true));
        if (merging != null) {
            merging.leftMeanwhile.or(left);
        }
        retireEmptyRuns();
        filters.dropped(slots);
    }

    /**
     * A merge that is due, unless one is under way. In any case it sets {@link #mergedBytesPerSecond}.
     *
     * @param atLeisure no run has been added for a while
     * @param tidy also write a run again only to be rid of the slots that have left
     */
    public @Nullable Chore beginMerge(boolean atLeisure, boolean tidy) {
        long reads = runs.stream().mapToLong(run -> run.file().reads().sum()).sum();
        Grounds now = new Grounds(
                List.copyOf(runs),
                (int) (8 * Math.log1p((double) reads)),
                atLeisure || filters.areCrowded(),
                tidy,
                packs);
        if (!now.equals(planned)) {
            planned = now;
            plan = MergePlan.of(runs, now.narrow, now::isStale);
        }
        mergedBytesPerSecond = plan.bytesPerSecond();
        RunMerge due = plan.merge();
        if (merging != null || due == null) {
            return null;
        }
        merging = new Merging(due);
        return merging;
    }

    /** For any thread. */
    public long mergedBytesPerSecond() {
        return mergedBytesPerSecond;
    }

    /** Loads, resizes or saves filters, if any is due and no such work is under way. The runs must hold all keys so far. */
    public @Nullable FilterRenewal beginRenewal(boolean atLeisure, boolean tidy) {
        return filters.beginRenewal(List.copyOf(runs), lastSerial, new KeyFilters.Occasion(packs, atLeisure, tidy));
    }

    /** No chore may be at work. */
    @Override
    public void close() {
        if (merging != null) {
            merging.end();
        }
        filters.close();
        spent.addAll(runs);
        runs.clear();
        published();
    }

    private void insert(Run run) {
        lastSerial = Math.max(lastSerial, run.serial());
        runs.add(run);
        runs.sort(Comparator.comparingDouble(Run::density));
    }

    private void retireEmptyRuns() {
        runs.removeIf(run -> run.held().isEmpty() && spent.add(run));
    }

    private final class Merging implements Chore {
        private final RunMerge merge;
        private final BitSet leftMeanwhile = new BitSet();

        /** Null if it has no item, and once the keeper has it. */
        private volatile @Nullable Run written;

        Merging(RunMerge merge) {
            this.merge = merge;
            merge.inputs().forEach(run -> run.file().hold());
        }

        @Override
        public void work(Progress progress) throws IOException {
            if (folder.toFile().getUsableSpace() < 2 * merge.bytes()) {
                throw new IOException("a merge would take over half of the disk that is left");
            }
            try (RunOutput out = new RunOutput(folder, packs ? null : new RunFilter(filterBytes * 3 / 4), _ -> {})) {
                merge.writeTo(out, progress);
                written = out.isEmpty() ? null : Run.open(folder, out.finish(), merge.serial());
            }
        }

        @Override
        public void finish() throws IOException {
            Run merged = written;
            // An earlier run may have had the same bytes, and so the same name.
            if (merged != null && Files.notExists(folder.resolve(merged.file().name()))) {
                throw new IOException("the new run was deleted with an old one");
            }
            BitSet range = Run.range(merge.firstSlot(), merge.endSlot());
            runs.replaceAll(run -> merge.reads(run.file()) ? run.without(range, false) : run);
            if (merged != null) {
                insert(merged.without(leftMeanwhile, true));
                written = null;
            }
            retireEmptyRuns();
            filters.merged(merge);
        }

        @Override
        public void end() {
            Run unused = written;
            if (unused != null) {
                unused.file().release();
            }
            merge.inputs().forEach(run -> run.file().release());
            merging = null;
        }
    }
}
