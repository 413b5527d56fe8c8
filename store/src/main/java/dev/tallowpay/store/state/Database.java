package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB without a write-ahead log, in two tables: {@link #heads}, which is small and rewritten all
 * the time, and {@link #history}, which is large and mostly only added to.
 */
final class Database implements AutoCloseable {
    static {
        // Takes the library from java.library.path if it is there, and else unpacks a copy from the jar.
        RocksDB.loadLibrary();
    }

    private final Tuning tuning;
    private final RocksDB db;
    private final List<ColumnFamilyHandle> families;
    private final Table heads;
    private final Table history;
    private final ReadOptions filesOnly = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER);
    private final WriteOptions neverBlocking =
            new WriteOptions().setDisableWAL(true).setNoSlowdown(true).setMemtableInsertHintPerBatch(true);

    private Database(Tuning tuning, RocksDB db, List<ColumnFamilyHandle> families) {
        this.tuning = tuning;
        this.db = db;
        this.families = families;
        this.heads = new Table(db, families.get(0));
        this.history = new Table(db, families.get(1));
    }

    static Database open(Path folder) throws IOException {
        Tuning tuning = new Tuning();
        List<ColumnFamilyDescriptor> descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tuning.heads()),
                new ColumnFamilyDescriptor("history".getBytes(US_ASCII), tuning.history()));
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try {
            return new Database(
                    tuning, RocksDB.open(tuning.database(), folder.toString(), descriptors, families), families);
        } catch (RocksDBException e) {
            tuning.close();
            throw new IOException("cannot open " + folder + ": " + e.getMessage(), e);
        }
    }

    Table heads() {
        return heads;
    }

    Table history() {
        return history;
    }

    long pendingBytes() {
        return heads.pendingBytes() + history.pendingBytes();
    }

    /** Hands both tables' pending changes to RocksDB at once. If it will not take them now, they stay pending. */
    void writePending() throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            heads.copyPendingTo(batch);
            history.copyPendingTo(batch);
            db.write(neverBlocking, batch);
        }
        heads.clearPending();
        history.clearPending();
    }

    /** A head as it would be found after a crash. */
    byte @Nullable [] durableHead(byte[] key) {
        try {
            return db.get(families.getFirst(), filesOnly, key);
        } catch (RocksDBException e) {
            throw new StorageException("cannot read", e);
        }
    }

    void flush(boolean wait) throws RocksDBException {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(wait).setAllowWriteStall(true)) {
            db.flush(options, families);
        }
    }

    /** Flushes, then links or copies every live file into a new folder. */
    void checkpoint(Path folder) throws RocksDBException {
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(folder.toString());
        }
    }

    /** One of RocksDB's numeric properties, summed over both tables. */
    long property(String name) {
        try {
            return db.getAggregatedLongProperty(name);
        } catch (RocksDBException e) {
            throw new StorageException("cannot read " + name, e);
        }
    }

    @Override
    public void close() {
        families.forEach(ColumnFamilyHandle::close);
        db.close();
        filesOnly.close();
        neverBlocking.close();
        tuning.close();
    }
}
