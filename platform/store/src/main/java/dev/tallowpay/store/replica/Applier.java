package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cut.TimedCheckpoint;
import dev.tallowpay.store.digest.OutvotedStates;
import dev.tallowpay.store.digest.StateNotes;
import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.digest.wire.StateReport;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.parity.ParityFiles;
import dev.tallowpay.store.settlement.Agreement;
import dev.tallowpay.store.state.Prepared;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.table.Failures;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.trust.Watermark;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the state machine on its {@link ApplyThread}, as far as its {@link StateHealth} allows. Any thread may call.
 */
final class Applier {
    private static final System.Logger LOG = System.getLogger(Applier.class.getName());

    /**
     * A committed entry.
     *
     * @param requests one for each command, if they wait for it at this replica; otherwise none
     */
    record Committed(long index, Entry entry, List<Request> requests) {}

    /** Where the state machine stood after its latest work. */
    record Progress(
            Position applied,
            long timeMillis,
            long groupTimeMs,
            long durableIndex,
            int format,
            int tokenFloor,
            boolean hasRoom,
            Duration tickAfter) {
        /** A torn state has no format. */
        boolean isOfEarlierFormat() {
            return format > 0 && format < KnownCommands.BASE_FORMAT;
        }
    }

    private final StateMachine state;
    private final LineageLabels labels;
    private final Watermark watermark;
    private final ApplyPriority priority;
    private final StateHealth health;
    private final StateNotes notes;
    private final LookAhead lookAhead;
    private final ApplyThread thread = new ApplyThread();
    private final AtomicBoolean upkeepQueued = new AtomicBoolean();
    private final Queue<TimedCheckpoint> checkpoints = new ConcurrentLinkedQueue<>();

    private volatile Progress progress;
    private volatile Map<String, Object> status = Map.of();
    private volatile Agreement agreement = Agreement.UNKNOWN;
    private volatile GroupStanding standing = GroupStanding.getDefaultInstance();
    private @Nullable Progress standingAsOf;
    private volatile @Nullable Thread worker;
    private volatile Optional<History> history = Optional.empty();
    private volatile boolean closing;
    private final AtomicInteger replacements = new AtomicInteger();
    private volatile StateReport report = StateReport.getDefaultInstance();

    /** @param base where the log begins. A state that is older than that cannot go on from it */
    Applier(
            StateMachine state,
            Position base,
            LineageLabels labels,
            Watermark watermark,
            ApplyPriority priority,
            OutvotedStates outvotedStates) {
        this.watermark = watermark;
        this.labels = labels;
        this.priority = priority;
        this.state = state;
        health = new StateHealth(outvotedStates, state.isOpen() && state.appliedIndex() >= base.index());
        notes = new StateNotes(outvotedStates.live());
        lookAhead = new LookAhead(state, Clock.SYSTEM);

        progress = health.torn()
                ? new Progress(base, 0, 0, base.index(), 0, 0, false, Duration.ZERO)
                : progressOf(state, true);
    }

    Agreement agreement() {
        return agreement;
    }

    Map<String, Object> status() {
        return status;
    }

    GroupStanding standing() {
        return standing;
    }

    /** None while the state is damaged. One that has just been replaced is closed, and does nothing. */
    Optional<History> history() {
        return health.damaged() ? Optional.empty() : history;
    }

    LineageLabels labels() {
        return labels;
    }

    /** For the caller's thread to fill, and then to {@link #restore} from. */
    StateMachine anotherIn(Path folder) throws IOException {
        return state.anotherIn(folder);
    }

    /** Does not wait for the thread. */
    List<Prepared> prepare(List<byte[]> commands, boolean fetchRows) {
        return state.prepare(commands, fetchRows);
    }

    Progress progress() {
        return progress;
    }

    /**
     * Applies the entries, then answers the reads. The replies follow the order of the requests.
     *
     * @param through the last entry that was given, now or before
     * @param cold is given each read that needs the disk, on this thread; and, with no fetches, each that must wait for the next job. Its reply is then only a placeholder
     * @param done is also told where the state stands, if the entries after that must be given again
     */
    void submit(
            List<Committed> entries,
            List<Request> reads,
            long through,
            long logTimeMillis,
            BiConsumer<Request, List<Fetch>> cold,
            BiConsumer<List<Reply>, OptionalLong> done) {
        thread.execute(() -> {
            worker = Thread.currentThread();
            ApplyJob job = new ApplyJob(state, watermark, entries, reads, checkpoints);
            unlessTorn(() -> {
                lookAhead.before(entries);
                job.applyEntries();
                boolean whole = state.appliedIndex() >= through;
                if (whole) {
                    job.answerReads(Math.max(logTimeMillis, state.appliedTimeMillis()), cold);
                }
                progress = progressOf(state, progress.hasRoom() && (whole || state.hasRoom()));
            });
            watermark.save();
            worker = null;
            long applied = progress.applied().index();
            done.accept(
                    job.replies(),
                    !health.torn() && applied < through ? OptionalLong.of(applied) : OptionalLong.empty());
        });
    }

