package dev.tallowpay.store.history.index;

import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.history.records.RunRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes each set of runs from the one before, and holds the current one. Use it from one thread. */
public final class IndexKeeper implements AutoCloseable {
    /** So many runs of about one size are merged. An item is then written five times on its way to 400 million keys. */
    private static final int FAN_IN = 8;

    /** A search may read every run. So half as many are merged once searches have spent on them what that costs. */
    private static final int SEARCHED_FAN_IN = FAN_IN / 2;

    /** Merging a page takes as long as so many reads. */
    private static final int READS_PER_MERGED_PAGE = 8;

    /** A start does not wait for a larger filter. */
    private static final int AWAITED_FILTER_BYTES = 1 << 20;

    private final Path folder;
    private final long filterBytes;
    private final List<Indexes.Run> runs = new ArrayList<>();
    private final List<RunMerge> merges = new ArrayList<>();

    /** All filters together get so many bytes. Beyond that the largest are halved, and pass more keys */
    public IndexKeeper(Path folder, long filterBytes) {
        this.folder = folder;
        this.filterBytes = filterBytes;
    }

    public Indexes current() {
        return new Indexes(runs);
    }

    /** A large filter is left to {@link Indexes#load}, or to the first search. */
    public void open(RunRecord stored) throws IOException {
        insert(
                RunFile.open(folder.resolve(stored.getName()), AWAITED_FILTER_BYTES),
                Slots.parse(stored.getDropped()),
                List.of());
    }

    public RunOutput beginRun() throws IOException {
        return new RunOutput(folder, filterBytes);
    }

    /** Changes nothing if it fails. */
    public void add(RunOutput run) throws IOException {
        add(List.of(run.finish()));
    }

    /** Adds all of these finished runs, or none. */
    void add(List<String> names) throws IOException {
        List<RunFile> files = new ArrayList<>();
        try {
            for (String name : names) {
                files.add(RunFile.open(folder.resolve(name)));
            }
        } catch (IOException e) {
            files.forEach(RunFile::release);
            throw e;
        }
        files.forEach(file -> insert(file, Slots.NONE, List.of()));
    }

    public void drop(Slots slots) {
        runs.replaceAll(run -> new Indexes.Run(run.file(), run.dropped().plus(slots)));
    }

    /**
     * A merge that is due and not yet under way. End it with {@link #finish} or {@link #abandon}.
     *
     * @param tidy also write a run again only to be rid of the slots that it has dropped
     */
    public @Nullable RunMerge beginMerge(boolean tidy) {
        List<Indexes.Run> idle = runs.reversed().stream()
                .filter(run -> merges.stream().noneMatch(merge -> merge.reads(run.file())))
                .toList();
        for (int count : new int[] {FAN_IN, SEARCHED_FAN_IN}) {
            for (int i = 0; i + count <= idle.size(); i++) {
                List<Indexes.Run> some = idle.subList(i, i + count);
                if (bytesOf(some.getLast()) < (count / 2 + 1) * bytesOf(some.getFirst())
                        && (count == FAN_IN || searchesWouldRepay(some))) {
                    return begin(some);
                }
            }
        }
        return idle.stream()
                .filter(run -> tidy && merges.isEmpty() && !run.dropped().isEmpty())
                .findFirst()
                .map(run -> begin(List.of(run)))
                .orElse(null);
    }

    public int mergesUnderWay() {
        return merges.size();
    }

    /** Returns the runs that the new one has replaced. Release them once readers are given the new set. */
    public Indexes finish(RunMerge merge) throws IOException {
        // An earlier run may have had the same bytes, and so the same name.
        if (Files.notExists(folder.resolve(merge.written().name()))) {
            throw new IOException("the new run was deleted with an old one");
        }
        List<Indexes.Run> replaced =
                runs.stream().filter(run -> merge.reads(run.file())).toList();
        Slots droppedMeanwhile = Slots.NONE;
        for (Indexes.Run then : merge.inputs()) {
            for (Indexes.Run now : replaced) {
                if (now.file().equals(then.file())) {
                    droppedMeanwhile = droppedMeanwhile.plus(now.dropped().minus(then.dropped()));
                }
            }
        }
        insert(merge.written(), droppedMeanwhile, replaced);
        merges.remove(merge);
        return new Indexes(replaced);
    }

    /** It does nothing to one that is finished. */
    public void abandon(RunMerge merge) {
        if (merges.remove(merge)) {
            merge.discard();
        }
    }

    /** No merge may be writing. */
    @Override
    public void close() {
        List.copyOf(merges).forEach(this::abandon);
        current().release();
        runs.clear();
    }

    private RunMerge begin(List<Indexes.Run> inputs) {
        merges.add(new RunMerge(folder, inputs, filterBytes * 3 / 4));
        return merges.getLast();
    }

    /** The largest come first, since they are the likeliest to have a block's place. */
    private void insert(RunFile file, Slots dropped, List<Indexes.Run> replaced) {
        runs.removeAll(replaced);
        runs.add(new Indexes.Run(file, dropped));
        runs.sort(Comparator.comparingLong(IndexKeeper::bytesOf).reversed());
        while (current().filterBytes() > filterBytes) {
            Optional<RunFile> largest = runs.stream()
                    .map(Indexes.Run::file)
                    .filter(run -> RunFilter.isWhole(run.filterBytes() / 2))
                    .max(Comparator.comparing((RunFile run) -> RunFilter.isAmple(
                                    run.filterBytes(), run.footer().keys()))
                            .thenComparingLong(RunFile::filterBytes));
            if (largest.isEmpty()) {
                return;
            }
            largest.get().halveFilter();
        }
    }

    private static boolean searchesWouldRepay(List<Indexes.Run> merged) {
        return merged.stream().mapToLong(run -> run.file().reads()).sum()
                > READS_PER_MERGED_PAGE
                        * merged.stream()
                                .mapToLong(run -> run.file().footer().pages())
                                .sum();
    }

    private static long bytesOf(Indexes.Run run) {
        return run.file().footer().fileBytes();
    }
}
