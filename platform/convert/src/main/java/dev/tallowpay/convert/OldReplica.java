package dev.tallowpay.convert;

import dev.tallowpay.convert.replay.OldShard;
import dev.tallowpay.convert.stored.OldState;
import dev.tallowpay.convert.wire.ShardRecord;
import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.table.Failures;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An old state on its way: it takes the rest of the old log, and is then converted. It makes nothing durable but the result,
 * so the log is kept from where the state stands, and a new process begins there. Use it on the applying thread.
 */
final class OldReplica implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(OldReplica.class.getName());

    private final OldState state;
    private final ShardId id;
    private final Path scratch;
    private final Room room;

    /** With the position, the time and the token floor of the last entry. */
    private ShardRecord.Builder position;

    private @Nullable OldShard shard;
    private @Nullable Conversion conversion;
    private boolean logHasEnded;

    /** Empty unless the disk has failed the last try. */
    private String problem = "";

    private long nextTryNanos = System.nanoTime();

    OldReplica(OldState state, ShardId id, Path scratch, Room room) {
        this.state = state;
        this.id = id;
        this.scratch = scratch;
        this.room = room;
        position = state.record().toBuilder();
    }

    OldState state() {
        return state;
    }

    ShardRecord.Builder position() {
        return position;
    }

    boolean takesEntries() {
        return !logHasEnded && System.nanoTime() - nextTryNanos >= 0;
    }

    /**
     * If the disk fails it, the position is that of the old state again.
     *
     * @param last whether the entry ends the old log
     */
    void apply(LogEntry entry, boolean last) {
        try {
            if (shard == null) {
                Folders.delete(scratch);
                shard = OldShard.open(state, scratch.resolve("old"));
            }
            shard.apply(entry.index(), entry.term(), entry.logTimeMillis(), entry.commands());
            position.setAppliedIndex(entry.index())
                    .setAppliedTerm(entry.term())
                    .setAppliedTimeMillis(entry.logTimeMillis());
            logHasEnded = last;
            problem = "";
        } catch (IOException | UncheckedIOException e) {
            close();
            position = state.record().toBuilder();
            failed(e);
        }
    }

    /** Begins the conversion when it is due, and gives its checkpoint when that is whole and labelled as the folder's. */
    Optional<Path> convert(DataFolder folder) throws IOException {
        if (conversion != null) {
            Optional<Path> checkpoint = conversion.result();
            if (checkpoint.isPresent()) {
                folder.stamp(checkpoint.get(), folder.lineage());
            }
            return checkpoint;
        }
        if (logHasEnded && System.nanoTime() - nextTryNanos >= 0) {
            begin(Objects.requireNonNull(shard), folder.lineage());
        }
        return Optional.empty();
    }

    /** Frees the disk of a conversion, which is tried again later unless the old state is damaged. */
    void failed(Exception failure) {
        cancelConversion();
        if (Failures.isDamage(failure)) {
            throw new StorageException("cannot convert", failure);
        }
        if (problem.isEmpty()) {
            LOG.log(Level.ERROR, "Cannot convert the data, and will try again: {0}", failure.getMessage());
        }
        problem = String.valueOf(failure.getMessage());
        nextTryNanos = System.nanoTime() + room.retryAfter().toNanos();
    }

    String progress() {
        if (conversion != null) {
            return String.format(Locale.ROOT, "%,d records", conversion.steps());
        }
        return problem.isEmpty() ? "reading the old log" : "waiting: " + problem;
    }

    @Override
    public void close() {
        cancelConversion();
        if (shard != null) {
            shard.close();
            shard = null;
        }
        discard(scratch);
    }

    static void discard(Path folder) {
        try {
            Folders.delete(folder);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot delete {0}: {1}", folder, e.getMessage());
        }
    }

    private void begin(OldShard old, Lineage lineage) throws IOException {
        if (lineage.getOpeningsCount() == 0) {
            throw new IOException("the folder is not labelled yet");
        }
        // A state that was built from a log of format 1 does not say so. Only such entries are sampled.
        if (lineage.getSamplesCount() > 0 && lineage.getOpenings(0).getIndex() > 1) {
            old.origins().expectFormat1();
        }
        Folders.delete(scratch.resolve("new"));
        room.require(scratch, state.sizeBytes());
        LOG.log(
                Level.INFO,
                "Converting the data of format {0}, as of entry {1}",
                state.record().getFormat(),
                position.getAppliedIndex());
        conversion = new Conversion(old, id, position.getTokenFloor(), scratch.resolve("new"));
    }

    private void cancelConversion() {
        if (conversion != null) {
            conversion.cancel();
            conversion = null;
            discard(scratch.resolve("new"));
        }
    }
}
