package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.cold.Fetch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Hands committed entries and confirmed reads to the apply thread, and its results to the callers. */
final class Delivery {
    private static final int JOB_BYTES = 512 << 10;
    private static final int JOB_ENTRIES = 4_096;

    /** A job holds its answers until it ends, and those of one entry can reach a few MiB. */
    private static final int AWAITED_JOB_ENTRIES = 16;

    /** One runs while the next waits. Meanwhile work gathers in the log, and so into larger jobs. */
    private static final int MAX_JOBS = 2;

    private final Storage log;
    private final Applier applier;
    private final Writes writes;
    private final Reads reads;
    private final Backlog backlog;
    private final Clock clock;
    private final Executor loop;

    /** For each job in flight, since when its oldest entry has been waiting. */
    private final ArrayDeque<Long> jobs = new ArrayDeque<>();

    private long delivered;
    private long deliveredBytes;
    private boolean behind;
    /** While behind: the commit index at {@link #behindSince}, which was the first sight of it. */
    private long behindThrough;

    private long behindSince;

    Delivery(Storage log, Applier applier, Writes writes, Reads reads, Backlog backlog, Clock clock, Executor loop) {
        this.log = log;
        this.applier = applier;
        this.writes = writes;
        this.reads = reads;
        this.backlog = backlog;
        this.clock = clock;
        this.loop = loop;
        delivered = applier.progress().applied().index();
    }

    long delivered() {
        return delivered;
    }

    long deliveredBytes() {
        return deliveredBytes;
    }

    /** Whether the last call to {@link #deliver} had to leave committed entries in the log. */
    boolean behind() {
        return behind;
    }

    /** For how long the oldest committed entry that is not yet applied has been waiting. */
    long lagNanos() {
        return jobs.isEmpty() ? 0 : clock.nanos() - jobs.getFirst();
    }

    /** The state machine was replaced, reopened or out of room, and stood at this index. It skips what it is given twice. */
    void restartAfter(long index) {
        delivered = Math.max(index, log.base().index());
    }

    void deliver(long commit, long logTimeMillis) {
        long now = clock.nanos();
        if (!behind || delivered >= behindThrough) {
            behindSince = now;
            behindThrough = commit;
        }
        if (jobs.size() < MAX_JOBS) {
            List<Applier.Committed> entries = applier.progress().hasRoom() ? takeEntries(commit) : List.of();
            List<Request> ready = reads.takeReady(delivered, now);
            if (!entries.isEmpty() || !ready.isEmpty()) {
                jobs.addLast(behindSince);
                IdentityHashMap<Request, List<Fetch>> cold = new IdentityHashMap<>(0);
                Consumer<List<Request>> wayBack = reads.wayBack(delivered);
                applier.submit(
                        entries,
                        ready,
                        delivered,
                        logTimeMillis,
                        cold::put,
                        (replies, stoppedAt) -> loop.execute(() -> {
                            stoppedAt.ifPresent(this::restartAfter);
                            finish(entries, ready, replies, cold, wayBack);
                        }));
            }
        }
        behind = delivered < commit;
    }

    private List<Applier.Committed> takeEntries(long commit) {
        List<Applier.Committed> entries = new ArrayList<>();
        int most = writes.anyProposed() ? AWAITED_JOB_ENTRIES : JOB_ENTRIES;
        for (Entry entry : log.read(delivered + 1, Math.min(commit, delivered + most), JOB_BYTES)) {
            delivered++;
            deliveredBytes += entry.getPayload().size();
            entries.add(new Applier.Committed(delivered, entry, writes.take(delivered, entry.getTerm())));
        }
        if (entries.isEmpty() && delivered < commit) {
            applier.reportGap(
                    new IOException("entry " + (delivered + 1) + ", which it needs next, cannot be read from the log"));
        }
        return entries;
    }

    private void finish(
            List<Applier.Committed> entries,
            List<Request> ready,
            List<Reply> replies,
            IdentityHashMap<Request, List<Fetch>> cold,
            Consumer<List<Request>> wayBack) {
        // Nearly all of this is other requests' work: one alone is applied in microseconds.
        long waited = clock.nanos() - jobs.removeFirst();
        List<Request> requests = new ArrayList<>(replies.size());
        entries.forEach(committed -> requests.addAll(committed.requests()));
        requests.addAll(ready);
        // In a loop of its own, so that their misses of the processor's cache overlap.
        for (Request request : requests) {
            request.queued(waited);
        }
        List<Request> unanswered = new ArrayList<>();
        for (int i = 0; i < requests.size(); i++) {
            Request request = requests.get(i);
            List<Fetch> fetches = cold.isEmpty() ? null : cold.get(request);
            if (fetches == null) {
                backlog.reply(request, replies.get(i));
            } else if (fetches.isEmpty()) {
                unanswered.add(request);
            } else {
                reads.addAfter(fetches, request);
            }
        }
        if (!unanswered.isEmpty()) {
            wayBack.accept(unanswered);
        }
    }
}
