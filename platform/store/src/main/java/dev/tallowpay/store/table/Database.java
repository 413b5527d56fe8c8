package dev.tallowpay.store.table;

import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.table.WriteBuffer.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;

/**
 * What is on disk. RocksDB searches, checks and merges the table files; it gets each as a whole, so its
 * memtable and write-ahead log stay empty. One thread may add while another reads.
 */
public final class Database implements AutoCloseable {
    private static final int LEAST_FETCHED_ROWS = 16;

    private final Path folder;
    private final MemoryBudget memory;
    private Rocks rocks;

    /** Fetches hold it for reading, since a call into a closed RocksDB would crash the process. */
    private final ReadWriteLock closing = new ReentrantReadWriteLock();

    private boolean closed;

    /** Why RocksDB may take no more tables until it has been opened again. */
    private volatile @Nullable Exception stoppedBy;

    private Database(Path folder, MemoryBudget memory, Rocks.Mode mode) throws IOException {
        this.folder = folder;
        this.memory = memory;
        rocks = Rocks.open(folder, memory, mode);
    }

    public static Database open(Path folder, MemoryBudget memory) throws IOException {
        Database database = new Database(folder, memory, RocksDB::open);
        ReadAhead.start(database.rocks.db().getLiveFilesMetaData());
        return database;
    }

    /** RocksDB writes as it opens. If the disk does not let it, the database is opened {@link #stopped}. */
    public static Database openEvenIfFull(Path folder, MemoryBudget memory) throws IOException {
        try {
            return open(folder, memory);
        } catch (IOException e) {
            if (!Failures.isDiskFault(e) || Failures.isDamage(e) || !TableCheck.hasTables(folder)) {
                throw e;
            }
            Database database = openReadOnly(folder, memory);
            database.stoppedBy = e;
            return database;
        }
    }

    /** Changes none of a checkpoint's files. */
    public static Database openReadOnly(Path folder, MemoryBudget memory) throws IOException {
        return new Database(folder, memory, RocksDB::openReadOnly);
    }

    /** Whether it takes {@link #reopen} before anything can be added. */
    public boolean stopped() {
        return stoppedBy != null;
    }

    /**
     * No other thread may be using the database. After a failure it can still be read.
     *
     * @param flushedIndex the last entry that is known to have been added. One whose adding failed may be there too
     */
    public void reopen(long flushedIndex) throws IOException {
        rocks.merger().close();
        // For reading first, because opening for writing deletes the tables that a damaged listing has forgotten.
        replaceRocks(RocksDB::openReadOnly, flushedIndex);
        replaceRocks(RocksDB::open, flushedIndex);
        stoppedBy = null;
    }

    private void replaceRocks(Rocks.Mode mode, long flushedIndex) throws IOException {
        Rocks next = Rocks.open(folder, memory, mode);
        try {
            StoredPosition.requireAtLeast(flushedIndex, next.db(), folder);
        } catch (IOException e) {
            next.close();
            throw e;
        }
        closeRocks(() -> rocks = next);
    }

    public byte @Nullable [] get(byte[] key) {
        try {
            return rocks.db().get(key);
        } catch (RocksDBException e) {
            throw new StorageException("cannot read", e);
        }
    }

    /** Returns false if the visitor stopped it. */
    public boolean scan(byte[] from, byte[] until, Visitor visitor) {
        return walk(from, until, UnaryOperator.identity(), rows -> visitor.visit(rows.key(), rows.value()));
    }

