package dev.tallowpay.store.backup;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Seal;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.backup.BackupSource.Point;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.Seat;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.LocalSegment;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.requests.TickRequest;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.table.MemoryBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** One of two groups: a real state, a log in memory, and a clock of its own. */
final class LoggedGroup implements BackupSource, AutoCloseable {
    final String shopper;
    final String merchant;
    /** The two balances and the last index, by the time from which they stood. */
    final NavigableMap<Long, List<Long>> truth = new TreeMap<>();

    Optional<ClusterState> view = Optional.empty();

    long logTimeMs;
    boolean lacksMark;

    private final DataFolder folder;
    private final StateMachine state;
    private final LongSupplier clock;
    private final List<Entry> log = new ArrayList<>();
    private long term;
    private long droppedThrough;
    private Optional<ClusterState> loggedView = Optional.empty();

    LoggedGroup(Path dir, int number, LongSupplier clock) throws IOException {
        this.clock = clock;
        shopper = Build.ownersOn(number, 2, "shopper:", 1).getFirst();
        merchant = Build.ownersOn(number, 2, "merchant:", 1).getFirst();
        folder = new DataFolder(dir, new Seat(1, number, 0));
        state = open(folder.state(), number);
        elect();
    }

    static StateMachine open(Path folder, int number) throws IOException {
        StateMachine state = RocksStateMachine.unopened(
                folder, new ShardId(number, new Placement(2)), MemoryBudget.forHeap(32 << 20), SectionSource.NONE);
        state.reopen();
        return state;
    }

    void elect() throws IOException {
        append(Batch.newBuilder().setNonce(++term).build());
        logViewAgain();
    }

    void raiseTokenFloor(int version) throws IOException {
        append(Batch.newBuilder().setTokenFloor(version).build());
    }

    void awaitHistory() throws IOException {
        state.history().orElseThrow().awaitChanges();
    }

    EntryId lastEntry() {
        return new EntryId(log.size(), term, 0, state.checksumOf(log.size()).orElseThrow());
    }

    void catchUpWith(LoggedGroup leader) throws IOException {
        for (Entry next : leader.log.subList(log.size(), leader.log.size())) {
            append(Batch.parseFrom(next.getPayload()));
        }
    }

    void dropLog() {
        droppedThrough = log.size();
    }

    void seal() throws IOException {
        ask(Request.newBuilder()
                .setCommand(Command.newBuilder().setSeal(Seal.getDefaultInstance()))
                .build());
    }

    /** Returns the object's name. */
    String archiveHistory(ObjectStore archive) throws IOException {
        seal();
        History history = state.history().orElseThrow();
        history.awaitChanges();
        LocalSegment segment = history.localSegments().getFirst();
        ObjectRef object = ObjectRef.newBuilder()
                .setCluster(1)
                .setSha256(segment.copy().getSha256())
                .setBytes(segment.copy().getBytes())
                .build();
        archive.putOnce(SegmentArchive.nameOf(object), Files.readAllBytes(segment.file()));
        ask(Request.newBuilder()
                .setCommand(
                        Command.newBuilder().setArchived(Archived.newBuilder().setObject(object)))
                .build());
        history.dropLocalCopy(segment.id());
        history.awaitChanges();
        return SegmentArchive.nameOf(object);
    }

    Answer ask(Request request) throws IOException {
        if (!request.hasCommand()) {
            return Answer.parseFrom(state.read(request.toByteArray(), 0));
        }
        Batch.Builder batch = Batch.newBuilder();
        if (!view.equals(loggedView)) {
            batch.setView(view.map(LoggedViews::bytesOf).orElse(LoggedViews.NONE));
            loggedView = view;
        }
        return Answer.parseFrom(append(batch.setFormat(4)
                        .setTimeMs(clock.getAsLong())
                        .addCommands(request.toByteString())
                        .setLogTimeMicros(1_000 * logTimeMs)
                        .addDeadlineMicros(1_000 * logTimeMs + 1)
                        .build())
                .getFirst());
    }

    List<Long> contentsOf(StateMachine any) throws IOException {
        List<Long> contents = new ArrayList<>();
        for (String owner : List.of(shopper, merchant)) {
            contents.add(Build.gainOf(
                    owner,
                    Answer.parseFrom(any.read(Build.account(owner).toByteArray(), 0))
                            .getFindings()
                            .getAccount()));
        }
        contents.add(any.appliedIndex());
        return contents;
    }

    @Override
    public boolean leads() {
        return true;
    }

    @Override
    public long leadingTerm() {
        return term;
    }

    @Override
    public boolean leadsAfterLoss() {
        return lacksMark;
    }

    @Override
    public void requireArchivedMark() throws IOException {
        if (lacksMark) {
            throw new IOException("lost history");
        }
    }

    @Override
    public void archiveMark() {}

    @Override
    public ClusterState view() {
        return view.orElse(ClusterState.getDefaultInstance());
    }

    @Override
    public void logViewAgain() {
        loggedView = Optional.empty();
    }

    @Override
    public Point applied() {
        return new Point(state.appliedIndex(), state.timeMs());
    }

    @Override
    public void tick(long leastMs) throws IOException {
        ask(TickRequest.noEarlierThan(leastMs).build());
    }

    @Override
    public List<Entry> read(long from, long to) {
        return from > droppedThrough && from <= log.size() ? List.of(log.get((int) from - 1)) : List.of();
    }

    @Override
    public void shipped(long index) {}

    @Override
    public Point checkpoint(Path target) throws IOException {
        Files.createDirectories(target.resolve("..").normalize());
        Stream.generate(() -> state.beginCheckpoint(target))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow()
                .join();
        folder.stamp(target, Lineage.getDefaultInstance());
        return applied();
    }

    @Override
    public void close() {
        state.abandon();
    }

    private List<byte[]> append(Batch batch) throws IOException {
        Entry entry = Entry.newBuilder()
                .setTerm(term)
                .setPayload(batch.toByteString())
                .build();
        log.add(entry);
        List<byte[]> answers = Entries.apply(state, log.size(), entry, batch, true);
        truth.put(state.timeMs(), contentsOf(state));
        return answers;
    }
}
