package dev.tallowpay.store.state;

import com.google.protobuf.WireFormat;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.digest.Scans;
import dev.tallowpay.store.digest.wire.StateReport;
import dev.tallowpay.store.state.records.ShardRecord;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state machine on RocksDB and an {@link Archive}. Any method throws {@link StorageException} if stored data is damaged. */
public final class RocksStateMachine implements StateMachine {
    private static final System.Logger LOG = System.getLogger(RocksStateMachine.class.getName());

    private static final Duration REOPEN_EVERY = Duration.ofMillis(500);

    private static final MemoryBudget SMALL = MemoryBudget.forHeap(32 << 20);

    /** Everything that a restore replaces. */
    private record Opened(
            Database database,
            Archive archive,
            Arena memory,
            Shard shard,
            CommandFetches fetches,
            Flusher flusher,
            Warmup warmup,
            KeyLoader keyLoader,
            Scans scans)
            implements AutoCloseable {
        @Override
        public void close() {
            keyLoader.close();
            warmup.close();
            flusher.close();
            scans.close();
            archive.close();
            memory.close();
            database.close();
        }
    }

    private final StateFolder folder;
    private final ShardId id;
    private final MemoryBudget budget;
    private final int hashBits;
    private final StateMetrics metrics;
    private volatile @Nullable Opened opened;
    private long appliedAtNanos = System.nanoTime();

    /** It is not yet open. */
    RocksStateMachine(Path root, ShardId id, MemoryBudget budget, int hashBits, PrometheusRegistry registry) {
        this.hashBits = hashBits;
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
        StateMachine state = unopened(folder, shard, foundingShards, registry);
        state.reopen();
        return state;
    }

    public static StateMachine unopened(Path folder, int shard, int foundingShards, PrometheusRegistry registry) {
        MemoryBudget memory = MemoryBudget.forHeap(Runtime.getRuntime().maxMemory());
        return new RocksStateMachine(
                folder, new ShardId(shard, new Placement(foundingShards)), memory, IndexBlock.HASH_BITS, registry);
    }

    @Override
    public void beganInFormat1() {
        opened().shard().spellings().expect();
    }

    @Override
    public List<byte[]> apply(long index, long term, long logTimeMillis, List<byte[]> commands, boolean answer) {
        Shard shard = opened().shard();
        if (logTimeMillis > shard.appliedTimeMillis()) {
            appliedAtNanos = System.nanoTime();
        }
        shard.beginEntry(index, term, logTimeMillis);
        List<byte[]> answers = shard.write(commands, answer, opened().warmup()::poll);
        opened().flusher().poll();
        return answers;
    }

    @Override
    public int format() {
        return opened().shard().format();
    }

    @Override
    public void enterFormat(int format) {
        opened().shard().enterFormat(format);
    }

    @Override
    public void beginScan() {
        Opened now = opened();
        Path checkpoint = folder.scans().resolve(Long.toString(appliedIndex()));
        now.flusher()
                .flushAndThen(flushed -> ContentsScan.hold(
                        id, now.database(), now.archive(), flushed, StateFiles.live(folder.root()), checkpoint))
                .ifPresentOrElse(now.scans()::begin, now.scans()::miss);
    }

    @Override
    public StateReport report() {
        return opened().scans()
                .report()
                .addAllDigests(opened().shard().effects().recent())
                .build();
    }

    @Override
    public byte[] read(byte[] query, long logTimeMillis, boolean memoryOnly) {
        Storage storage = opened().fetches().storage();
        int kind = query.length == 0 ? 0 : WireFormat.getTagFieldNumber(query[0]);
        storage.setMemoryOnly(
                memoryOnly && kind != StoreRequest.PULL_FIELD_NUMBER && kind != StoreRequest.SHIP_AGAIN_FIELD_NUMBER);
        try {
            return opened().shard().read(query, logTimeMillis).toByteArray();
        } finally {
            storage.setMemoryOnly(false);
        }
    }

    @Override
    public List<Fetch> fetchesFor(byte[] command) {
        Opened now = opened;
        try {
            return now == null ? List.of() : now.fetches().of(command);
        } catch (IllegalStateException closedMeanwhile) {
            return List.of();
        }
    }

    @Override
    public long diskWaitNanos() {
        return opened().fetches().storage().diskWaitNanos();
    }