    private void unlessTorn(Runnable work) {
        try {
            if (!health.torn()) {
                work.run();
            }
        } catch (StorageException e) {
            if (!Failures.isDamage(e)) {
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
        return health.damaged();
    }

    boolean torn() {
        return health.torn();
    }

    void reportDamage(IOException finding) {
        thread.execute(() -> health.markDamaged(finding));
    }

    /** The log does not give the entry that comes next. */
    void reportGap(IOException finding) {
        thread.execute(() -> tear(finding));
    }

    StateReport report() {
        return health.torn()
                ? StateReport.getDefaultInstance()
                : report.toBuilder().setCopied(notes.isCopied()).build();
    }

    /** How often the state has been replaced. A {@link #report} that is taken afterwards is of no earlier state. */
    int replacements() {
        return replacements.get();
    }

    /** As it was last noted, perhaps before a restart. */
    Optional<Digest> dispute() {
        return notes.dispute();
    }

    /** Notes what a comparison has found, unless the state has been replaced since {@link #replacements} gave that number. */
    void noteCompared(int ofState, Optional<Digest> dispute, boolean allAlike) {
        if (!dispute.equals(notes.dispute()) || (allAlike && (notes.isCopied() || notes.isReplayed()))) {
            thread.execute(() -> {
                if (ofState == replacements.get()) {
                    notes.setDispute(dispute);
                    if (allAlike) {
                        notes.confirm();
                    }
                }
            });
        }
    }

    boolean isReplayed() {
        return notes.isReplayed();
    }

    boolean isOutvoted() {
        return health.outvoted();
    }

    /** Whether the state is outvoted, or one that was is still kept. */
    boolean wasOutvoted() {
        return health.wasOutvoted();
    }

    /** Gives up the state, unless the one that had this digest has been replaced meanwhile. */
    void outvote(Digest own) {
        thread.execute(() -> {
            if (!health.torn() && state.report().getDigestsList().contains(own)) {
                health.outvote(own);
                withoutRoom();
            }
        });
    }

    private void tear(Exception finding) {
        health.tear(finding);
        withoutRoom();
    }

    /**
     * Takes a torn state back to its last flush, if that is an entry within the range, and then tells {@code done} where
     * it stands, before any later work.
     */
    void reopen(long from, long through, Consumer<Position> done) {
        thread.execute(() -> {
            if (health.torn() && !health.outvoted()) {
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
        health.reopened();
        progress = progressOf(state, true);
        done.accept(progress.applied());
    }

    void workInBackground(boolean background) {
        thread.execute(() -> priority.set(background));
    }

    void upkeep() {
        if (upkeepQueued.compareAndSet(false, true)) {
            thread.execute(() -> {
                upkeepQueued.set(false);
                labels.save();
                watermark.save();
                health.lookForKeptStates();
                unlessTorn(() -> {
                    progress = progressOf(state, state.maintain());
                    status = state.status();
                    agreement = state.agreement();
                    history = state.history();
                    history.flatMap(History::takeDamage)
                            .filter(_ -> !health.damaged())
                            .ifPresent(health::markDamaged);
                    // It goes through every slot, and only entries change it.
                    if (!progress.equals(standingAsOf)) {
                        standing = state.groupStanding();
                        standingAsOf = progress;
                    }
                    report = state.report();
                });
            });
        }
    }

    /** Blocks until the applying thread has put this to the state. */
    <T> T ask(Function<StateMachine, T> question) throws IOException {
        return thread.await(() -> {
            List<T> answer = new ArrayList<>(1);
            unlessTorn(() -> answer.add(question.apply(state)));
            whole();
            return answer.getFirst();
        });
    }

    void schedule(TimedCheckpoint checkpoint) {
        checkpoints.add(checkpoint);
    }

    /** Blocks until the state is in the folder, and returns the index that it holds. */
    long checkpoint(Path folder) throws IOException {
        return ApplyThread.resultOf(ask(serving -> serving.checkpointSoon(folder)));
    }

    /** Blocks. There are none to check once the state is known to be damaged. */
    List<Path> files() throws IOException {
        return thread.await(() -> health.damaged() ? List.of() : state.files());
    }

    /** Blocks until the change is made, between two pieces of other work. */
    void changeFiles(ParityFiles.Change change) throws IOException {
        thread.await(() -> {
            change.make();
            return true;
        });
    }

    private StateMachine whole() throws IOException {
        if (health.torn()) {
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
     * @param copied from a peer. One that was made from the log also takes the place of a state that is disputed
     */
    void restore(Path folder, long announced, long keptAfter, boolean copied, Consumer<Position> done)
            throws IOException {
        thread.await(() -> {
            long index = state.indexOf(folder);
            if (index != announced) {
                throw new IOException("it was announced at entry " + announced + ", but stands at " + index);
            }
            if (!copied && !health.damaged()) {
                notes.dispute().ifPresent(health::giveUp);
            }
            if (health.damaged() && index < keptAfter) {
                throw new IOException("it is older than the log");
            }
            if (health.damaged() || index > state.appliedIndex()) {
                if (health.outvoted()) {
                    state.close();
                    health.keepOutvotedState();
                }
                state.restore(folder, this::mayWaitForTheDisk);
                labels.replaced();
                health.replaced();
                report = state.report();
                notes.replaced(copied);
                replacements.incrementAndGet();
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
                progress.applied(),
                progress.timeMillis(),
                progress.groupTimeMs(),
                progress.durableIndex(),
                progress.format(),
                progress.tokenFloor(),
                false,
                Duration.ZERO);
    }

    /** Work given after this is dropped. */
    void close(Runnable done) {
        closing = true;
        thread.executeLast(() -> {
            labels.save();
            watermark.close();
            if (health.torn()) {
                state.abandon();
            } else {
                state.close();
            }
            done.run();
        });
    }

    private static Progress progressOf(StateMachine state, boolean hasRoom) {
        Position applied = new Position(state.appliedIndex(), state.appliedTerm());
        return new Progress(
                applied,
                state.appliedTimeMillis(),
                state.timeMs(),
                state.durableIndex(),
                state.format(),
                state.tokenFloor(),
                hasRoom,
                state.tickAfter());
    }
}
