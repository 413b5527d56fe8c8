package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.fence.LogClock;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.state.EntryWriter;
import dev.tallowpay.store.state.Prepared;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A leader's writes, from arrival to commit. One that is still waiting can be refused. One that is in the log
 * cannot: if leadership is lost, the next leader may yet commit it.
 */
final class Writes {
    private static final int MAX_ENTRY_BYTES = 256 << 10;

    private static final int USUAL_MOST_WRITES = 2048;

    /** More would not make a slow disk faster, and would leave more writes unknown when a leader fails. */
    static final int MAX_UNCOMMITTED_ENTRIES = 4;

    /** A refusal would hold back the shard's other callers. This one's gets 503. */
    private static final Reply NOT_NOW = Reply.Answer.of(Answers.rejected(Rejection.Reason.PRICES_UNAVAILABLE));

    private record Proposal(long index, long term, List<Request> requests) {}

    private final Node node;
    private final Raft raft;
    private final Backlog backlog;
    private final FormatGate gate;
    private final GroupClock wallClock;
    private final TokenFloor floor;
    private final ReplicaMetrics metrics;
    private final EntryWriter entries = new EntryWriter();
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private final ArrayDeque<Proposal> proposed = new ArrayDeque<>();

    /** How many of the waiting writes did not fit into the last entry. */
    private int passedOver;

    private long waitingBytes;
    private long lastProposedAt;

    Writes(
            Node node,
            Raft raft,
            Backlog backlog,
            FormatGate gate,
            TokenFloor floor,
            GroupClock wallClock,
            ReplicaMetrics metrics) {
        this.wallClock = wallClock;
        this.node = node;
        this.raft = raft;
        this.backlog = backlog;
        this.gate = gate;
        this.floor = floor;
        this.metrics = metrics;
    }

    void add(Request write, Prepared.Ready ready) {
        Optional<String> objection = ready.inForce() ? Optional.empty() : gate.objectionTo(ready.command());
        if (objection.isPresent()) {
            Answer invalid = Answer.newBuilder().setInvalid(objection.get()).build();
            backlog.reply(write, new Reply.Answer(invalid.toByteArray()));
        } else {
            write.logAs(ready.command());
            waiting.addLast(write);
            waitingBytes += write.bytes();
        }
    }

    /** What the next entry would say of the clocks; 0 while that is in doubt. */
    long clockMillis() {
        return wallClock.doubtMillis() == 0 ? wallClock.agreedMillis() : 0;
    }

    /** Whether waiting longer would not make the next entry any larger. */
    boolean fillEntry() {
        return waitingBytes >= MAX_ENTRY_BYTES;
    }

    private Request nextWaiting() {
        Request write = waiting.removeFirst();
        waitingBytes -= write.bytes();
        return write;
    }

    boolean canPropose() {
        return !waiting.isEmpty()
                && raft.hasRoom()
                && wallClock.isKnown()
                && (proposed.isEmpty() || proposed.getLast().index() - raft.commitIndex() < MAX_UNCOMMITTED_ENTRIES);
    }

    /** Turns the waiting writes into as few entries as may be in flight. */
    void propose(LogClock clock) {
        while (canPropose()) {
            proposeEntry(clock);
        }
    }

    private void proposeEntry(LogClock clock) {
        chargePassedOver();
        Batch.Builder batch = wallClock.date(gate.newBatch());
        Fence fence = new Fence(clock, batch);
        int most = Math.min(waiting.size(), USUAL_MOST_WRITES);
        List<Request> requests = new ArrayList<>(most);
        List<byte[]> commands = new ArrayList<>(most);
        boolean clockSettled = wallClock.isSettled();
        // Reading the clock for each would keep their misses of the processor's cache from overlapping.
        long now = node.loop().nanos();
        WorkObserver observer = node.observer();
        for (int bytes = 0; bytes < MAX_ENTRY_BYTES && !waiting.isEmpty(); ) {
            Request write = nextWaiting();
            if (write.expiredAt(now)) {
                backlog.refuse(write, Cause.EXPIRED);
                continue;
            }
            if (floor.refuses(write.tokenKey())) {
                backlog.refuse(write, Cause.KEY_RETIRED);
                continue;
            }
            if (!clockSettled && wallClock.mustWait(write.body())) {
                backlog.reply(write, NOT_NOW);
                continue;
            }
            observer.started(WorkObserver.Work.LOG_APPEND, write.context(), now);
            fence.expect(write.deadlineNanos());
            commands.add(write.body());
            requests.add(write);
            bytes += write.bytes();
        }
        passedOver = waiting.size();
        if (!requests.isEmpty()) {
            entries.write(fence, batch.getFormat(), commands);
            proposed.addLast(new Proposal(raft.propose(fence.seal(node.loop()::nanos)), raft.term(), requests));
            metrics.proposed(requests.size());
        }
    }

    /** Waiting for the next entry is the disk's pace. Waiting because that entry was full is queueing. */
    private void chargePassedOver() {
        long now = node.loop().nanos();
        long waited = now - lastProposedAt;
        if (passedOver > 0) {
            waiting.stream().limit(passedOver).forEach(write -> write.queued(waited));
        }
        lastProposedAt = now;
    }

    /** The requests that wait for this committed entry. Another leader's entry at the same index has none. */
    List<Request> take(long index, long term) {
        Proposal next = proposed.peekFirst();
        return next != null && next.index() == index && next.term() == term
                ? proposed.removeFirst().requests()
                : List.of();
    }

    boolean anyProposed() {
        return !proposed.isEmpty();
    }

    /** While the log takes nothing, expired writes would otherwise fill the backlog, and shut out reads too. */
    void refuseExpired(long now) {
        while (!waiting.isEmpty() && waiting.getFirst().expiredAt(now)) {
            passedOver = Math.max(0, passedOver - 1);
            backlog.refuse(nextWaiting(), Cause.EXPIRED);
        }
    }

    void refuseWaiting() {
        passedOver = 0;
        while (!waiting.isEmpty()) {
            backlog.refuse(nextWaiting(), Cause.UNAVAILABLE);
        }
    }

    void abandonProposed() {
        while (!proposed.isEmpty()) {
            for (Request write : proposed.removeFirst().requests()) {
                backlog.reply(write, new Reply.Unknown(Cause.UNAVAILABLE));
            }
        }
    }
}
