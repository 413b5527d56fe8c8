package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.cut.TimedCheckpoint;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.trust.Watermark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;

/** Some committed entries and the reads behind them, and the replies so far. For the applying thread. */
final class ApplyJob {
    private static final Reply DAMAGED = new Reply.Refused(Cause.UNAVAILABLE);
    private static final Reply FENCED = new Reply.Refused(Cause.EXPIRED);
    private static final Reply APPLIED_ELSEWHERE = new Reply.Unknown(Cause.UNAVAILABLE);
    private static final Reply NO_ROOM = new Reply.Refused(Cause.OVERLOADED);

    /** For the reads of one job. The backlog counts only requests, whose answers can be a thousand times as long. */
    private static final int ANSWER_BYTES = 4 << 20;

    /** A page of history takes as long as hundreds of checkouts, and the next job's entries wait for this one's reads. */
    private static final long READING_NANOS = Duration.ofMillis(4).toNanos();

    /** No write waits for their reads. */
    private static final Set<Flow> GIVE_WAY = Set.of(Flow.ACCOUNT, Flow.CATALOG, Flow.EVENT_WAIT);

    private final StateMachine state;
    private final Watermark watermark;
    private final List<Applier.Committed> entries;
    private final List<Request> reads;
    private final Queue<TimedCheckpoint> checkpoints;
    private final List<Reply> replies = new ArrayList<>();

    ApplyJob(
            StateMachine state,
            Watermark watermark,
            List<Applier.Committed> entries,
            List<Request> reads,
            Queue<TimedCheckpoint> checkpoints) {
        this.state = state;
        this.watermark = watermark;
        this.entries = entries;
        this.reads = reads;
        this.checkpoints = checkpoints;
    }

    void applyEntries() {
        for (Applier.Committed committed : entries) {
            // A few bytes of log can fill a buffer, so a backlog must wait for the disk. Callers' are bounded.
            if (committed.index() > state.appliedIndex() + 1
                    || (committed.requests().isEmpty() && !state.hasRoom())) {
                break;
            }
            apply(committed);
        }
    }

    /** One for each request, in their order, however far the job has come. */
    List<Reply> replies() {
        int writes = 0;
        for (Applier.Committed committed : entries) {
            writes += committed.requests().size();
        }
        while (replies.size() < writes + reads.size()) {
            replies.add(replies.size() < writes ? APPLIED_ELSEWHERE : DAMAGED);
        }
        return replies;
    }

    void answerReads(long logTimeMillis, BiConsumer<Request, List<Fetch>> cold) {
        int bytes = 0;
        long beganAt = System.nanoTime();
        for (Request read : reads) {
            if (GIVE_WAY.contains(read.call().context().flow()) && System.nanoTime() - beganAt > READING_NANOS) {
                cold.accept(read, List.of());
                replies.add(NO_ROOM);
                continue;
            }
            if (bytes >= ANSWER_BYTES) {
                replies.add(NO_ROOM);
                continue;
            }
            try {
                byte[] answer = state.read(read.call().body(), logTimeMillis, read.fetchesLeft() > 0);
                bytes += answer.length;
                replies.add(new Reply.Answer(answer));
            } catch (NotInMemory e) {
                if (read.fetchesLeft() > 0) {
                    cold.accept(read, e.fetches());
                }
                replies.add(DAMAGED);
            }
        }
    }

    private void apply(Applier.Committed committed) {
        int waiting = committed.requests().size();
        if (committed.index() <= state.appliedIndex()) {
            replies.addAll(Collections.nCopies(waiting, APPLIED_ELSEWHERE));
            return;
        }
        Batch batch = Fence.open(committed.entry().getPayload());
        if (!checkpoints.isEmpty()) {
            long timeMs = Entries.timeAfter(0, batch);
            checkpoints.removeIf(checkpoint -> checkpoint.writeIfDue(timeMs, state));
        }
        Iterator<byte[]> answers = Entries.apply(state, committed.index(), committed.entry(), batch, waiting > 0)
                .iterator();
        if (batch.getDigest()) {
            state.beginScan();
        }
        if (state.appliedAWrite() || batch.getTokenFloor() != 0) {
            watermark.raise(new Position(committed.index(), committed.entry().getTerm()));
        }
        for (int i = 0; i < waiting; i++) {
            replies.add(Fence.inTime(batch, i) ? new Reply.Answer(answers.next()) : FENCED);
        }
    }
}
