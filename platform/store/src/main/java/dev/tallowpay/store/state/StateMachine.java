package dev.tallowpay.store.state;

import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.digest.wire.StateReport;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.settlement.Agreement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * What one replica of a shard stores. Commands and queries are serialized {@code Request}s, and
 * answers are serialized {@code Answer}s. The same entries give the same state everywhere.
 *
 * <p>It has no write-ahead log of its own: after a crash it reopens at an index no lower than {@link
 * #durableIndex()}, and the replicated log supplies the rest. Use it from one thread at a time.
 */
public interface StateMachine extends AutoCloseable {

    /** The format in force. */
    int format();

    /** Call before an entry that is stamped with a format. It never goes down. */
    void enterFormat(int format);

    /** Calls that were admitted with an older token key than this are not to be served. */
    int tokenFloor();

    /** Call before the entry that raises it. It never goes down. */
    void raiseTokenFloor(int version);

    /**
     * Applies the commands of one log entry, in order. Indexes must rise, and may skip.
     *
     * @param answer false if nobody waits here, which saves building the answers
     * @return one answer for each command, or nothing if {@code answer} is false
     */
    List<byte[]> apply(LogEntry entry, boolean answer);

    /**
     * Answers from everything applied so far.
     *
     * @param logTimeMillis the leader's log time now, for leases and ages
     * @param memoryOnly throw {@link NotInMemory} rather than wait for the table. For sealed history it always does
     */
    byte[] read(byte[] query, long logTimeMillis, boolean memoryOnly);

    /** Waits for whatever it needs. */
    default byte[] read(byte[] query, long logTimeMillis) {
        return NotInMemory.await(() -> read(query, logTimeMillis, false));
    }

    /**
     * Each command as a leader logs it, with what sealed history has for it. Any thread may ask, and never waits. Commands
     * should enter the log in the order in which this has returned them. Dozens at once cost least.
     *
     * @param fetchRows also stop for {@link #fetchesFor}, which is worth it once
     */
    List<Prepared> prepare(List<byte[]> commands, boolean fetchRows);

    /** The same for one. It throws {@link NotInMemory} if something must be fetched first. */
    default byte[] prepare(byte[] command, boolean fetchRows) {
        return switch (prepare(List.of(command), fetchRows).getFirst()) {
            case Prepared.Ready ready -> ready.command();
            case Prepared.Cold cold -> throw new NotInMemory(cold.fetches());
        };
    }

    /** What applying a command now would probably have to read from disk. Any thread may ask, and never waits. */
    List<Fetch> fetchesFor(byte[] command);

    /** How long commands and queries have waited for the disk since the state was opened. */
    long diskWaitNanos();

    /**
     * Does the upkeep that is due, such as starting a flush. Call it about ten times a second.
     *
     * @return whether there is room for more. False while the disk is full or too slow: stop applying
     *     and proposing entries, and it turns true again by itself once the disk has recovered
     */
    boolean maintain();

    /** What {@link #maintain} would return, without the upkeep. */
    boolean hasRoom();

    /** Begins to take digests of all that is stored, in the background. Call just after an entry. It waits for no disk. */
    void beginScan();

    /** The recent digests. Replicas that hold the same have the same, however they store it. */
    StateReport report();

    /** How long after the last tick the next is due. */
    Duration tickAfter();

    GroupStanding groupStanding();

    /** For the archive. None while the state is of an earlier format. */
    Optional<History> history();

    Agreement agreement();

    /** Facts for an operator. */
    Map<String, Object> status();

    long appliedIndex();

    /** The term of the last entry applied; 0 if there is none. */
    long appliedTerm();

    /**
     * The checksum with which an entry was applied, or 0 if it had none. Empty if this state cannot say, or not yet. Any thread may ask.
     * For an entry that is not among the latest it reads a page of the table.
     */
    OptionalInt checksumOf(long index);

    /**
     * Whether the last entry applied may have changed what callers are told: it was not one of those in which the shards
     * only settle and compare, nor applied under a known loss of history.
     */
    boolean appliedAWrite();

    /** The log time of the last entry applied. */
    long appliedTimeMillis();

    /** The group's time at the last entry applied. */
    long timeMs();

    /** The log up to this index is not needed after a crash. It follows the applied index by seconds. */
    long durableIndex();

    /** The finished files that hold the state now, for {@link StateFiles#verify}. Any may be deleted later. */
    List<Path> files();

    /**
     * Writes the state into a new folder on the same file system, as a flat set of files, most of them
     * hard links. It blocks until everything applied is flushed.
     *
     * @return the index that the checkpoint holds, which is the applied index
     */
    long checkpoint(Path folder) throws IOException;

    /** The same without waiting. It begins nothing while a flush is under way. */
    Optional<CompletableFuture<Path>> beginCheckpoint(Path folder);

    /** Blocks until the flush under way, if any, has worked or failed. */
    default void awaitFlush() {}

    /** A checkpoint of a state that is serving: it waits only for a flush that is under way, and not for its own. It yields the applied index. */
    default CompletableFuture<Long> checkpointSoon(Path folder) {
        long index = appliedIndex();
        try {
            Optional<CompletableFuture<Path>> begun = beginCheckpoint(folder);
            if (begun.isEmpty()) {
                awaitFlush();
                begun = beginCheckpoint(folder);
            }
            return begun.isPresent()
                    ? begun.get().thenApply(_ -> index)
                    : CompletableFuture.completedFuture(checkpoint(folder));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** The last entry that a checkpoint holds. */
    long indexOf(Path checkpoint) throws IOException;

    /**
     * Replaces the state with a checkpoint, taking over its folder, which must be on the same file
     * system and synced. A crash leaves either the old state or the new.
     *
     * @param mayWait asked whenever the disk fails once the old state is gone; if it says no, the replica must stop
     * @throws IOException if the checkpoint cannot be opened, as on a full disk; the old state stays in use
     */
    void restore(Path folder, BooleanSupplier mayWait) throws IOException;

    /** Opens another state of this shard, with little memory and no metrics. Any thread may ask. */
    StateMachine anotherIn(Path folder) throws IOException;

    /** A state that is not open can only be reopened or replaced. */
    boolean isOpen();

    /** Forgets what is not durable, as a crash would, and releases the folder. */
    void abandon();

    /** Opens a state that is not open. */
    void reopen() throws IOException;

    /** Makes everything applied durable, if the disk allows, and releases the folder. */
    @Override
    void close();
}
