package dev.tallowpay.store.state;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.Fetchers;
import dev.tallowpay.store.cold.Lane;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.digest.wire.StateReport;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.settlement.Agreement;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.FileAccess;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.table.Table;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state machine on RocksDB and a {@link History}. Any method throws {@link StorageException} if stored data is damaged. */
public final class RocksStateMachine implements StateMachine {
    private static final System.Logger LOG = System.getLogger(RocksStateMachine.class.getName());

    public static final MemoryBudget SMALL = MemoryBudget.forHeap(32 << 20);

    private final StateFolder folder;
    private final ShardId id;
    private final MemoryBudget budget;
    private final Histories histories;
    private final StateMetrics metrics;
    private final Fetchers fetchers = new Fetchers(Lane.LOOK_UPS, Clock.SYSTEM);
    private CompletableFuture<?> backlogFetch = CompletableFuture.completedFuture(true);

    /** Closing shared memory interrupts a thread that is reading it, and its next read of a file would close that file. */
    private final ReadWriteLock asking = new ReentrantReadWriteLock();

    private volatile @Nullable OpenState opened;
    private long appliedAtNanos = System.nanoTime();

    /** It is not yet open. */
    RocksStateMachine(Path root, ShardId id, MemoryBudget budget, Histories histories, PrometheusRegistry registry) {
        this.histories = histories;
        this.folder = new StateFolder(root);
        this.budget = budget;
        this.id = id;
        this.metrics = new StateMetrics(registry);
    }

    /**
     * Opens the state in a folder, or starts an empty one there.
     *
     * @throws IOException also if the folder holds another format or another shard
     */
    public static StateMachine open(Path folder, int shard, int foundingShards, PrometheusRegistry registry)
            throws IOException {
        StateMachine state = unopened(folder, shard, foundingShards, SectionSource.NONE, registry);
        state.reopen();
        return state;
    }

    public static StateMachine unopened(
            Path folder, int shard, int foundingShards, SectionSource archive, PrometheusRegistry registry) {
        MemoryBudget memory = MemoryBudget.forHeap(Runtime.getRuntime().maxMemory());
        return new RocksStateMachine(
                folder, new ShardId(shard, new Placement(foundingShards)), memory, Histories.with(archive), registry);
    }

    /** For a process that is no replica, and may have several. */
    public static RocksStateMachine unopened(Path folder, ShardId id, MemoryBudget memory, SectionSource archive) {
        return new RocksStateMachine(folder, id, memory, Histories.with(archive), new PrometheusRegistry());
    }

    /** For the thread that applies entries. Only a state that is no replica's may be changed through them. */
    public Parts parts() {
        return opened().shard().parts();
    }

    @Override
    public List<byte[]> apply(LogEntry entry, boolean answer) {
        long start = System.nanoTime();
        if (entry.logTimeMillis() > appliedTimeMillis()) {
            appliedAtNanos = start;
        }

        List<byte[]> answers = opened().shard().apply(entry, answer, opened().warmup()::poll);
        opened().flusher().applied(entry, System.nanoTime() - start);
        return answers;
    }

    @Override
    public int format() {
        return record().getFormat();
    }

    @Override
    public void enterFormat(int format) {
        record().setFormat(Math.max(format(), format));
    }

    @Override
    public int tokenFloor() {
        return record().getTokenKeyFloor();
    }

    @Override
    public void raiseTokenFloor(int version) {
        record().setTokenKeyFloor(Math.max(tokenFloor(), version));
    }

    @Override
    public void beginScan() {
        OpenState now = opened();
        Path checkpoint = folder.scans().resolve(Long.toString(appliedIndex()));
        now.flusher()
                .flushAndThen(
                        true, () -> ContentsScan.hold(id, now.database(), StateFiles.live(folder.root()), checkpoint))
                .ifPresentOrElse(now.scans()::begin, now.scans()::miss);
    }

    @Override
    public StateReport report() {
        return opened().scans()
                .report()
                .addAllDigests(opened().shard().parts().effects.recent())
                .build();
    }

    @Override
    public byte[] read(byte[] query, long logTimeMillis, boolean memoryOnly) {
        FileAccess access = storage().table().access();
        access.setMemoryOnly(memoryOnly);
        try {
            return opened().shard().queries().answer(query, logTimeMillis).toByteArray();
        } finally {
            access.setMemoryOnly(false);
        }
    }

    @Override
    public List<Prepared> prepare(List<byte[]> commands, boolean fetchRows) {
        List<Prepared> searched = ifOpen(shard -> shard.search().prepare(commands, fetchRows), List.of());
        // A command that was logged without a search would make every replica read its history, and perhaps the
        // archive.
        return searched.isEmpty() ? Collections.nCopies(commands.size(), new Prepared.Cold(List.of())) : searched;
    }

    @Override
    public List<Fetch> fetchesFor(byte[] command) {
        return ifOpen(shard -> shard.search().fetchesFor(command), List.of());
    }

    /** For any thread. */
    private <T> T ifOpen(Function<Shard, T> question, T otherwise) {
        asking.readLock().lock();
        try {
            OpenState now = opened;
            return now == null ? otherwise : question.apply(now.shard());
        } finally {
            asking.readLock().unlock();
        }
    }

