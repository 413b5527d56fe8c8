package dev.tallowpay.convert;

import dev.tallowpay.convert.stored.OldState;
import dev.tallowpay.convert.wire.ShardRecord;
import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.digest.wire.StateReport;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.settlement.Agreement;
import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.state.Prepared;
import dev.tallowpay.store.state.StateFolder;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a replica's state machine while its data, a peer's snapshot or its log is of formats 1 to 3. It replays the
 * old entries, and converts the state at the first that is stamped with format 4. So the group's own log decides what was
 * committed, and all replicas convert the same entry's state. From then on it only passes calls on.
 */
public final class ConvertingStateMachine implements StateMachine {
    private static final System.Logger LOG = System.getLogger(ConvertingStateMachine.class.getName());

    private final StateMachine next;
    private final DataFolder folder;
    private final ShardId id;
    private final Path root;
    private final Room room;
    private volatile @Nullable OldReplica old;

    /** Of the entry that comes next; 0 if it has none. */
    private int stamp;

    /** {@code next} is for the folder's state, and not yet open. */
    public ConvertingStateMachine(StateMachine next, DataFolder folder, ShardId id) {
        this(next, folder, id, folder.state(), Room.USUAL);
    }

    ConvertingStateMachine(StateMachine next, DataFolder folder, ShardId id, Path root, Room room) {
        this.next = next;
        this.folder = folder;
        this.id = id;
        this.root = root;
        this.room = room;
    }

    @Override
    public void reopen() throws IOException {
        Optional<OldState> state = oldStateIn(new StateFolder(root).settle());
        OldReplica.discard(scratch());
        if (state.isPresent()) {
            old = new OldReplica(state.get(), id, scratch(), room);
        } else {
            next.reopen();
        }
    }

    @Override
    public int format() {
        return old == null ? next.format() : OldState.LAST_FORMAT;
    }

    @Override
    public void enterFormat(int format) {
        stamp = format;
        if (old == null && format == OldState.LAST_FORMAT) {
            beginOldLog();
        } else if (old == null) {
            next.enterFormat(format);
        }
    }

    @Override
    public int tokenFloor() {
        return either(replica -> replica.position().getTokenFloor(), next::tokenFloor);
    }

    @Override
    public void raiseTokenFloor(int version) {
        OldReplica replica = old;
        if (replica == null) {
            next.raiseTokenFloor(version);
        } else {
            replica.position().setTokenFloor(Math.max(tokenFloor(), version));
        }
    }

    @Override
    public List<byte[]> apply(LogEntry entry, boolean answer) {
        // Since format 4, only the entries that open a term or change the members have no stamp.
        if (old == null && stamp == 0 && (!entry.commands().isEmpty() || entry.logTimeMillis() > appliedTimeMillis())) {
            beginOldLog();
        }
        OldReplica replica = old;
        if (replica == null) {
            return next.apply(entry, answer);
        }
        boolean last = stamp > OldState.LAST_FORMAT;
        if (answer || (last && !entry.commands().isEmpty())) {
            throw new IllegalStateException(
                    "entry %s has requests, though the data is not converted".formatted(entry.index()));
        }
        replica.apply(entry, last);
        return List.of();
    }

    @Override
    public boolean maintain() {
        OldReplica replica = old;
        if (replica == null) {
            return next.maintain();
        }
        try {
            Optional<Path> converted = replica.convert(folder);
            if (converted.isPresent()) {
                restore(converted.get(), () -> false);
                LOG.log(Level.INFO, "Converted the data to format {0}", format());
            }
        } catch (IOException e) {
            replica.failed(e);
        }
        return hasRoom();
    }

    @Override
    public long checkpoint(Path target) throws IOException {
        OldReplica replica = old;
        if (replica == null || next.isOpen()) {
            return next.checkpoint(target);
        }
        replica.state().linkInto(target);
        return durableIndex();
    }

    @Override
    public long indexOf(Path checkpoint) throws IOException {
        Optional<OldState> state = oldStateIn(checkpoint);
        return state.isPresent() ? state.get().record().getAppliedIndex() : next.indexOf(checkpoint);
    }

    @Override
    public void restore(Path checkpoint, BooleanSupplier mayWait) throws IOException {
        if (oldStateIn(checkpoint).isEmpty()) {
            next.restore(checkpoint, mayWait);
            dropOld();
            return;
        }
        new StateFolder(root).replaceWith(checkpoint);
        abandon();
        StateFolder.reopen(this, mayWait);
    }