    /** Throws {@link NotInMemory} unless the block cache has the answer. */
    public byte @Nullable [] getCached(byte[] key) {
        try (ReadOptions options = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER)) {
            return rocks.db().get(options, key);
        } catch (RocksDBException e) {
            throw isUncached(e)
                    ? new NotInMemory(Fetch.Kind.RECORD, () -> fetch(key))
                    : new StorageException("cannot read", e);
        }
    }

    /** Like {@link #getCached}, but for any thread, at any time. */
    public boolean hasCached(byte[] key) {
        return ifOpen(() -> getCached(key)) != null;
    }

    /** Throws {@link NotInMemory} where the block cache ends. Its fetch reads twice as far. */
    public boolean scanCached(byte[] from, byte[] until, Visitor visitor) {
        int[] seen = {0};
        try {
            return walk(from, until, options -> options.setReadTier(ReadTier.BLOCK_CACHE_TIER), rows -> {
                seen[0]++;
                return visitor.visit(rows.key(), rows.value());
            });
        } catch (StorageException e) {
            throw isUncached(e.getCause())
                    ? new NotInMemory(Fetch.Kind.RECORD, () -> fetch(from, until, 2 * seen[0] + LEAST_FETCHED_ROWS))
                    : e;
        }
    }

    private static boolean isUncached(@Nullable Throwable failure) {
        return failure instanceof RocksDBException e
                && e.getStatus() != null
                && e.getStatus().getCode() == Status.Code.Incomplete;
    }

    /** For any thread, at any time. It brings the value into the block cache. */
    public byte @Nullable [] fetch(byte[] key) {
        return ifOpen(() -> get(key));
    }

    /** The same for a range, or its first rows. */
    public void fetch(byte[] from, byte[] until, int rows) {
        int[] left = {rows};
        ifOpen(() -> walk(from, until, UnaryOperator.identity(), _ -> --left[0] > 0));
    }

    public void fetch(byte[] from, byte[] until, Visitor visitor) {
        ifOpen(() -> scan(from, until, visitor));
    }

    private <T> @Nullable T ifOpen(Supplier<@Nullable T> read) {
        closing.readLock().lock();
        try {
            return closed ? null : read.get();
        } finally {
            closing.readLock().unlock();
        }
    }

    /** Like {@link #scan}, but for more than the cache should hold. */
    public boolean scanValues(byte[] prefix, Predicate<byte[]> visitor) {
        return walk(
                prefix,
                StorageKeys.endOf(prefix),
                options -> options.setFillCache(false),
                rows -> visitor.test(rows.value()));
    }

    /** For each of these prefixes, which are in order. One iterator serves all, so that no index block is read twice. */
    public void scanUncached(List<byte[]> prefixes, Visitor visitor) {
        try (ReadOptions options = new ReadOptions().setFillCache(false);
                RocksIterator rows = rocks.db().newIterator(options)) {
            rows.seekToFirst();
            for (byte[] prefix : prefixes) {
                byte[] end = StorageKeys.endOf(prefix);
                // Seeking backwards would pass over the same deleted keys again.
                if (isBefore(rows, prefix)) {
                    rows.seek(prefix);
                }
                for (; isBefore(rows, end); rows.next()) {
                    if (!visitor.visit(rows.key(), rows.value())) {
                        return;
                    }
                }
            }
            rows.status();
        } catch (RocksDBException e) {
            throw new StorageException("cannot scan", e);
        }
    }

    private static boolean isBefore(RocksIterator rows, byte[] key) {
        return rows.isValid() && Arrays.compareUnsigned(rows.key(), key) < 0;
    }

    private boolean walk(
            byte[] from, byte[] until, UnaryOperator<ReadOptions> settings, Predicate<RocksIterator> visitor) {
        try (Slice bound = new Slice(until);
                ReadOptions options = new ReadOptions();
                RocksIterator rows = rocks.db().newIterator(settings.apply(options.setIterateUpperBound(bound)))) {
            for (rows.seek(from); rows.isValid(); rows.next()) {
                if (!visitor.test(rows)) {
                    return false;
                }
            }
            rows.status(); // A failed read looks like the end until asked.
            return true;
        } catch (RocksDBException e) {
            throw new StorageException("cannot scan", e);
        }
    }

    /** Adds all of the writes or none, durably. A failure does not say which, and it is safe to add the same ones again. */
    public void add(WriteBuffer writes) throws IOException {
        Exception earlier = stoppedBy;
        if (earlier != null) {
            throw new IOException(earlier.getMessage(), earlier);
        }
        Path file = folder.resolve(Rocks.INCOMING);
        // After a crash this name may be a second link to a live file, which must not be written over.
        Files.deleteIfExists(file);
        try {
            writeSorted(writes, file);
            readBack(file);
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
        long bytes = Files.size(file);
        try (IngestExternalFileOptions options =
                new IngestExternalFileOptions().setMoveFiles(true).setWriteGlobalSeqno(false)) {
            rocks.db().ingestExternalFile(List.of(file.toString()), options);
        } catch (RocksDBException e) {
            stoppedBy = e;
            throw new IOException(e.getMessage(), e);
        }
        if (writes.freesMuch()) {
            rocks.merger().mergeAllNext();
        }
        rocks.merger().flushed(bytes);
    }

    /** Links or copies every live file into a new folder. */
    public void checkpoint(Path target) throws IOException {
        try (Checkpoint checkpoint = Checkpoint.create(rocks.db())) {
            checkpoint.createCheckpoint(target.toString());
        } catch (RocksDBException e) {
            throw new IOException("cannot write a checkpoint to " + target + ": " + e.getMessage(), e);
        }
    }

    public List<Path> files() {
        return rocks.db().getLiveFilesMetaData().stream()
                .map(file -> Path.of(file.path(), file.fileName()))
                .toList();
    }

    public long sizeBytes() {
        try {
            return rocks.db().getLongProperty("rocksdb.live-sst-files-size");
        } catch (RocksDBException e) {
            throw new StorageException("cannot read the size", e);
        }
    }

    @Override
    public void close() {
        closeRocks(() -> closed = true);
    }

    /** Waits for the fetches under way. None begins until {@code next} has run. */
    private void closeRocks(Runnable next) {
        closing.writeLock().lock();
        try {
            rocks.close();
            next.run();
        } finally {
            closing.writeLock().unlock();
        }
    }

    /** The writer drops its file from the page cache, where the newest data is wanted most. This brings it back. */
    private void readBack(Path file) throws RocksDBException {
        try (SstFileReader reader = new SstFileReader(rocks.tuning().options())) {
            reader.open(file.toString());
            reader.verifyChecksum();
        }
    }

    private void writeSorted(WriteBuffer writes, Path file) throws RocksDBException {
        try (SstFileWriter writer =
                new SstFileWriter(rocks.tuning().flushes(), rocks.tuning().options())) {
            writer.open(file.toString());
            for (int bucket = 0; bucket < StorageKeys.BUCKETS; bucket++) {
                for (Write write : writes.sorted(bucket)) {
                    byte[] value = write.value();
                    if (value == null) {
                        writer.delete(write.key());
                    } else {
                        writer.put(write.key(), value);
                    }
                }
            }
            writer.finish();
        }
    }
}
