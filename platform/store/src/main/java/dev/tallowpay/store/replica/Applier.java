package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.snapshot.FileCheck;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.ApplyPriority;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.cut.CheckpointSource;
import dev.tallowpay.store.digest.OutvotedStates;
import dev.tallowpay.store.digest.Verdict;
import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.digest.wire.StateReport;
import dev.tallowpay.store.format.UnknownFormatException;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.state.StorageException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread that owns the state machine. It does what it is given in order; any thread may give it work. A state
 * that is known to be damaged works on until a peer's replaces it, since the peers may be no better off. If the damage
 * is met in the middle of some work, the state is torn, and is left alone until it is replaced or reopened.
 */
final class Applier implements CheckpointSource {
    private static final System.Logger LOG = System.getLogger(Applier.class.getName());

    private static final Reply DAMAGED = new Reply.Refused(Cause.UNAVAILABLE);
    private static final Reply FENCED = new Reply.Refused(Cause.EXPIRED);
    private static final Reply APPLIED_ELSEWHERE = new Reply.Unknown(Cause.UNAVAILABLE);
    private static final Reply NO_ROOM = new Reply.Refused(Cause.OVERLOADED);

    /** For the reads of one job. The backlog counts only requests, whose answers can be a thousand times as long. */
    private static final int ANSWER_BYTES = 4 << 20;

    /**
     * A committed entry.
     *
     * @param requests one for each command, if they wait for it at this replica; otherwise none
     */
    record Committed(long index, Entry entry, List<Request> requests) {}

    /** Where the state machine stood after its latest work. */
    record Progress(Position applied, long timeMillis, long durableIndex, int format, boolean hasRoom) {}