    @Override
    public StateMachine anotherIn(Path other) throws IOException {
        return new ConvertingStateMachine(next.anotherIn(other), folder, id, other, room);
    }

    @Override
    public boolean hasRoom() {
        return either(OldReplica::takesEntries, next::hasRoom);
    }

    @Override
    public Agreement agreement() {
        return either(_ -> Agreement.UNKNOWN, next::agreement);
    }

    @Override
    public Map<String, Object> status() {
        return either(replica -> Map.of("converting", replica.progress()), next::status);
    }

    @Override
    public long appliedIndex() {
        return either(replica -> replica.position().getAppliedIndex(), next::appliedIndex);
    }

    @Override
    public long appliedTerm() {
        return either(replica -> replica.position().getAppliedTerm(), next::appliedTerm);
    }

    @Override
    public long appliedTimeMillis() {
        return either(replica -> replica.position().getAppliedTimeMillis(), next::appliedTimeMillis);
    }

    @Override
    public long timeMs() {
        return old == null ? next.timeMs() : 0;
    }

    @Override
    public Optional<CompletableFuture<Path>> beginCheckpoint(Path target) {
        return old == null ? next.beginCheckpoint(target) : Optional.empty();
    }

    @Override
    public void awaitFlush() {
        if (old == null) {
            next.awaitFlush();
        }
    }

    @Override
    public long durableIndex() {
        return next.isOpen()
                ? next.durableIndex()
                : Objects.requireNonNull(old).state().record().getAppliedIndex();
    }

    @Override
    public OptionalInt checksumOf(long index) {
        return next.checksumOf(index);
    }

    @Override
    public boolean appliedAWrite() {
        return old == null && next.appliedAWrite();
    }

    @Override
    public Duration tickAfter() {
        return old == null ? next.tickAfter() : Duration.ofDays(1);
    }

    @Override
    public GroupStanding groupStanding() {
        return old == null ? next.groupStanding() : GroupStanding.getDefaultInstance();
    }

    @Override
    public byte[] read(byte[] query, long logTimeMillis, boolean memoryOnly) {
        if (old != null) {
            throw new IllegalStateException("the data is not converted");
        }
        return next.read(query, logTimeMillis, memoryOnly);
    }

    @Override
    public List<Prepared> prepare(List<byte[]> commands, boolean fetchRows) {
        return next.prepare(commands, fetchRows);
    }

    @Override
    public List<Fetch> fetchesFor(byte[] command) {
        return old == null ? next.fetchesFor(command) : List.of();
    }

    @Override
    public long diskWaitNanos() {
        return old == null ? next.diskWaitNanos() : 0;
    }

    @Override
    public void beginScan() {
        if (old == null) {
            next.beginScan();
        }
    }

    @Override
    public StateReport report() {
        return old == null ? next.report() : StateReport.getDefaultInstance();
    }

    @Override
    public Optional<History> history() {
        return old == null ? next.history() : Optional.empty();
    }

    @Override
    public List<Path> files() {
        return old == null ? next.files() : List.of();
    }

    @Override
    public boolean isOpen() {
        return old != null || next.isOpen();
    }

    @Override
    public void abandon() {
        dropOld();
        next.abandon();
    }

    @Override
    public void close() {
        dropOld();
        next.close();
    }

    /** The replica began empty, and has had only entries that do nothing. Its state stays as it is meanwhile. */
    private void beginOldLog() {
        if (next.appliedTimeMillis() > 0) {
            throw new IllegalStateException("an entry of an earlier format follows entry " + next.appliedIndex());
        }
        ShardRecord empty = ShardRecord.newBuilder()
                .setFormat(OldState.LAST_FORMAT)
                .setShard(id.number())
                .setShards(id.founding().shards())
                .setAppliedIndex(next.appliedIndex())
                .setAppliedTerm(next.appliedTerm())
                .build();
        old = new OldReplica(new OldState(root, empty, List.of()), id, scratch(), room);
    }

    /** Another shard's is left to the new state machine, which refuses it. */
    private Optional<OldState> oldStateIn(Path files) throws IOException {
        return OldState.in(files)
                .filter(state -> state.record().getShard() == id.number()
                        && state.record().getShards() == id.founding().shards());
    }

    private <T> T either(Function<OldReplica, T> ifOld, Supplier<T> otherwise) {
        OldReplica replica = old;
        return replica == null ? otherwise.get() : ifOld.apply(replica);
    }

    private void dropOld() {
        OldReplica replica = old;
        old = null;
        if (replica != null) {
            replica.close();
        }
    }

    private Path scratch() {
        return root.resolve("converting");
    }
}