    @Override
    public boolean maintain() {
        opened().flusher().poll();
        opened().warmup().poll();
        opened().shard().maintain();
        boolean hasRoom = hasRoom();
        // Log time moves only with entries, and there are none while every ledger is down.
        long logTimeMillis = appliedTimeMillis() + (System.nanoTime() - appliedAtNanos) / 1_000_000;
        metrics.update(
                opened().database().sizeBytes() + opened().archive().sizeBytes(),
                opened().shard().backlogs(logTimeMillis),
                hasRoom);
        metrics.fileReads(opened().archive().access().takeReads());
        metrics.warming(!opened().warmup().isOver());
        return hasRoom;
    }

    @Override
    public boolean hasRoom() {
        return opened().flusher().hasRoom();
    }

    @Override
    public Map<String, Object> status() {
        Map<String, Object> facts = opened().shard().agreement().toMap();
        opened().shard().spellings().addTo(facts);
        return facts;
    }

    @Override
    public long appliedIndex() {
        return opened == null ? 0 : opened.shard().appliedIndex();
    }

    @Override
    public long appliedTerm() {
        return opened().shard().appliedTerm();
    }

    @Override
    public boolean appliedAWrite() {
        return opened().shard().appliedAWrite();
    }

    @Override
    public long appliedTimeMillis() {
        return opened().shard().appliedTimeMillis();
    }

    @Override
    public long durableIndex() {
        return opened().flusher().durableIndex();
    }

    @Override
    public List<Path> files() {
        return Stream.concat(opened().database().files().stream(), opened().archive().files().stream())
                .toList();
    }

    @Override
    public long journalBytesIn(Path file) {
        return opened().archive().journalBytesIn(file);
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
        opened().flusher().flushAll();
        opened().database().checkpoint(target);
        opened().archive().checkpoint(target);
        return appliedIndex();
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
        reopen(mayWait);
    }

    /** The old state is gone and the new one has just been seen to open, so only the disk can be in the way. */
    private void reopen(BooleanSupplier mayWait) {
        while (!isOpen()) {
            try {
                reopen();
            } catch (IOException e) {
                if (!mayWait.getAsBoolean()) {
                    throw new StorageException("stopped before the disk let a snapshot be opened", e);
                }
                LOG.log(Level.WARNING, "Cannot open the snapshot, and will try again: {0}", e.getMessage());
                LockSupport.parkNanos(REOPEN_EVERY.toNanos());
            }
        }
    }

    @Override
    public StateMachine anotherIn(Path root) throws IOException {
        StateMachine another = new RocksStateMachine(root, id, SMALL, hashBits, new PrometheusRegistry());
        another.reopen();
        return another;
    }

    @Override
    public boolean isOpen() {
        return opened != null;
    }

    @Override
    public void abandon() {
        Opened last = opened;
        opened = null;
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

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the rest.
    private Opened openAt(Path files, Database database) throws IOException {
        Arena memory = Arena.ofShared();
        Archive archive = null;
        try {
            Table table = new Table(database, memory);
            ShardRecord stored = Format.check(table, id);
            archive = Archive.open(files, stored.getArchive(), hashBits, memory);
            Storage storage = Storage.of(stored, table, archive, budget, memory);
            Shard shard = new Shard(id, storage, metrics);
            archive.load(storage.archiveFilter());
            Warmup warmup = new Warmup(database, storage);
            KeyLoader keyLoader = new KeyLoader(database, storage.keyHashes(), storage.tableFilter());
            Flusher flusher = new Flusher(database, storage, budget.bufferBytes(), shard, () -> {
                keyLoader.close();
                warmup.close();
            });
            return new Opened(
                    database,
                    archive,
                    memory,
                    shard,
                    new CommandFetches(storage, database, shard::mayHold),
                    flusher,
                    warmup,
                    keyLoader,
                    new Scans());
        } catch (IOException | StorageException e) {
            if (archive != null) {
                archive.close();
            }
            memory.close();
            database.close();
            throw new IOException("cannot use " + files + ": " + e.getMessage(), e);
        }
    }

    /** A call into a closed RocksDB would crash the process. */
    private Opened opened() {
        if (opened == null) {
            throw new IllegalStateException("the state machine is closed");
        }
        return opened;
    }
}
