package dev.tallowpay.store.state;

import dev.tallowpay.store.state.records.ShardRecord;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Decides when applied entries move from the heap to RocksDB's memtables, and from there to disk. The
 * replicated log makes them durable, so neither step is on the path of an answer.
 */
final class WriteBack {
    private static final System.Logger LOG = System.getLogger(WriteBack.class.getName());

    /** A batch this size holds up the calling thread for about a millisecond. */
    private static final int BATCH_OWNERS = 512;

    private static final long BATCH_BYTES = 256 * 1024;

    /** Under load, full memtables are flushed sooner. Either way a restart has little log to apply again. */
    private static final long FLUSH_EVERY_NANOS = Duration.ofSeconds(10).toNanos();

    /** RocksDB retries every 5 s after a full disk. If it has not resumed in this long, it never will. */
    private static final long GIVE_UP_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long ROOM_TO_RESUME_BYTES = 256L * 1024 * 1024;

    private final Database database;
    private final Shard shard;
    private final Path folder;
    private long writtenIndex;
    private long durableIndex;
    private long flushedNanos = System.nanoTime();
    private long excusedNanos = System.nanoTime();
    private boolean blocked;

    WriteBack(Database database, Shard shard, Path folder) {
        this.database = database;
        this.shard = shard;
        this.folder = folder;
        this.writtenIndex = shard.appliedIndex();
        this.durableIndex = shard.appliedIndex();
    }

    long durableIndex() {
        return durableIndex;
    }

    void afterEntry() {
        if (!blocked && (shard.unsavedOwners() >= BATCH_OWNERS || database.pendingBytes() >= BATCH_BYTES)) {
            try {
                write();
            } catch (RocksDBException e) {
                block(e);
            }
        }
    }

    /** See {@link StateMachine#maintain}. */
    boolean maintain() {
        refreshDurableIndex();
        long now = System.nanoTime();
        boolean flushDue = now - flushedNanos >= FLUSH_EVERY_NANOS && durableIndex < shard.appliedIndex();
        if (!blocked && !flushDue) {
            return true;
        }
        try {
            write();
            if (flushDue) {
                database.flush(false);
                flushedNanos = now;
            }
            if (blocked) {
                LOG.log(Level.INFO, "The database takes writes again");
                blocked = false;
            }
        } catch (RocksDBException e) {
            block(e);
        }
        return !blocked;
    }

    /** Hands everything applied to RocksDB. */
    void write() throws RocksDBException {
        if (writtenIndex < shard.appliedIndex()) {
            shard.save();
            database.writePending();
            writtenIndex = shard.appliedIndex();
        }
    }

    void refreshDurableIndex() {
        if (durableIndex == writtenIndex) {
            return;
        }
        byte[] stored = database.durableHead(StorageKeys.SHARD);
        long index =
                stored == null ? 0 : Records.parse(ShardRecord.parser(), stored).getAppliedIndex();
        if (index > durableIndex) {
            durableIndex = index;
            flushedNanos = System.nanoTime();
        }
    }

    /** Nothing is lost: what RocksDB refused stays pending, and reads go on seeing it. */
    private void block(RocksDBException refusal) {
        long now = System.nanoTime();
        Status status = refusal.getStatus();
        boolean onlyBehind = status != null && status.getCode() == Status.Code.Incomplete;
        if (!onlyBehind && (status == null || status.getSubCode() != Status.SubCode.NoSpace)) {
            throw new StorageException("cannot write", refusal);
        }
        if (!blocked) {
            LOG.log(Level.WARNING, "The database takes no writes for now: {0}", refusal.getMessage());
        }
        if (!blocked || onlyBehind || folder.toFile().getUsableSpace() < ROOM_TO_RESUME_BYTES) {
            excusedNanos = now;
        } else if (now - excusedNanos > GIVE_UP_NANOS) {
            throw new StorageException("the database must be reopened", refusal);
        }
        blocked = true;
    }
}
