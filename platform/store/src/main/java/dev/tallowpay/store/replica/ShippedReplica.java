package dev.tallowpay.store.replica;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.archive.MarkArchive;
import dev.tallowpay.store.backup.BackupLag;
import dev.tallowpay.store.backup.BackupSource;
import dev.tallowpay.store.backup.BackupSource.Point;
import dev.tallowpay.store.requests.TickRequest;
import dev.tallowpay.store.trust.MarkCheck;
import dev.tallowpay.store.trust.Watermark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/** A replica, as its {@link ContinuousBackup} sees it. */
final class ShippedReplica implements BackupSource {
    /** Of the log, in one turn of the loop. */
    private static final int READ_BYTES = 256 << 10;

    private final GroupView group;
    private final Raft raft;
    private final Storage log;
    private final Applier applier;
    private final ArchivingGroup commands;
    private final BooleanSupplier trusted;
    private final BooleanSupplier lost;
    private final MarkArchive marks;
    private final Watermark watermark;
    private final Executor loop;
    private final ViewLog views;
    private final BackupLag lag;
    private final LongPredicate suspect;

    private volatile boolean leads;
    private volatile long leadingTerm;
    private volatile boolean leadsAfterLoss;

    /**
     * @param trusted whether it leads, and its history is known to be whole
     * @param lost whether it leads, and its history is known not to be
     */
    ShippedReplica(
            GroupView group,
            Raft raft,
            Storage log,
            Applier applier,
            ArchivingGroup commands,
            BooleanSupplier trusted,
            BooleanSupplier lost,
            MarkArchive marks,
            Watermark watermark,
            ViewLog views,
            BackupLag lag,
            LongPredicate suspect,
            Executor loop) {
        this.suspect = suspect;
        this.views = views;
        this.lag = lag;
        this.marks = marks;
        this.watermark = watermark;
        this.group = group;
        this.raft = raft;
        this.log = log;
        this.applier = applier;
        this.commands = commands;
        this.trusted = trusted;
        this.lost = lost;
        this.loop = loop;
    }

    /** On the loop. */
    void checkLead() {
        leads = raft.state() == Raft.State.LEADER;
        leadingTerm = group.archive().isPresent() && trusted.getAsBoolean() ? raft.term() : 0;
        leadsAfterLoss = leadingTerm == 0 && group.archive().isPresent() && lost.getAsBoolean();
        views.update(leadingTerm != 0);
    }

    /** On the loop, before entries are proposed. A new leader's first command must not wait for a tick to get its view. */
    void noteView() {
        if (leadingTerm == 0) {
            checkLead();
        } else {
            views.update(true);
        }
    }

    /** The log after this index is yet to be shipped, or shows where shipping left off. A follower may have to ship it. */
    long neededAfter() {
        return group.archive().isEmpty() ? Long.MAX_VALUE : lag.shippedIndex() - 1;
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
    public boolean leadsAfterLoss() {
        return leadsAfterLoss;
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
    public boolean mayHaveBeenWrongAt(long index) {
        return suspect.test(index);
    }

    @Override
    public ClusterState view() {
        return group.view();
    }

    @Override
    public void logViewAgain() throws InterruptedException {
        CountDownLatch noted = new CountDownLatch(1);
        loop.execute(() -> {
            views.repeat();
            noted.countDown();
        });
        noted.await();
    }

    @Override
    public Point applied() throws IOException {
        return applier.ask(state -> new Point(state.appliedIndex(), state.timeMs()));
    }

    @Override
    public void tick(long leastMs) throws IOException, InterruptedException {
        commands.commit(TickRequest.noEarlierThan(leastMs));
    }

    @Override
    public List<Entry> read(long from, long to) throws InterruptedException {
        BlockingQueue<List<Entry>> read = new ArrayBlockingQueue<>(1);
        loop.execute(() -> read.add(readOnLoop(from, to)));
        return read.take();
    }

    @Override
    public void shipped(long index) {
        lag.setShippedIndex(index);
    }

    @Override
    public Point checkpoint(Path folder) throws IOException, InterruptedException {
        return new Checkpoints(applier).inBackground(folder);
    }

    private List<Entry> readOnLoop(long from, long to) {
        return from > log.base().index() ? log.read(from, Math.min(to, raft.commitIndex()), READ_BYTES) : List.of();
    }
}
