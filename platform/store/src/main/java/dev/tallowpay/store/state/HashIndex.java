package dev.tallowpay.store.state;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * From hashes to positions in the journal: two buffers, and sorted runs that are merged in tiers. It holds no names, so
 * whoever searches confirms a hit against the journal.
 */
final class HashIndex implements AutoCloseable {
    private static final int RUNS_PER_TIER = 4;

    /** Such an index does not grow with the history, so merging it often is cheap; and each run costs a search one read. */
    private static final int NEWEST_ONLY_RUNS_PER_TIER = 2;

    private final Path folder;
    private final String name;
    private final boolean newestOnly;
    private final ByteBuffer block;
    /** Oldest first. */
    private final List<Run> runs = new ArrayList<>();

    private IndexBuffer filling;
    private IndexBuffer flushing;
    /** The buffer that is being flushed, once it is written. */
    private volatile @Nullable Run flushed;

    /** @param newestOnly whether an entry replaces the older ones with its hash */
    HashIndex(Path folder, String name, boolean newestOnly, Arena memory) {
        this.folder = folder;
        this.name = name;
        this.newestOnly = newestOnly;
        this.block = memory.allocate(IndexBlock.BYTES).asByteBuffer();
        this.filling = new IndexBuffer(newestOnly);
        this.flushing = new IndexBuffer(newestOnly);
    }

    void open(List<String> files) throws IOException {
        for (String file : files) {
            runs.add(Run.open(folder.resolve(file)));
        }
    }

    List<Run> runs() {
        return List.copyOf(runs);
    }

    int bufferedBytes() {
        return filling.sizeBytes();
    }

    void add(long hash, long position) {
        filling.add(hash, position);
    }

    /** The first result that is not null, among the positions that have the hash, newest first. */
    <T> @Nullable T find(long hash, LongFunction<@Nullable T> confirm) {
        T found = filling.find(hash, confirm);
        found = found == null ? flushing.find(hash, confirm) : found;
        try {
            for (int i = runs.size() - 1; i >= 0 && found == null; i--) {
                found = runs.get(i).find(hash, block, confirm);
            }
        } catch (IOException e) {
            throw new StorageException("cannot search the index of " + name, e);
        }
        return found;
    }

    /** Sets the entries so far aside, lists the runs that there will be, and returns the work of writing the new one. */
    Archive.Write beginFlush(Consumer<String> listing) {
        IndexBuffer full = filling;
        full.link();
        filling = flushing;
        flushing = full;
        runs.forEach(run -> listing.accept(run.name()));
        if (full.sizeBytes() == 0) {
            return () -> {};
        }
        String file = StoredFile.newName(name, Run.SUFFIX);
        listing.accept(file);
        return () -> flushed = RunWriter.write(folder.resolve(file), full::giveTo);
    }

    void endFlush() {
        Run written = flushed;
        if (written != null) {
            runs.add(written);
            flushed = null;
            flushing.clear();
        }
    }

    /** The runs that should be merged next; none if no merge is due, or the disk has no room for it. */
    List<Run> dueMerge() {
        List<SortedRun> sizes = runs.stream()
                .map(run -> new SortedRun(0, List.of(run.name()), run.bytes()))
                .toList();
        for (List<SortedRun> due : SortedRun.dueAmong(sizes, newestOnly ? NEWEST_ONLY_RUNS_PER_TIER : RUNS_PER_TIER)
                .reversed()) {
            if (Merger.fits(due, Set.of(), folder.toFile().getUsableSpace())) {
                int first = sizes.indexOf(due.getFirst());
                return List.copyOf(runs.subList(first, first + due.size()));
            }
        }
        return List.of();
    }

    /** Any thread may call it. */
    Run merge(List<Run> inputs, UnaryOperator<EntrySink> watched) throws IOException {
        return RunWriter.write(
                folder.resolve(StoredFile.newName(name, Run.SUFFIX)),
                sink -> RunCursor.merge(inputs, newestOnly, watched.apply(sink)));
    }

    void replace(List<Run> inputs, Run merged) {
        runs.add(runs.indexOf(inputs.getFirst()), merged);
        runs.removeAll(inputs);
        inputs.forEach(Run::close);
    }

    @Override
    public void close() {
        endFlush();
        runs.forEach(Run::close);
    }
}