    private final StateMachine state;
    private final Custody custody;
    private final Watermark watermark;
    private final ApplyPriority priority;
    private final OutvotedStates outvotedStates;
    private final LookAhead lookAhead;
    /** Its queue is bounded by {@link Delivery}. The thread ends by itself once work stops coming. */
    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("apply").daemon().factory());

    private final AtomicBoolean upkeepQueued = new AtomicBoolean();

    private volatile Progress progress;
    private volatile Map<String, Object> status = Map.of();
    private volatile @Nullable Thread worker;
    private volatile boolean closing;
    private volatile boolean damaged;
    /** What is in memory must not be used or made durable. */
    private volatile boolean torn;

    private volatile StateReport report = StateReport.getDefaultInstance();

    /** A majority has another state, so this one is treated as torn, and is never reopened. */
    private volatile boolean outvoted;

    private volatile boolean keepsOutvotedState;

    private boolean closed;
    private boolean failed;

    /** @param base where the log begins. A state that is older than that cannot go on from it */
    Applier(
            StateMachine state,
            Position base,
            Custody custody,
            Watermark watermark,
            ApplyPriority priority,
            OutvotedStates outvotedStates) {
        this.watermark = watermark;
        this.custody = custody;
        this.priority = priority;
        this.state = state;
        this.outvotedStates = outvotedStates;
        outvoted = outvotedStates.isMarked();
        torn = outvoted || !state.isOpen() || state.appliedIndex() < base.index();
        lookAhead = new LookAhead(state, Clock.SYSTEM);
        damaged = torn;
        progress = torn ? new Progress(base, 0, base.index(), 0, false) : progressOf(state, true);
    }

    Map<String, Object> status() {
        return status;
    }

    Custody custody() {
        return custody;
    }

    /** For the caller's thread to fill, and then to {@link #restore} from. */
    StateMachine anotherIn(Path folder) throws IOException {
        return state.anotherIn(folder);
    }

    /** Does not wait for the thread. */
    List<Fetch> fetchesFor(byte[] command) {
        return state.fetchesFor(command);
    }

    Progress progress() {
        return progress;
    }

    /**
     * Applies the entries, then answers the reads. The replies follow the order of the requests.
     *
     * @param through the last entry that was given, now or before
     * @param cold is given each read that needs the disk, on this thread. Its reply is then only a placeholder
     * @param done is also told where the state stands, if the entries after that must be given again
     */
    void submit(
            List<Committed> entries,
            List<Request> reads,
            long through,
            long logTimeMillis,
            BiConsumer<Request, List<Fetch>> cold,
            BiConsumer<List<Reply>, OptionalLong> done) {
        execute(() -> {
            worker = Thread.currentThread();
            List<Reply> replies = new ArrayList<>();
            unlessTorn(() -> {
                lookAhead.before(entries);
                for (Committed committed : entries) {
                    // A few bytes of log can fill a buffer, so a backlog must wait for the disk. Callers' are bounded.
                    if (committed.index() > state.appliedIndex() + 1
                            || (committed.requests().isEmpty() && !state.hasRoom())) {
                        break;
                    }
                    apply(committed, replies);
                }
                boolean whole = state.appliedIndex() >= through;
                if (whole) {
                    answer(reads, Math.max(logTimeMillis, state.appliedTimeMillis()), cold, replies);
                }
                progress = progressOf(state, progress.hasRoom() && (whole || state.hasRoom()));
            });
            watermark.save();
            worker = null;
            int writes = 0;
            for (Committed committed : entries) {
                writes += committed.requests().size();
            }
            while (replies.size() < writes + reads.size()) {
                replies.add(replies.size() < writes ? APPLIED_ELSEWHERE : DAMAGED);
            }
            long applied = progress.applied().index();
            done.accept(replies, !torn && applied < through ? OptionalLong.of(applied) : OptionalLong.empty());
        });
    }

    private void unlessTorn(Runnable work) {
        try {
            if (!torn) {
                work.run();
            }
        } catch (StorageException e) {
            if (!StateFiles.isDamage(e)) {
                throw e;
            }
            tear(e);
        }
    }

    /** The thread, while it applies entries or answers reads. */
    @Nullable
    Thread worker() {
        return worker;
    }

    boolean damaged() {
        return damaged;
    }

    boolean torn() {
        return torn;
    }

    void reportDamage(IOException finding) {
        execute(() -> markDamaged(finding));
    }

    /** The log does not give the entry that comes next. */
    void reportGap(IOException finding) {
        execute(() -> tear(finding));
    }

    StateReport report() {
        return torn ? StateReport.getDefaultInstance() : report;
    }

    /** Whether the state is outvoted, or one that was is still kept. */
    boolean wasOutvoted() {
        return outvoted || keepsOutvotedState;
    }

    /** Gives up the state, unless the one that had this digest has been replaced meanwhile. */
    void outvote(Digest own) {
        execute(() -> {
            if (torn || !state.report().getDigestsList().contains(own)) {
                return;
            }
            String finding = "it differs from a majority's in its " + Verdict.describe(own);
            outvoted = true;
            tear(new IOException(finding + ". The old one will be kept in " + outvotedStates.kept()));
            try {
                outvotedStates.mark(finding);
            } catch (IOException e) {
                LOG.log(Level.WARNING, "Cannot mark the state as outvoted: {0}", e.getMessage());
            }
        });
    }

    private void markDamaged(Exception finding) {
        LOG.log(Level.ERROR, "The state is damaged, and will be replaced by a peer''s: {0}", finding.getMessage());
        damaged = true;
    }

    private void tear(Exception finding) {
        markDamaged(finding);
        torn = true;
        withoutRoom();
    }

    /**
     * Takes a torn state back to its last flush, if that is an entry within the range, and then tells {@code done} where
     * it stands, before any later work.
     */
    void reopen(long from, long through, Consumer<Position> done) {
        execute(() -> {
            if (torn && !outvoted) {
                try {
                    state.abandon();
                    state.reopen();
                } catch (IOException e) {
                    LOG.log(Level.DEBUG, "The damaged state does not open: {0}", e.getMessage());
                    return;
                }
                if (state.appliedIndex() >= from && state.appliedIndex() <= through) {
                    resume(done);
                }
            }
        });
    }

    private void resume(Consumer<Position> done) {
        report = state.report();
        torn = false;
        progress = progressOf(state, true);
        done.accept(progress.applied());
    }

    private void answer(
            List<Request> reads, long logTimeMillis, BiConsumer<Request, List<Fetch>> cold, List<Reply> replies) {
        int bytes = 0;
        for (Request read : reads) {
            if (bytes >= ANSWER_BYTES) {
                replies.add(NO_ROOM);
                continue;
            }
            try {
                byte[] answer = state.read(read.call().body(), logTimeMillis, read.fetchesLeft() > 0);
                bytes += answer.length;
                replies.add(new Reply.Answer(answer));
            } catch (NotInMemory e) {
                cold.accept(read, e.fetches());
                replies.add(NO_ROOM);
            }
        }
    }

    private void apply(Committed committed, List<Reply> replies) {
        int waiting = committed.requests().size();
        if (committed.index() <= state.appliedIndex()) {
            replies.addAll(Collections.nCopies(waiting, APPLIED_ELSEWHERE));
            return;
        }
        Batch batch = Fence.open(committed.entry().getPayload());
        Iterator<byte[]> answers = Entries.apply(
                        state, custody, committed.index(), committed.entry(), batch, waiting > 0)
                .iterator();
        if (batch.getDigest()) {
            state.beginScan();
        }
        if (state.appliedAWrite()) {
            watermark.raise(new Position(committed.index(), committed.entry().getTerm()));
        }
        for (int i = 0; i < waiting; i++) {
            replies.add(Fence.inTime(batch, i) ? new Reply.Answer(answers.next()) : FENCED);
        }
    }

    void workInBackground(boolean background) {
        execute(() -> priority.set(background));
    }

    void upkeep() {
        if (upkeepQueued.compareAndSet(false, true)) {
            execute(() -> {
                upkeepQueued.set(false);
                custody.save();
                keepsOutvotedState = outvotedStates.anyKept();
                unlessTorn(() -> {
                    progress = progressOf(state, state.maintain());
                    status = state.status();
                    report = state.report();
                });
            });
        }
    }

    @Override
    public long appliedIndex() {
        return progress.applied().index();
    }

    @Override
    public long checkpoint(Path folder) throws IOException {
        if (damaged) {
            throw new IOException("the state is damaged");
        }
        return snapshot(folder);
    }

    /** A checkpoint for a peer, which checks every file and may be able to mend it. */
    long snapshot(Path folder) throws IOException {
        long index = await(() -> whole().checkpoint(folder));
        verifyOwn(checkpoint -> StateFiles.verifyPosition(checkpoint, index), folder);
        custody.stamp(folder);
        return index;
    }

    /** In a file of such a checkpoint, on the caller's thread. Damage is no reason to stop sending it. */
    void lookForDamage(Path file) {
        try {
            verifyOwn(StateFiles::verify, file);
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "A file of a snapshot fails its check: {0}", e.getMessage());
        }
    }

    private void verifyOwn(FileCheck check, Path path) throws IOException {
        try {
            check.verify(path);
        } catch (IOException e) {
            // RocksDB calls a missing file damage, but a checkpoint is deleted when its transfer ends.
            if (StateFiles.isDamage(e) && Files.exists(path)) {
                reportDamage(e);
            }
            throw e;
        }
    }

    /** Blocks. There are none to check once the state is known to be damaged. */
    List<Path> files() throws IOException {
        return await(() -> damaged ? List.of() : state.files());
    }

    /** Checks one of those, on the caller's thread. */
    void verify(Path file) throws IOException {
        StateFiles.verify(file, await(() -> whole().journalBytesIn(file)));
    }

    private StateMachine whole() throws IOException {
        if (torn) {
            throw new IOException("the state is damaged");
        }
        return state;
    }

    /**
     * Blocks until the snapshot is installed, and tells {@code done} where the state then stands, before any later
     * work. A sound state ignores a snapshot that it has overtaken during the transfer.
     *
     * @param announced the index at which its maker says that it stands
     * @param keptAfter the log has all entries after this index
     */
    void restore(Path folder, long announced, long keptAfter, Consumer<Position> done) throws IOException {
        await(() -> {
            long index = state.indexOf(folder);
            if (index != announced) {
                throw new IOException("it was announced at entry " + announced + ", but stands at " + index);
            }
            if (damaged && index < keptAfter) {
                throw new IOException("it is older than the log");
            }
            if (damaged || index > state.appliedIndex()) {
                if (outvoted) {
                    state.close();
                    outvotedStates.keep();
                    keepsOutvotedState = true;
                }
                state.restore(folder, this::mayWaitForTheDisk);
                custody.replaced();
                damaged = false;
                outvoted = false;
            }
            resume(done);
            return index;
        });
    }

    private boolean mayWaitForTheDisk() {
        withoutRoom();
        return !closing;
    }

    private void withoutRoom() {
        progress = new Progress(
                progress.applied(), progress.timeMillis(), progress.durableIndex(), progress.format(), false);
    }

    /** Work given after this is dropped. */
    void close(Runnable done) {
        closing = true;
        execute(() -> {
            closed = true;
            custody.save();
            watermark.close();
            if (torn) {
                state.abandon();
            } else {
                state.close();
            }
            done.run();
        });
    }

    /** Work that leaves the state as it was if the disk fails it. */
    private interface DiskWork<T> {
        T run() throws IOException;
    }

    /** The wait can be interrupted, because after a close the work is never done. */
    private <T> T await(DiskWork<T> work) throws IOException {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> {
            try {
                result.complete(work.run());
            } catch (IOException e) {
                result.completeExceptionally(e);
                // A peer's snapshot is of a later format, and so would the next be.
                if (e.getCause() instanceof UnknownFormatException unknown) {
                    throw unknown;
                }
            }
        });
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the replica is stopping");
        }
    }

    /** A failure goes to the process's uncaught-exception handler, and nothing is applied on top of it. */
    private void execute(Runnable work) {
        thread.execute(() -> {
            if (!closed && !failed) {
                failed = true;
                work.run();
                failed = false;
            }
        });
    }

    private static Progress progressOf(StateMachine state, boolean hasRoom) {
        Position applied = new Position(state.appliedIndex(), state.appliedTerm());
        return new Progress(applied, state.appliedTimeMillis(), state.durableIndex(), state.format(), hasRoom);
    }
}
