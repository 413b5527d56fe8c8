package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.snapshot.OwnFiles;
import dev.tallowpay.raft.snapshot.SnapshotFetcher;
import dev.tallowpay.raft.snapshot.SnapshotSource;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.history.HistoryFiles;
import dev.tallowpay.store.state.StateFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Connects snapshot transfers, in both directions, to the loop and the state machine. */
final class Snapshots implements AutoCloseable {
    private final Map<Integer, SnapshotSource> sources = new HashMap<>();
    private final Function<Integer, SnapshotSource> newSource;
    private final SnapshotFetcher fetcher;
    private final Replay replay;
    private final Applier applier;

    /** The log after this index is kept during a fetch, so a snapshot need not be as new as a damaged state. */
    private volatile long keptAfter;

    private boolean behindTheLog;

    /** Both callbacks run on the loop. */
    Snapshots(
            DataFolder data,
            Applier applier,
            Executor loop,
            BiConsumer<Integer, Message.Builder> send,
            BiConsumer<Position, Lineage> restored) {
        this.applier = applier;
        Path folder = data.snapshots();
        Checkpoints checkpoints = new Checkpoints(applier);
        newSource = peer -> new SnapshotSource(
                folder.resolve("to-" + peer),
                checkpoints::snapshot,
                checkpoints::lookForDamage,
                chunk -> loop.execute(
                        () -> send.accept(peer, Message.newBuilder().setChunk(chunk))));
        Function<Boolean, SnapshotFetcher.Installer> installer = copied -> (snapshot, index) -> {
            Lineage lineage = data.lineageOf(snapshot);
            // Until the loop has heard of it, the transfer must count as under way, or another would begin.
            CountDownLatch heard = new CountDownLatch(1);
            applier.restore(
                    snapshot,
                    index,
                    keptAfter,
                    copied,
                    position -> loop.execute(() -> {
                        restored.accept(position, lineage);
                        heard.countDown();
                    }));
            heard.await();
        };
        fetcher = new SnapshotFetcher(
                data.incoming(),
                data.incomingSource(),
                new Own(data.state(), applier),
                (peer, request) -> loop.execute(
                        () -> send.accept(peer, Message.newBuilder().setChunkRequest(request))),
                file -> StateFiles.verifyOrMend(file, data.state()),
                installer.apply(true));
        replay = new Replay(folder.resolve("replayed"), applier, installer.apply(false));
    }

    private record Own(Path root, Applier applier) implements OwnFiles {
        @Override
        public Optional<Path> get() {
            return applier.damaged() ? Optional.empty() : Optional.of(StateFiles.live(root));
        }

        @Override
        public Optional<Path> sound(String name) {
            return Optional.of(StateFiles.live(root).resolve(name)).filter(HistoryFiles::isWhole);
        }
    }

    void fetchFrom(int source) {
        behindTheLog = true;
        if (!fetching()) {
            keptAfter = applier.progress().durableIndex();
        }
        if (!replay.active()) {
            fetcher.fetchFrom(source);
        }
    }

    /** A transfer may turn from a slow source to any peer that answers. An empty replica does not know who votes. */
    void offerSources(Peers peers) {
        if (fetcher.active()) {
            fetcher.mayTurnTo(peers.answering().stream()
                    .filter(peer -> peer != peers.self())
                    .toList());
        }
    }

    /** Takes a snapshot from this replica's own log instead. No transfer may be under way. */
    void replay(Replay.Beginning beginning, Replay.Source log, long through) {
        keptAfter = 0;
        replay.start(beginning, log, through);
    }

    /** Drops what was kept for later rounds, once there will be none. */
    void tidy(Raft raft) {
        boolean onTheLog = raft.state() == Raft.State.LEADER
                || (raft.state() == Raft.State.FOLLOWER
                        && raft.following().isPresent()
                        && raft.commitIndex() >= raft.groupCommitIndex());
        if (onTheLog && !applier.damaged()) {
            fetcher.discard();
            behindTheLog &= fetching();
        }
        sources.values().removeIf(SnapshotSource::unused);
    }

    /** From the first round of a transfer until the log has been caught up with, which may take several. */
    boolean behindTheLog() {
        return behindTheLog;
    }

    boolean outOfRoom() {
        return fetcher.outOfRoom();
    }

    boolean fetching() {
        return fetcher.active() || replay.active();
    }

    void receive(int from, Message message) {
        if (message.hasChunkRequest()) {
            sources.computeIfAbsent(from, newSource).onRequest(message.getChunkRequest());
        } else if (message.hasChunk()) {
            fetcher.onChunk(message.getChunk());
        }
    }

    /** This replica may need the log after this index again. */
    long keptAfter() {
        return fetching() ? keptAfter : Long.MAX_VALUE;
    }

    /** A peer that is fetching from here will need the log after this index. */
    long neededAfter() {
        return sources.values().stream()
                .mapToLong(SnapshotSource::neededAfter)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public void close() {
        fetcher.close();
        replay.close();
        sources.values().forEach(SnapshotSource::close);
    }
}
