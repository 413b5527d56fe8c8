package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.parity.ParityKeeper;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * What a replica does about a damaged state. It asks its peers in turn for theirs. But they may all be damaged, each
 * elsewhere, or the failure may have passed, so it also keeps its own state going. When no peer has helped, it builds a
 * state from its log, if that is whole, and else mends its files from their parity, for a peer to copy. Use it on the
 * loop.
 */
final class Repair {
    private static final long REOPEN_EVERY_NANOS = Duration.ofSeconds(5).toNanos();
    /** Transfers that keep failing would otherwise take all that the disks and the link can do. */
    private static final long LONGEST_REST_NANOS = Duration.ofMinutes(1).toNanos();

    private static final long FIRST_REST_NANOS = Duration.ofMillis(100).toNanos();

    private static final int REPLAY_STEP_BYTES = 512 << 10;

    private final int self;
    private final Raft raft;
    private final Storage log;
    private final Applier applier;
    private final Snapshots snapshots;
    private final ParityKeeper parity;
    private final Delivery delivery;
    private final Executor loop;

    private long reopenAt;
    private long fetchAt;
    private long restNanos = FIRST_REST_NANOS;
    private int attempts;

    Repair(
            int self,
            Raft raft,
            Storage log,
            Applier applier,
            Snapshots snapshots,
            ParityKeeper parity,
            Delivery delivery,
            Executor loop,
            long now) {
        this.self = self;
        this.raft = raft;
        this.log = log;
        this.applier = applier;
        this.snapshots = snapshots;
        this.parity = parity;
        this.delivery = delivery;
        this.loop = loop;
        reopenAt = now;
        fetchAt = now;
    }

    /** A damaged leader hands over first, if any follower is better off. */
    void tick(long now) {
        if (!applier.damaged()) {
            attempts = 0;
            restNanos = FIRST_REST_NANOS;
            fetchAt = now;
        } else if (raft.following().isPresent()) {
            fetch(raft.following().getAsInt(), now);
            if (applier.torn() && now - reopenAt >= 0) {
                reopenAt = now + REOPEN_EVERY_NANOS;
                applier.reopen(
                        log.base().index(),
                        raft.commitIndex(),
                        position -> loop.execute(() -> delivery.restartAfter(position.index())));
            }
        }
    }

    /**
     * For a follower whose state no majority shares. Applying depends only on the log, so that can decide where the replicas cannot.
     *
     * @return false if it cannot begin now
     */
    boolean rebuild(Replay.Beginning otherwise) {
        if (applier.damaged()
                || applier.isReplayed()
                || snapshots.fetching()
                || raft.following().isEmpty()) {
            return false;
        }
        snapshots.replay(
                logHasAll() ? Replay.Beginning.EMPTY : otherwise,
                this::readOnLoop,
                applier.progress().applied().index());
        return true;
    }

    private void fetch(int leader, long now) {
        if (snapshots.fetching()) {
            fetchAt = now + restNanos;
        } else if (now - fetchAt >= 0 && attempts >= Math.max(2, sources(leader).size()) && logHasAll()) {
            attempts = 0;
            snapshots.replay(Replay.Beginning.EMPTY, this::readOnLoop, raft.commitIndex());
        } else if (now - fetchAt >= 0) {
            List<Integer> sources = sources(leader);
            if (attempts >= Math.max(2, sources.size())) {
                parity.mendSoon();
            }
            snapshots.fetchFrom(sources.get(attempts++ % sources.size()));
            restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
        }
    }

    private List<Integer> sources(int leader) {
        return Stream.concat(Stream.of(leader), raft.membership().voters().stream())
                .filter(voter -> voter != self)
                .distinct()
                .toList();
    }

    private boolean logHasAll() {
        return log.base().index() == 0
                && raft.commitIndex()
                        >= Math.max(1, applier.progress().applied().index());
    }

    private List<Entry> readOnLoop(long from, long to) throws InterruptedException {
        BlockingQueue<List<Entry>> read = new ArrayBlockingQueue<>(1);
        loop.execute(() -> read.add(from > log.base().index() ? log.read(from, to, REPLAY_STEP_BYTES) : List.of()));
        return read.take();
    }
}
