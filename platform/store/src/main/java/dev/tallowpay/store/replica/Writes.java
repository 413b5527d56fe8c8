package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.fence.LogClock;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.state.Prepared;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * A leader's writes, from arrival to commit. One that is still waiting can be refused. One that is in the log
 * cannot: if leadership is lost, the next leader may yet commit it.
 */
final class Writes {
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
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private final ArrayDeque<Proposal> proposed = new ArrayDeque<>();

    /** Between two entries, it has the first of the waiting writes, or all of them. */
    private final NextEntry next = new NextEntry();

    /** A refusal can bring another write at once, which must then be checked like the rest. */
    private boolean takingMore;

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
            write.logAs(ready);
            if (!takingMore && next.size() == waiting.size() && !next.isFull()) {
                next.add(write);
            }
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
        return waitingBytes >= NextEntry.MAX_BYTES;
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
        long now = node.loop().nanos();
        boolean clockSettled = wallClock.isSettled();
        if (!clockSettled || !next.holdsAt(now, floor)) {
            next.clear();
        }
        for (int i = 0; i < next.size(); i++) {
            waiting.removeFirst();
        }
        waitingBytes -= next.bytes();
        takeMore(now, clockSettled);
        passedOver = waiting.size();
        if (next.size() > 0) {
            Fence fence = new Fence(clock, batch);
            List<Request> requests = next.writeTo(fence, batch.getFormat(), node.observer(), now);
            proposed.addLast(new Proposal(raft.propose(fence.seal(node.loop()::nanos)), raft.term(), requests));
            metrics.proposed(requests.size());
        }
    }

    private void takeMore(long now, boolean clockSettled) {
        takingMore = true;
        while (!next.isFull() && !waiting.isEmpty()) {
            Request write = nextWaiting();
            if (write.expiredAt(now)) {
                backlog.refuse(write, Cause.EXPIRED);
            } else if (floor.refuses(write.tokenKey())) {
                backlog.refuse(write, Cause.KEY_RETIRED);
            } else if (!clockSettled && wallClock.mustWait(write.body())) {
                backlog.reply(write, NOT_NOW);
            } else {
                next.add(write);
            }
        }
        takingMore = false;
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
        Proposal first = proposed.peekFirst();
        return first != null && first.index() == index && first.term() == term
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
            refuseFirst(Cause.EXPIRED);
        }
    }

    void refuseWaiting() {
        passedOver = 0;
        while (!waiting.isEmpty()) {
            refuseFirst(Cause.UNAVAILABLE);
        }
    }

    private void refuseFirst(Cause cause) {
        next.clear();
        backlog.refuse(nextWaiting(), cause);
    }

    void abandonProposed() {
        while (!proposed.isEmpty()) {
            for (Request write : proposed.removeFirst().requests()) {
                backlog.reply(write, new Reply.Unknown(Cause.UNAVAILABLE));
            }
        }
    }
}
