package dev.tallowpay.store.replica;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.archive.MarkArchive;
import dev.tallowpay.store.backup.BackupSource;
import dev.tallowpay.store.backup.BackupSource.Point;
import dev.tallowpay.store.backup.BackupSource.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** A replica, as its {@link ContinuousBackup} sees it. */
final class ShippedReplica implements BackupSource {
    /** Of the log, in one turn of the loop. */
    private static final int READ_BYTES = 256 << 10;
    /** While the archive is away. The entries of older ones are still shipped, but no cut ends among them. */
    private static final int MOST_VIEWS = 64;

    private final GroupView group;
    private final Raft raft;
    private final Storage log;
    private final Applier applier;
    private final ArchivingGroup commands;
    private final BooleanSupplier trusted;
    private final MarkArchive marks;
    private final Watermark watermark;
    private final Executor loop;
    /** Those of this term, by the log's last index when each came. For the loop. */
    private final NavigableMap<Long, ClusterState> views = new TreeMap<>();

    private volatile boolean leads;
    private volatile long leadingTerm;
    private volatile long shipped;

    /** @param trusted whether it leads, and its history is known to be whole */
    ShippedReplica(
            GroupView group,
            Raft raft,
            Storage log,
            Applier applier,
            ArchivingGroup commands,
            BooleanSupplier trusted,
            MarkArchive marks,
            Watermark watermark,
            Executor loop) {
        this.marks = marks;
        this.watermark = watermark;
        this.group = group;
        this.raft = raft;
        this.log = log;
        this.applier = applier;
        this.commands = commands;
        this.trusted = trusted;
        this.loop = loop;
    }

    /** On the loop. */
    void checkLead() {
        leads = raft.state() == Raft.State.LEADER;
        long term = group.archive().isPresent() && trusted.getAsBoolean() ? raft.term() : 0;
        if (term != leadingTerm) {
            views.clear();
            leadingTerm = term;
        }
        noteView();
    }

    /** On the loop, before entries are proposed. */
    void noteView() {
        ClusterState view = group.view();
        if (leadingTerm != 0
                && (views.isEmpty()
                        ? hasBegun(view)
                        : views.lastEntry().getValue().getVersion() != view.getVersion())) {
            views.put(log.last().index(), view);
            if (views.size() > MOST_VIEWS) {
                views.pollFirstEntry();
            }
        }
    }

    /** The log after this index is yet to be shipped, or shows where shipping left off. */
    long neededAfter() {
        return leadingTerm == 0 ? Long.MAX_VALUE : shipped - 1;
    }

    @Override
    public boolean leads() {
        return leads;
    }

    @Override
    public long leadingTerm() {
        return leadingTerm;
    }

    @Override
    public void requireArchivedMark() throws IOException, InterruptedException {
        var lastWrite = MarkCheck.entry(marks.latest());
        BlockingQueue<Boolean> whole = new ArrayBlockingQueue<>(1);
        loop.execute(() -> {
            watermark.hear(lastWrite);
            checkLead();
            whole.add(leadingTerm != 0);
        });
        if (!whole.take()) {
            throw new IOException("this replica no longer leads, or lacks writes that the archive knows of");
        }
    }

    @Override
    public void archiveMark() throws IOException, InterruptedException {
        LogPosition own = MarkCheck.toWire(watermark.latest());
        if (marks.isNews(own)) {
            requireArchivedMark();
            marks.add(own);
        }
    }

    @Override
    public ClusterState view() {
        return group.view();
    }

    @Override
    public Point applied() throws IOException {
        return applier.ask(state -> new Point(state.appliedIndex(), state.timeMs()));
    }

    @Override
    public void tick(long leastMs) throws IOException, InterruptedException {
        commands.commit(Ticks.noEarlierThan(leastMs));
    }

    @Override
    public Stretch read(long from, long to) throws InterruptedException {
        BlockingQueue<Stretch> read = new ArrayBlockingQueue<>(1);
        loop.execute(() -> read.add(readOnLoop(from, to)));
        return read.take();
    }

    @Override
    public void shipped(long index) {
        shipped = index;
    }

    @Override
    public Point checkpoint(Path folder) throws IOException, InterruptedException {
        return new Checkpoints(applier).inBackground(folder);
    }

    private Stretch readOnLoop(long from, long to) {
        checkLead();
        long last = Math.min(Math.min(to, raft.commitIndex()), Objects.requireNonNullElse(views.ceilingKey(from), to));
        List<Entry> entries = from > log.base().index() ? log.read(from, last, READ_BYTES) : List.of();
        return new Stretch(entries, Optional.ofNullable(views.lowerEntry(from)).map(Map.Entry::getValue));
    }

    /** A restore leaves out the groups that are being founded, so none of them may have a slot. */
    private static boolean hasBegun(ClusterState view) {
        Cluster cluster = new Cluster(view);
        return view.getSlotsList().stream()
                .allMatch(range -> cluster.group(range.getGroup())
                        .filter(holder -> holder.getStage() != Group.Stage.FOUNDING)
                        .isPresent());
    }
}
