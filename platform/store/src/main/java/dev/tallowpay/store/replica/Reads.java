package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.store.cold.Fetch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A leader's reads, until it is safe to answer them: a follower has confirmed the leadership since they
 * arrived, and all that was committed by then is ahead of them on the way to the state machine.
 */
final class Reads {
    private record Round(long number, long commitIndex, List<Request> reads) {}

    private final Raft raft;
    private final Backlog backlog;
    private final ColdRequests cold;
    private final TokenFloor floor;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private List<Request> waiting = new ArrayList<>();
    private long timesAbandoned;

    Reads(Raft raft, Backlog backlog, ColdRequests cold, TokenFloor floor) {
        this.floor = floor;
        this.cold = cold;
        this.raft = raft;
        this.backlog = backlog;
    }

    void add(Request read) {
        waiting.add(read);
    }

    /** For a read that stopped for the disk. It then takes a new round, since the state may have been replaced meanwhile. */
    void addAfter(List<Fetch> fetches, Request read) {
        cold.await(read, false, fetches, this::add);
    }

    boolean needRound() {
        return !waiting.isEmpty();
    }

    /** All the waiting reads share one round trip. */
    void beginRound() {
        if (needRound()) {
            rounds.addLast(new Round(raft.beginReadRound(), raft.commitIndex(), waiting));
            waiting = new ArrayList<>();
        }
    }

    /** The reads that may be answered from the state at {@code index} or later. */
    List<Request> takeReady(long index, long nanos) {
        List<Request> ready = new ArrayList<>();
        while (!rounds.isEmpty()
                && rounds.getFirst().number() <= raft.confirmedReadRound()
                && rounds.getFirst().commitIndex() <= index) {
            for (Request read : rounds.removeFirst().reads()) {
                if (read.expiredAt(nanos)) {
                    backlog.refuse(read, Cause.EXPIRED);
                } else if (floor.refuses(read.tokenKey())) {
                    backlog.refuse(read, Cause.KEY_RETIRED);
                } else {
                    ready.add(read);
                }
            }
        }
        return ready;
    }

    /** For reads that have just been taken at that index, should their job have no time for them. They then go first in the next. */
    Consumer<List<Request>> wayBack(long index) {
        long number = raft.confirmedReadRound();
        long abandonedThen = timesAbandoned;
        return unanswered -> {
            if (timesAbandoned == abandonedThen) {
                rounds.addFirst(new Round(number, index, unanswered));
            } else {
                unanswered.forEach(read -> backlog.refuse(read, Cause.UNAVAILABLE));
            }
        };
    }

    void refuseWaiting() {
        List<Request> reads = waiting;
        waiting = new ArrayList<>();
        reads.forEach(read -> backlog.refuse(read, Cause.UNAVAILABLE));
    }

    /** Round numbers mean nothing outside the term that they were taken in. */
    void abandonRounds() {
        timesAbandoned++;
        while (!rounds.isEmpty()) {
            rounds.removeFirst().reads().forEach(read -> backlog.refuse(read, Cause.UNAVAILABLE));
        }
    }
}
