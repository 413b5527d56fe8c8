package dev.tallowpay.store.state;

import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.FetchCache;
import dev.tallowpay.store.cold.NotInMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * From hashes to positions in the journal: two buffers, and sorted runs that are merged in tiers. It holds no names, so
 * whoever searches confirms a hit against the journal.
 */
final class HashIndex implements AutoCloseable {
    private static final int RUNS_PER_TIER = 4;

    /** Such an index does not grow with the history, so merging it often is cheap; and each run costs a search one read. */
    private static final int NEWEST_ONLY_RUNS_PER_TIER = 2;

    /** On the heap, without its positions. */
    private static final int SEARCH_BYTES = 96;

    /** A run never changes, so neither does what a search of it finds. */
    record Search(Path run, long hash) {}

    private final Journal journal;
    private final FileAccess access;
    private final FetchCache<Search, long[]> searches;
    private final Path folder;
    private final String name;
    private final boolean newestOnly;
    private final ByteBuffer block;
    /** Oldest first. It is replaced and never changed, so that fetches can read it. */
    private volatile List<Run> runs = List.of();

    private IndexBuffer filling;
    private IndexBuffer flushing;
    /** The buffer that is being flushed, once it is written. */
    private volatile @Nullable Run flushed;

    /** @param newestOnly whether an entry replaces the older ones with its hash */
    HashIndex(
            Path folder,
            String name,
            boolean newestOnly,
            Journal journal,
            FileAccess access,
            FetchCache<Search, long[]> searches,
            Arena memory) {
        this.journal = journal;
        this.access = access;
        this.searches = searches;
        this.folder = folder;
        this.name = name;
        this.newestOnly = newestOnly;
        this.block = memory.allocate(IndexBlock.BYTES).asByteBuffer();
        this.filling = new IndexBuffer(newestOnly);
        this.flushing = new IndexBuffer(newestOnly);
    }

    void open(List<String> files) throws IOException {
        for (String file : files) {
            append(Run.open(folder.resolve(file)));
        }
    }

    List<Run> runs() {
        return runs;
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
        List<Run> searched = runs;
        for (int i = searched.size() - 1; i >= 0 && found == null; i--) {
            long[] positions = positionsIn(searched.get(i), hash);
            for (int j = 0; j < positions.length && found == null; j++) {
                found = confirm.apply(positions[j]);
            }
        }
        return found;
    }

    /**
     * For any thread: brings what {@link #find} needs of the files into memory, newest first, with the facts.
     *
     * @return the first position that was {@code enough}, or {@link Journal#NOWHERE}
     */
    long fetch(long hash, LongPredicate enough) {
        for (Run run : runs.reversed()) {
            long[] known = searches.get(new Search(run.file().path(), hash));
            for (long position : known == null ? search(run, hash, ByteBuffer.allocate(IndexBlock.BYTES)) : known) {
                journal.fetch(position);
                if (enough.test(position)) {
                    return position;
                }
            }
        }
        return Journal.NOWHERE;
    }

    private long[] positionsIn(Run run, long hash) {
        long[] positions = searches.get(new Search(run.file().path(), hash));
        if (positions != null) {
            return positions;
        }
        if (access.memoryOnly()) {
            throw new NotInMemory(Fetch.Kind.RECORD, () -> fetch(hash, _ -> newestOnly));
        }
        long start = System.nanoTime();
        positions = search(run, hash, block);
        access.readSince(start);
        return positions;
    }

    private long[] search(Run run, long hash, ByteBuffer scratch) {
        LongStream.Builder found = LongStream.builder();
        try {
            run.find(hash, scratch, position -> {
                found.add(position);
                return null;
            });
        } catch (IOException e) {
            throw new StorageException("cannot search the index of " + name, e);
        }
        long[] positions = found.build().toArray();
        searches.put(new Search(run.file().path(), hash), positions, SEARCH_BYTES + positions.length * Long.BYTES);
        return positions;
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
            append(written);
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
        List<Run> next = new ArrayList<>(runs);
        next.add(next.indexOf(inputs.getFirst()), merged);
        next.removeAll(inputs);
        runs = List.copyOf(next);
        inputs.forEach(Run::close);
    }

    private void append(Run run) {
        runs = Stream.concat(runs.stream(), Stream.of(run)).toList();
    }

    @Override
    public void close() {
        endFlush();
        runs.forEach(Run::close);
    }
}
