package dev.tallowpay.store.backup;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.raft.wire.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A replica, as its continuous backup sees it. Any thread may ask, and may have to wait. */
public interface BackupSource {
    /** An applied entry, and the group's time at it. */
    record Point(long index, long timeMs) {}

    /** Even with a history that is in doubt. */
    boolean leads();

    /** The term in which it leads with a history that is known to be whole; otherwise 0. */
    long leadingTerm();

    /** Whether it leads, and knows that its group has lost history. */
    boolean leadsAfterLoss();

    /** Reads the group's mark from the archive, and throws unless this replica leads with a history that has it. */
    void requireArchivedMark() throws IOException, InterruptedException;

    /** Returns once the group's mark in the archive covers every write that was applied before. */
    void archiveMark() throws IOException, InterruptedException;

    /** The newest that it has. */
    ClusterState view();

    /** Has the leader {@linkplain LoggedViews log its view} before it proposes anything else. */
    void logViewAgain() throws InterruptedException;

    Point applied() throws IOException;

    /** Returns once an entry of at least this time is applied. */
    void tick(long leastMs) throws IOException, InterruptedException;

    /** Some of these, if they are committed; none if the log no longer has the first. */
    List<Entry> read(long from, long to) throws InterruptedException;

    /** The entries before this one need not be kept for the backup. */
    void shipped(long index);

    /** Writes a checkpoint into a new folder, and holds up no request for it. */
    Point checkpoint(Path folder) throws IOException, InterruptedException;

    /** Whether a replica that has since been outvoted may already have been wrong at this entry. It may have made a base then. */
    default boolean mayHaveBeenWrongAt(long index) {
        return false;
    }
}
