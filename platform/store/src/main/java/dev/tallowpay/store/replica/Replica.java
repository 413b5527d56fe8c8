package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Host;
import dev.tallowpay.raft.Obstacle;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.store.StoreSettings;
import dev.tallowpay.store.cut.StoreConsole;
import dev.tallowpay.store.digest.OutvotedStates;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.WatermarkFile;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one shard: the Raft core, joined to the node's loop, the log's thread and the apply thread.
 *
 * <p>Every event only records itself. Once a turn of the loop, {@link #advance} acts on all of them together:
 * {@link Intake} makes entries of what has gathered, the core replicates them, and {@link Delivery} takes what
 * is committed to the state machine and answers the callers.
 */
public final class Replica implements Role {
    private static final System.Logger LOG = System.getLogger(Replica.class.getName());

    /** Kept so that a replica that was away briefly needs no snapshot. */
    private static final int KEEP_SEGMENTS = 16;

    /** Kept at most for a peer that is catching up; beyond that it must start again from a snapshot. */
    private static final int MAX_SEGMENTS = 256;

    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);

    private record Stopping(boolean led, long term, long giveUpAt, Runnable stopped) {}

    private final Node node;
    private final Loop loop;
    private final Peers peers;
    private final DataFolder folder;
    private final Custody custody;
    private final DiskAges ages;
    private final Reachability reachability;
    private final DiskWait diskWait = new DiskWait();
    private final Scrub scrub;
    private final FileLog log;
    private final Applier applier;
    private final CatchUp catchUp;
    private final Raft raft;
    private final Backlog backlog = new Backlog();
    private final ColdRequests cold;
    private final Reads reads;
    private final Intake intake;
    private final Delivery delivery;
    private final Snapshots snapshots;
    private final Repair repair;
    private final Ticker ticker;
    private final Fitness fitness;
    private final Comparison comparison;
    private final Watermark watermark;
    private final Hearing hearing;
    private final Probation probation;
    private final StoreConsole console;
    private final ReplicaMetrics metrics;

    private Raft.State role = Raft.State.REJOINING;
    private Standing standing = Standing.STANDBY;
    private List<Integer> voters = List.of();
    private String problem = "";
    private long ticks;
    private boolean ticked;
    private boolean advanceDue;
    private @Nullable Stopping stopping;
    private boolean closed;

    private Replica(Node node, DataFolder folder, StoreSettings settings, StateMachine state, int segmentBytes)
            throws IOException {
        this.node = node;
        loop = node.loop();
        this.folder = folder;
        custody = new Custody(folder);
        folder.clearSnapshots();
        log = FileLog.open(folder.log(), state.appliedIndex(), segmentBytes, settings.disk(), this::post);
        Lineage lineage = LogAndState.lineage(folder, log, state);
        LogAndState.requireMatch(log, state);
        // All that the disk can fail is above, so that a start can be repeated.
        peers = new Peers(node, folder.seat());
        reachability = new Reachability(node, peers);
        long cluster = folder.seat().cluster();
        watermark = new Watermark(
                new WatermarkFile(settings.watermark(), cluster),
                new WatermarkFile(folder.applied(), cluster),
                settings.disk());
        var outvoted = new OutvotedStates(
                () -> StateFiles.live(folder.state()), folder.dir().resolve("outvoted"));
        applier = new Applier(state, log.base(), custody, watermark, settings.priority(), outvoted);
        catchUp = new CatchUp(applier.progress().applied().index(), loop.nanos(), applier::workInBackground);
        raft = new Raft(
                new RaftConfig(peers.self(), RaftConfig.DEFAULT_FOUNDERS, folder.mayBegin(), settings.patience()),
                log,
                applier.progress().applied(),
                // What lies beyond the data comes again with the log, unless a restore has cut it off.
                Openings.through(lineage, Math.max(log.last().index(), state.appliedIndex())),
                new RaftHost(),
                new SplittableRandom(new SecureRandom().nextLong()));
        hearing = new Hearing(node, watermark, cluster);
        raft.keepOpeningAfter(() -> watermark.position().term());
        raft.recallCommitted(watermark.ofLog());
        recallCommitted();
        ages = new DiskAges(folder.ages(), raft, peers, this::post);
        metrics = new ReplicaMetrics(node.metrics());
        var gate = new FormatGate(
                KnownCommands.OF_THIS_BUILD, () -> applier.progress().format(), raft::term);
        Writes writes = new Writes(node, raft, backlog, gate, metrics);
        cold = new ColdRequests(backlog, loop, node.metrics(), this::wake);
        reads = new Reads(raft, backlog, cold);
        intake = new Intake(raft, applier, writes, reads, cold, backlog, node, this::wake);
        delivery = new Delivery(log, applier, writes, reads, backlog, loop, this::postEvenIfClosed);
        snapshots = new Snapshots(
                folder,
                applier,
                this::post,
                (to, message) -> peers.send(to, message.setTerm(raft.term()).build()),
                this::restored);
        repair = new Repair(peers.self(), raft, log, applier, snapshots, delivery, this::post, loop.nanos());
        scrub = new Scrub(
                List.of(
                        new Scrub.Shelf(applier::files, applier::verify, (_, finding) -> applier.reportDamage(finding)),
                        new Scrub.Shelf(log::files, log::verify, (file, _) -> post(() -> log.condemn(file)))),
                metrics::scrubbed);
        ticker = new Ticker(loop);
        fitness = new Fitness(applier, reachability, diskWait, cold, intake, delivery, ticker);
        comparison = new Comparison(raft, peers, applier, intake, gate, loop, metrics);
        probation = new Probation(
                node,
                peers.self(),
                raft,
                watermark,
                applier::status,
                intake::open,
                new SpellingCheck(applier::status, new SoleCreditCheck(this::take)));
        console = new StoreConsole(node, probation, applier, folder.snapshots());
    }

    /** Call on the loop. The replica takes over the state machine. */
    public static Replica start(
            Node node, DataFolder folder, StoreSettings settings, StateMachine state, int segmentBytes)
            throws IOException {
        Replica replica = new Replica(node, folder, settings, state, segmentBytes);
        replica.listen();
        return replica;
    }

    private void listen() {
        node.serve(console.handler());
        node.recollections().onHandedBack(() -> handle(hearing::hear));
        peers.onMessage((from, message) -> handle(() -> {
            if (!hearing.over()) {
                return;
            }
            probation.hear(from, message);
            recallCommitted();
            raft.receive(from, message);
            if (message.hasAges()) {
                ages.hear(message.getAges());
            } else if (message.hasSought()) {
                reachability.hear(message.getSought());
            } else if (message.hasStateReport()) {
                comparison.hear(from, message.getStateReport());
            } else if (raft.admitted()) {
                snapshots.receive(from, message);
            }
        }));
        ticker.start(() -> handle(this::tick));
    }

    private void recallCommitted() {
        if (!raft.admitted()) {
            raft.recallCommitted(watermark.position());
        }
    }

    private void take(Call call, Consumer<Reply> done) {
        intake.take(new Request(call, done));
        wake();
    }

    @Override
    public Console console() {
        return new SeatConsole(successor -> handle(() -> raft.replaceBy(successor)), comparison.before(console));
    }

    /** Brings an event from another thread to the loop. */
    private void post(Runnable event) {
        loop.execute(() -> handle(event));
    }

    /** For the answers to what was being applied as the replica closed: the node stays until its calls are answered. */
    private void postEvenIfClosed(Runnable event) {
        loop.execute(() -> {
            event.run();
            wake();
        });
    }

    private void handle(Runnable event) {
        if (!closed) {
            event.run();
            wake();
        }
    }

    private void wake() {
        if (!advanceDue) {
            advanceDue = true;
            loop.atEndOfTurn(this::advance);
        }
    }

    private void advance() {
        advanceDue = false;
        if (closed) {
            return;
        }
        probation.checkLead(log.last());
        if (intake.deposed()) {
            reads.abandonRounds();
            delivery.deliver(raft.commitIndex(), 0);
            intake.resign();
        }
        intake.startRound();
        raft.flush();
        if (raft.admitted()) {
            custody.update(raft.lineage());
        }
        // Nobody waits for a follower's state, so it applies once a tick, which saves wake-ups.
        boolean leads = raft.state() == Raft.State.LEADER;
        if (ticked || leads || delivery.behind()) {
            ticked = false;
            catchUp.update(
                    leads, raft.groupCommitIndex(), applier.progress().applied().index(), loop.nanos());
            delivery.deliver(raft.commitIndex(), intake.logTimeMillis());
        }
        announce();
        if (stopping != null) {
            continueStopping(stopping);
        }
    }

    private void tick() {
        ticked = true;
        hearing.tick();
        if (hearing.over()) {
            raft.tick();
        }
        repair.tick(loop.nanos());
        snapshots.tidy(raft);
        ages.tick();
        comparison.tick();
        reachability.tick();
        cold.tick();
        diskWait.tick(intake.open() ? applier.worker() : null);
        if (++ticks % 2 == 0) {
            applier.upkeep();
            if (custody.upToDate()) {
                compact();
            }
            noteProblem();
            metrics.historyLost(probation.lostHistory());
            metrics.publish(currentStatus());
        }
    }

    private void compact() {
        if (log.endsInDamage()) {
            raft.requestSync();
        }
        long own = Math.min(Math.min(applier.progress().durableIndex(), snapshots.keptAfter()), delivery.delivered());
        // A peer can start again from a snapshot, but not if this disk fills up for its sake.
        long spare = diskFailing() ? own : Math.min(own, Math.min(raft.neededAfter(), snapshots.neededAfter()));
        log.compact(spare, KEEP_SEGMENTS);
        log.compact(own, MAX_SEGMENTS);
    }

    private boolean diskFailing() {
        return log.failing() || !(applier.progress().hasRoom() || applier.damaged());
    }

    private void noteProblem() {
        String now = raft.obstacle()
                .map(obstacle -> Problems.of(obstacle, folder))
                .or(() -> peers.ofOtherCluster().map(peer -> Problems.otherCluster(peer.name())))
                .orElse("");
        if (!now.isEmpty() && !now.equals(problem)) {
            LOG.log(Level.ERROR, now);
        }
        problem = now;
    }

    private void restored(Position position, Lineage lineage) {
        LOG.log(Level.INFO, "Installed a snapshot at {0}", position);
        raft.restored(position, lineage);
        custody.restored(raft.lineage());
        delivery.restartAfter(position.index());
        metrics.snapshotInstalled();
    }

    private void announce() {
        Standing now = stopping != null ? Standing.DRAINING : intake.open() ? Standing.SERVING : Standing.STANDBY;
        if (now != standing) {
            standing = now;
            node.advertise(now);
        }
        if (raft.state() != role) {
            if (role == Raft.State.REJOINING) {
                custody.rebuilt();
            }
            role = raft.state();
            LOG.log(Level.INFO, "Shard {0}: {1} in term {2}", peers.shard(), role, raft.term());
            metrics.publish(currentStatus());
        }
        if (raft.admitted() && !raft.membership().voters().equals(voters)) {
            voters = raft.membership().voters();
            LOG.log(Level.INFO, "Shard {0}: the voters are {1}", peers.shard(), peers.names(voters));
        }
    }

    /** Only once the replica has rejoined, has its vote and takes entries is it safe to restart another of its shard. */
    @Override
    public boolean ready() {
        return raft.holdsVote() && !snapshots.behindTheLog() && !applier.damaged() && !log.holdsDamage();
    }

    @Override
    public Map<String, Object> status() {
        Map<String, Object> facts = currentStatus().toMap();
        facts.putAll(applier.status());
        comparison.addTo(facts);
        probation.addTo(facts, log.last());
        return facts;
    }

    private ReplicaStatus currentStatus() {
        Applier.Progress progress = applier.progress();
        long applied = progress.applied().index();
        return new ReplicaStatus(
                raft.state(),
                raft.term(),
                raft.commitIndex(),
                applied,
                Math.max(0, raft.groupCommitIndex() - applied),
                backlog.requests(),
                log.bytes(),
                diskFailing(),
                snapshots.fetching(),
                applier.damaged(),
                raft.obstacle().equals(Optional.of(Obstacle.STRANGER)),
                problem,
                SeatStatus.of(raft, peers, ages));
    }

    @Override
    public void stop(Runnable stopped) {
        handle(() -> cold.close(() -> handle(() -> {
            long giveUpAt = loop.nanos() + HANDOVER_TIMEOUT.toNanos();
            stopping = new Stopping(raft.state() == Raft.State.LEADER, raft.term(), giveUpAt, stopped);
            intake.close();
            raft.retire();
        })));
    }

    /** A leader stays until an entry of its heir arrives: the heir may need its vote. */
    private void continueStopping(Stopping stop) {
        raft.retire();
        boolean replaced = !stop.led() || log.last().term() > stop.term();
        if ((replaced && backlog.requests() == 0) || loop.nanos() - stop.giveUpAt() >= 0) {
            closed = true;
            scrub.close();
            reads.abandonRounds();
            intake.resign();
            applier.close(() -> {
                snapshots.close();
                ages.close();
                closeLog();
                loop.execute(stop.stopped());
            });
        }
    }

    private void closeLog() {
        try {
            log.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class RaftHost implements Host {
        @Override
        public long nanos() {
            return loop.nanos();
        }

        @Override
        public List<Integer> peers() {
            return peers.others();
        }

        @Override
        public Placement placement() {
            return peers.placement();
        }

        @Override
        public boolean send(int to, Message message) {
            return peers.send(to, probation.annotate(message));
        }

        @Override
        public void needsSnapshot(int source) {
            snapshots.fetchFrom(source);
        }

        @Override
        public long delayNanos() {
            return fitness.delayNanos();
        }
    }
}
