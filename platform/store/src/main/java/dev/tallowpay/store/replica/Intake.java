package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.fence.LogClock;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.RequestHeads;
import dev.tallowpay.store.state.Prepared;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides when this replica takes requests, and when those that have gathered go to the followers. */
final class Intake {
    /** An entry that ends with the largest write must still fit into a message. */
    private static final int MAX_WRITE_BYTES = Messenger.MAX_BYTES / 2;

    /** Few enough that all they read stays in the processor's cache. */
    private static final int SEARCHED_TOGETHER = 64;

    private final Raft raft;
    private final Applier applier;
    private final Writes writes;
    private final Reads reads;
    private final ColdRequests cold;
    private final Backlog backlog;
    private final RoundSpacing spacing;
    private final Loop loop;
    private final Runnable wake;

    /** Writes of this turn that have yet to be searched for. */
    private List<Request> arrived = new ArrayList<>();

    /** The term that the requests in progress belong to, or 0. */
    private long ledTerm;
    /** Set once this leader has applied all that earlier leaders wrote, and so knows the log's time. */
    private @Nullable LogClock clock;

    private boolean timerSet;
    private boolean closed;

    /** {@code wake} asks for another call to {@link #startRound}. */
    Intake(
            Raft raft,
            Applier applier,
            Writes writes,
            Reads reads,
            ColdRequests cold,
            Backlog backlog,
            Node node,
            Runnable wake) {
        this.raft = raft;
        this.applier = applier;
        this.writes = writes;
        this.reads = reads;
        this.cold = cold;
        this.backlog = backlog;
        this.spacing = new RoundSpacing(
                node.roster(), node.self(), node.loop().beat(), node.loop().nanos());
        this.loop = node.loop();
        this.wake = wake;
    }

    boolean open() {
        return leads() && !applier.progress().isOfEarlierFormat();
    }

    /** Whether the log lacks only the entry at which the data is converted, and can take it. */
    boolean canEndEarlierFormats() {
        return leads() && !open() && raft.hasRoom() && applier.progress().hasRoom();
    }

    private boolean leads() {
        return clock != null && !closed && raft.term() == ledTerm && raft.serving();
    }

    long logTimeMillis() {
        return clock == null ? 0 : clock.microsAt(loop.nanos()) / 1_000;
    }

    void take(Request asked) {
        boolean write = RequestHeads.isCommand(asked.body());
        Request request = !write && RequestHeads.asksForTheClock(asked.body())
                ? new Request(
                        asked.call(), reply -> asked.done().accept(Answers.withClock(reply, writes.clockMillis())))
                : asked;
        boolean fits = !write
                || (request.bytes() <= MAX_WRITE_BYTES && applier.progress().hasRoom());
        if (!open()) {
            request.done().accept(new Reply.Refused(Cause.UNAVAILABLE));
        } else if (!fits || !backlog.admit(request)) {
            request.done().accept(new Reply.Refused(Cause.OVERLOADED));
        } else {
            spacing.countRequest();
            if (write) {
                arrived.add(request);
                if (arrived.size() == SEARCHED_TOGETHER) {
                    searchArrived();
                }
            } else {
                reads.add(request);
            }
        }
    }

    boolean canAppend() {
        return open() && raft.hasRoom() && applier.progress().hasRoom();
    }

    /** Appends an entry that no caller waits for. Only if {@link #canAppend} or {@link #canEndEarlierFormats}. */
    void append(Batch.Builder batch) {
        raft.propose(new Fence(Objects.requireNonNull(clock), batch).seal(loop::nanos));
        wake.run();
    }

    private void searchArrived() {
        if (!arrived.isEmpty()) {
            // A reply can bring another request at once.
            List<Request> these = arrived;
            arrived = new ArrayList<>();
            if (open()) {
                search(these, true);
            } else {
                these.forEach(write -> backlog.refuse(write, Cause.UNAVAILABLE));
            }
        }
    }

    /** Entries are applied in order, so a write that would wait for the disk does that before it enters the log. */
    private void search(List<Request> these, boolean fetchRows) {
        List<byte[]> commands = new ArrayList<>(these.size());
        these.forEach(write -> commands.add(write.body()));
        List<Prepared> prepared = applier.prepare(commands, fetchRows);
        for (int i = 0; i < these.size(); i++) {
            Request write = these.get(i);
            if (prepared.get(i) instanceof Prepared.Ready ready) {
                writes.add(write, ready);
            } else if (prepared.get(i) instanceof Prepared.Cold(List<Fetch> fetches) && write.fetchesLeft() > 0) {
                cold.await(write, true, fetches, fetched -> search(List.of(fetched), false));
            } else {
                backlog.refuse(write, Cause.UNAVAILABLE);
            }
        }
    }

    /** Whether the term in which requests were taken is over for this replica. */
    boolean deposed() {
        return ledTerm != 0 && (raft.term() != ledTerm || raft.state() != Raft.State.LEADER);
    }

    /** Forgets the term. Writes that are not with the state machine by now are unknown. */
    void resign() {
        writes.abandonProposed();
        cold.refuseAll();
        ledTerm = 0;
        clock = null;
    }

    void startRound() {
        startRound(false);
    }

    private void startRound(boolean atOnce) {
        searchArrived();
        writes.refuseExpired(loop.nanos());
        Applier.Progress progress = applier.progress();
        if (clock == null && raft.serving() && progress.applied().index() >= raft.openingIndex()) {
            ledTerm = raft.term();
            clock = new LogClock(progress.timeMillis() * 1_000, loop.nanos());
        }
        if (clock == null || !open()) {
            cold.refuseAll();
            writes.refuseWaiting();
            reads.refuseWaiting();
        } else if (writes.canPropose() || reads.needRound()) {
            long now = loop.nanos();
            long wait = atOnce || writes.fillEntry() ? 0 : spacing.nanosToWait(now);
            if (wait == 0) {
                raft.spareAFollower(spacing.maySpareAFollower(backlog.requests(), now));
                spacing.beginRound(now, loop.pressure());
                writes.propose(clock);
                reads.beginRound();
            } else if (!timerSet) {
                timerSet = true;
                loop.after(Duration.ofNanos(wait), () -> {
                    timerSet = false;
                    wake.run();
                });
            }
        }
        spacing.restIfNoneIsUnderWay(backlog.requests());
    }

    /** Sends off what has gathered, and takes nothing more. */
    void close() {
        startRound(true);
        closed = true;
    }
}
