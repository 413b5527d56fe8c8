package dev.tallowpay.store.state;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The archive's background work, on one thread: filling the filter at a start, merging runs, and deleting files. */
final class IndexUpkeep implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(IndexUpkeep.class.getName());

    private record Merge(HashIndex index, List<Run> inputs, CompletableFuture<Optional<Run>> output) {}

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("merge-index").daemon().factory());
    private final List<Merge> underWay = new ArrayList<>();
    private volatile boolean closing;

    /** Call before any merge, which would close the runs. If they cannot be read, the filter goes on passing everything. */
    void load(List<Run> runs, LongConsumer hashes, Runnable loaded) {
        thread.execute(() -> {
            try {
                for (Run run : runs) {
                    RunCursor.merge(List.of(run), false, untilClosed((hash, _) -> hashes.accept(hash)));
                }
                loaded.run();
            } catch (IOException e) {
                report("Cannot fill the filter of payments' keys", e);
            }
        });
    }

    void startDue(HashIndex index) {
        List<Run> inputs = underWay.stream().anyMatch(merge -> merge.index() == index) ? List.of() : index.dueMerge();
        if (!inputs.isEmpty()) {
            underWay.add(
                    new Merge(index, inputs, CompletableFuture.supplyAsync(() -> tryMerging(index, inputs), thread)));
        }
    }

    /** Puts finished merges in their inputs' place, and names the files that those were. */
    void collect(Consumer<String> replaced) {
        while (!underWay.isEmpty() && underWay.getFirst().output().isDone()) {
            Merge merge = underWay.removeFirst();
            merge.output().join().ifPresent(output -> {
                merge.index().replace(merge.inputs(), output);
                merge.inputs().forEach(run -> replaced.accept(run.name()));
            });
        }
    }

    void delete(Path file) {
        thread.execute(() -> {
            try {
                Files.deleteIfExists(file);
            } catch (IOException e) {
                report("Cannot delete a file that is no longer needed", e);
            }
        });
    }

    /** Abandons what is under way. The next start deletes what that leaves. */
    @Override
    public void close() {
        closing = true;
        thread.close();
        collect(_ -> {});
    }

    private Optional<Run> tryMerging(HashIndex index, List<Run> inputs) {
        try {
            return Optional.of(index.merge(inputs, this::untilClosed));
        } catch (IOException e) {
            report("Cannot merge an index, and will try after the next flush", e);
            return Optional.empty();
        }
    }

    /** An interrupt would close the files under the applying thread. */
    private EntrySink untilClosed(EntrySink sink) {
        return (hash, position) -> {
            if (closing) {
                throw new InterruptedIOException("the state is closing");
            }
            sink.add(hash, position);
        };
    }

    private void report(String what, IOException cause) {
        if (!closing) {
            LOG.log(Level.WARNING, "{0}: {1}", what, cause.getMessage());
        }
    }
}
