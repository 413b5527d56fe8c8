package dev.tallowpay.store.state;

import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.digest.wire.StateReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * What one replica of a shard stores. Commands and queries are serialized {@code StoreRequest}s, and
 * answers are serialized {@code StoreResponse}s. The same entries give the same state everywhere.
 *
 * <p>It has no write-ahead log of its own: after a crash it reopens at an index no lower than {@link
 * #durableIndex()}, and the replicated log supplies the rest. Use it from one thread at a time.
 */
public interface StateMachine extends AutoCloseable {
    /** Whether the request must go through the log. It looks only at the first byte. */
    static boolean isWrite(byte[] request) {
        if (request.length == 0) {
            return false;
        }
        int field = (request[0] & 0xFF) >>> 3;
        return field <= StoreRequest.ACKNOWLEDGE_FIELD_NUMBER
                || field == StoreRequest.ACCEPT_LOSS_FIELD_NUMBER
                || field == StoreRequest.TRANSFER_FIELD_NUMBER
                || (field >= StoreRequest.GIVE_FIELD_NUMBER && field <= StoreRequest.SHIPMENT_FIELD_NUMBER);
    }

    /** Whether the request brings other shards' sends or slots. It looks only at the first byte. */
    static boolean isDelivery(byte[] request) {
        int field = request.length == 0 ? 0 : (request[0] & 0xFF) >>> 3;
        return field == StoreRequest.DELIVER_FIELD_NUMBER || field == StoreRequest.SHIPMENT_FIELD_NUMBER;
    }

    /** Says that the history began in format 1, which a state that is built from the log cannot tell. Call before an entry. */
    void beganInFormat1();

    /** The format in force. */
    int format();

    /** Call before an entry that is stamped with a format. It never goes down. */
    void enterFormat(int format);

    /**
     * Applies the commands of one log entry, in order. Indexes must rise, and may skip.
     *
     * @param logTimeMillis the entry's log time, which never goes back
     * @param commands may be empty
     * @param answer false if nobody waits here, which saves building the answers
     * @return one answer for each command, or nothing if {@code answer} is false
     */
    List<byte[]> apply(long index, long term, long logTimeMillis, List<byte[]> commands, boolean answer);

    /**
     * Answers from everything applied so far.
     *
     * @param logTimeMillis the leader's log time now, for leases and ages
     * @param memoryOnly throw {@link NotInMemory} rather than wait for the disk. A relay's reads ignore it, since they
     *     take leases as they go
     */
    byte[] read(byte[] query, long logTimeMillis, boolean memoryOnly);

    default byte[] read(byte[] query, long logTimeMillis) {
        return read(query, logTimeMillis, false);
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

    /** Facts for an operator. */
    Map<String, Object> status();

    long appliedIndex();

    /** The term of the last entry applied; 0 if there is none. */
    long appliedTerm();

    /**
     * Whether the last entry applied may have changed what callers are told: it was not one of those in which the shards
     * only settle and compare, nor applied under a known loss of history.
     */
    boolean appliedAWrite();

    /** The log time of the last entry applied. */
    long appliedTimeMillis();

    /** The log up to this index is not needed after a crash. It follows the applied index by seconds. */
    long durableIndex();

    /** The finished files that hold the state now, for {@link StateFiles#verify}. Any may be deleted later. */
    List<Path> files();

    /** How many bytes of one of those are finished, if it is the journal's. */
    long journalBytesIn(Path file);

    /**
     * Writes the state into a new folder on the same file system, as a flat set of files, most of them
     * hard links. It blocks until everything applied is flushed.
     *
     * @return the index that the checkpoint holds, which is the applied index
     */
    long checkpoint(Path folder) throws IOException;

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