    @Override
    public long diskWaitNanos() {
        return storage().table().access().diskWaitNanos();
    }

    @Override
    public boolean maintain() {
        opened().flusher().poll();
        opened().warmup().poll();
        storage().recent().trim();
        boolean hasRoom = hasRoom();
        metrics.update(opened().database().sizeBytes() + storage().history().sizeBytes(), hasRoom);
        metrics.fileReads(storage().table().access().takeReads());
        metrics.searchedInVain(storage().rows().takeVainSearches());
        metrics.warming(!opened().warmup().isOver());
        measureBacklogs();
        return hasRoom;
    }

    private void measureBacklogs() {
        // Log time moves only with entries, and there are none while the group has no leader.
        long logTimeMillis = appliedTimeMillis() + (System.nanoTime() - appliedAtNanos) / 1_000_000;
        FileAccess access = storage().table().access();
        access.setMemoryOnly(true);
        try {
            metrics.backlogs(opened().shard().parts().outbox.backlogs(logTimeMillis));
        } catch (NotInMemory e) {
            if (backlogFetch.isDone()) {
                backlogFetch = fetchers.run(e.fetches());
            }
        } finally {
            access.setMemoryOnly(false);
        }
    }

    @Override
    public Duration tickAfter() {
        return opened().shard().tickAfter();
    }

    @Override
    public GroupStanding groupStanding() {
        return opened().shard().queries().standing();
    }

    @Override
    public boolean hasRoom() {
        return opened().flusher().hasRoom();
    }

    @Override
    public Optional<History> history() {
        return Optional.of(storage().history());
    }

    @Override
    public Agreement agreement() {
        return opened().shard().parts().links.agreement();
    }

    @Override
    public Map<String, Object> status() {
        Map<String, Object> facts = new LinkedHashMap<>(agreement().toMap());
        if (opened().shard().parts().losses.unreconciledMs() != 0) {
            facts.put(
                    "awaits_recount",
                    "its limited products and held orders may stand still until 'accept-loss' has been run to its end");
        }
        return facts;
    }

    @Override
    public long appliedIndex() {
        return opened == null ? 0 : opened.shard().appliedIndex();
    }

    @Override
    public long appliedTerm() {
        return record().getAppliedTerm();
    }

    @Override
    public OptionalInt checksumOf(long index) {
        return ifOpen(shard -> shard.checksums().of(index), OptionalInt.empty());
    }

    @Override
    public boolean appliedAWrite() {
        return opened().shard().appliedAWrite();
    }

    @Override
    public long appliedTimeMillis() {
        return record().getLogTimeMs();
    }

    @Override
    public long timeMs() {
        return record().getTimeMs();
    }

    @Override
    public long durableIndex() {
        return opened().flusher().durableIndex();
    }

    @Override
    public List<Path> files() {
        return opened().files();
    }

    @Override
    public long indexOf(Path checkpoint) throws IOException {
        try (Database database = Database.openReadOnly(checkpoint, budget);
                Arena memory = Arena.ofConfined()) {
            return Format.check(new Table(database, memory), id).getAppliedIndex();
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    @Override
    public long checkpoint(Path target) throws IOException {
        return opened().checkpoint(target);
    }

    @Override
    public Optional<CompletableFuture<Path>> beginCheckpoint(Path target) {
        return opened().beginCheckpoint(target);
    }

    @Override
    public void awaitFlush() {
        opened().flusher().awaitFlush();
    }

    @Override
    public void restore(Path checkpoint, BooleanSupplier mayWait) throws IOException {
        // Opening would make an empty database of a folder that has none.
        if (!Files.exists(checkpoint.resolve("CURRENT"))) {
            throw new IOException(checkpoint + " is not a checkpoint");
        }
        openAt(checkpoint, Database.open(checkpoint, budget)).close();
        folder.replaceWith(checkpoint);
        abandon();
        StateFolder.reopen(this, mayWait);
    }

    @Override
    public StateMachine anotherIn(Path root) throws IOException {
        StateMachine another = new RocksStateMachine(root, id, SMALL, histories, new PrometheusRegistry());
        another.reopen();
        return another;
    }

    @Override
    public boolean isOpen() {
        return opened != null;
    }

    @Override
    public void abandon() {
        OpenState last = opened;
        asking.writeLock().lock();
        try {
            opened = null;
        } finally {
            asking.writeLock().unlock();
        }
        if (last != null) {
            last.close();
        }
    }

    @Override
    public void reopen() throws IOException {
        Path files = folder.settle();
        opened = openAt(files, Database.openEvenIfFull(files, budget));
        appliedAtNanos = System.nanoTime();
    }

    @Override
    public void close() {
        try {
            if (opened != null) {
                opened.flusher().flushAll();
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Closed without a last flush; the log will make up for it: {0}", e.getMessage());
        } finally {
            abandon();
        }
    }

    private OpenState openAt(Path files, Database database) throws IOException {
        return OpenState.of(files, database, id, budget, histories);
    }

    private Storage storage() {
        return opened().shard().storage();
    }

    private GroupRecord.Builder record() {
        return storage().record();
    }

    /** A call into a closed RocksDB would crash the process. */
    private OpenState opened() {
        if (opened == null) {
            throw new IllegalStateException("the state machine is closed");
        }
        return opened;
    }
}
