package dev.tallowpay.store.state;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.digest.Scans;
import dev.tallowpay.store.history.HistoryFiles;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.rows.Warmup;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.table.StorageKeys;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The state in one flat folder while it is open: its files, and the memory and threads that use them. A restore replaces it all. */
record OpenState(Path folder, Database database, Arena memory, Shard shard, Flusher flusher, Warmup warmup, Scans scans)
        implements AutoCloseable {
    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the rest.
    static OpenState of(Path folder, Database database, ShardId id, MemoryBudget budget, Histories histories)
            throws IOException {
        Arena memory = Arena.ofShared();
        Storage storage = null;
        try {
            storage = Storage.open(folder, database, id, budget, memory, histories);
            Shard shard = new Shard(id, storage);
            Warmup warmup =
                    new Warmup(database, storage.rows(), storage.record().getRowHashes());
            return new OpenState(
                    folder,
                    database,
                    memory,
                    shard,
                    new Flusher(database, budget, shard, warmup::close),
                    warmup,
                    new Scans());
        } catch (IOException | StorageException e) {
            if (storage != null) {
                storage.history().close();
            }
            memory.close();
            database.close();
            throw new IOException("cannot use " + folder + ": " + e.getMessage(), e);
        }
    }

    List<Path> files() {
        // A flush deletes the open segment's old files before this thread hears that it has ended.
        List<Path> history = flusher.isFlushing() ? shard.storage().history().files() : historyFiles();
        return Stream.concat(database.files().stream(), history.stream()).toList();
    }

    long checkpoint(Path target) throws IOException {
        flusher.flushAll();
        database.checkpoint(target);
        for (Path file : historyFiles()) {
            Files.createLink(target.resolve(file.getFileName()), file);
        }
        Folders.sync(target);
        return shard.appliedIndex();
    }

    Optional<CompletableFuture<Path>> beginCheckpoint(Path target) {
        return flusher.flushAndThen(false, () -> linkFlushed(target));
    }

    /** Between two flushes. */
    private Path linkFlushed(Path target) throws IOException {
        database.checkpoint(target);
        GroupRecord flushed =
                GroupRecord.parseFrom(Objects.requireNonNullElse(database.get(StorageKeys.SHARD), new byte[0]));
        Set<String> names = HistoryFiles.namesOfSave(folder, flushed.getHistory());
        names.addAll(flushed.getOpenPartsList());
        names.addAll(flushed.getSealedPartsList());
        for (String name : names) {
            Files.createLink(target.resolve(name), folder.resolve(name));
        }
        Folders.sync(target);
        return target;
    }

    /** As of the last flush, with the open segment's. */
    private List<Path> historyFiles() {
        Stream<Path> open = flusher.durableParts().stream().map(folder::resolve);
        return Stream.concat(shard.storage().history().files().stream(), open).toList();
    }

    @Override
    public void close() {
        warmup.close();
        flusher.close();
        scans.close();
        shard.close();
        memory.close();
        database.close();
    }
}
