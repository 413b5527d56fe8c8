package dev.tallowpay.store.replica;

import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.Host;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.store.StoreSettings;
import dev.tallowpay.store.archive.Archiver;
import dev.tallowpay.store.archive.MarkArchive;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.backup.ContinuousBackup;
import dev.tallowpay.store.cut.StoreConsole;
import dev.tallowpay.store.digest.OutvotedStates;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.WatermarkFile;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.parity.ParityFiles;
import dev.tallowpay.store.parity.ParityKeeper;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);
    private static final double SHORT_OF_CPU = 0.75;

    private record Stopping(boolean led, long term, long giveUpAt, Runnable stopped) {}

    private final Node node;
    private final Loop loop;
    private final Clock electionClock;
    private final Turns turns;
    private final Peers peers;
    private final LineageLabels labels;
    private final DiskAges ages;
    private final Reachability reachability;
    private final DiskWait diskWait = new DiskWait();
    private final Scrub scrub;
    private final ParityKeeper parity;
    private final ArchivingGroup archiving;
    private final Archiver archiver;
    private final ShippedReplica shipped;
    private final ContinuousBackup backup;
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
    private final LogRetention retention;
    private final Announcer announcer;
    private final Ticker ticker;
    private final Fitness fitness;
    private final Comparison comparison;
    private final Ticks tickCommands;
    private final Watermark watermark;
    private final CallerWatermarks callers;
    private final Probation probation;
    private final StoreConsole console;
    private final ControlledReplica controlled;
    private final ReplicaMetrics metrics;
    private final Readout readout;

    private long ticks;
    private boolean ticked;

    private @Nullable Stopping stopping;

    private Replica(
            Node node,
            GroupView group,
            DataFolder folder,
            StoreSettings settings,
            StateMachine state,
            SegmentArchive archive,
            int segmentBytes,
            Clock electionClock)
            throws IOException {
        this.node = node;
        this.electionClock = electionClock;
        loop = node.loop();
        turns = new Turns(loop, this::advance);
        labels = new LineageLabels(folder);
        folder.clearSnapshots();
        log = FileLog.open(folder.log(), state.appliedIndex(), segmentBytes, settings.disk(), turns::post);
        Lineage lineage = LogAndState.lineage(folder, log, state);
        LogAndState.requireMatch(log, state);
        // All that the disk can fail is above, so that a start can be repeated.
        peers = new Peers(node, group);
        reachability = new Reachability(node, peers);
        long cluster = folder.seat().cluster();
        watermark = new Watermark(
                new WatermarkFile(settings.watermark(), cluster, peers.shard()),
                new WatermarkFile(folder.applied(), cluster, peers.shard()),
                settings.disk(),
                state::checksumOf);
        var outvoted = new OutvotedStates(
                () -> StateFiles.live(folder.state()), folder.dir().resolve("outvoted"));
        applier = new Applier(state, log.base(), labels, watermark, settings.priority(), outvoted);
        catchUp = new CatchUp(
                applier.progress().applied().index(),
                log.last().index(),
                log.bytes(),
                loop.nanos(),
                applier::workInBackground);
        raft = new Raft(
                new RaftConfig(
                        peers.self(),
                        group.founders(),
                        group.mayBegin() && Files.notExists(folder.damaged()),
                        settings.patience()),
                log,
                applier.progress().applied(),
                // What lies beyond the data comes again with the log, unless a restore has cut it off.
                Openings.through(lineage, Math.max(log.last().index(), state.appliedIndex())),
                new RaftHost(),
                new SplittableRandom(new SecureRandom().nextLong()));
        callers = new CallerWatermarks(node, watermark, cluster);
        raft.keepOpeningAfter(watermark::termBeforeEvidence);
        raft.recallCommitted(watermark.ofLog());
        recallCommitted();
        ages = new DiskAges(folder.ages(), raft, peers, turns::post);
        metrics = new ReplicaMetrics(node.metrics());
        var gate = new FormatGate(
                KnownCommands.OF_THIS_BUILD, () -> applier.progress().format(), raft::term);
        var wallClock = new GroupClock(
                System::currentTimeMillis,
                loop,
                () -> raft.membership().voters(),
                () -> applier.progress().groupTimeMs());
        var reports = new StateReports(peers, loop, wallClock);
        var floor = new TokenFloor(group, () -> applier.progress().tokenFloor());
        Writes writes = new Writes(node, raft, backlog, gate, floor, wallClock, metrics);
        cold = new ColdRequests(backlog, loop, node.metrics(), turns::wake);
        reads = new Reads(raft, backlog, cold, floor);
        intake = new Intake(raft, applier, writes, reads, cold, backlog, node, turns::wake);
        delivery = new Delivery(log, applier, writes, reads, backlog, loop, turns::postEvenIfClosed);
        snapshots = new Snapshots(
                folder,
                applier,
                turns::post,
                (to, message) -> peers.send(to, message.setTerm(raft.term()).build()),
                this::restored);
        var parityFiles = new ParityFiles(
                () -> StateFiles.live(folder.state()), folder.dir().resolve("parity"), applier::changeFiles);
        parity = new ParityKeeper(parityFiles, applier::damaged);
        repair = new Repair(peers.self(), raft, log, applier, snapshots, parity, delivery, turns::post, loop.nanos());
        announcer = new Announcer(node, raft, peers, folder, labels::rebuilt, this::publishStatus);
        scrub = Scrub.of(applier, parityFiles, log, turns::post, metrics::scrubbed);
        ticker = new Ticker(loop);
        comparison = new Comparison(raft, peers, applier, intake, gate, reports, loop, metrics);
        var markArchive = new MarkArchive(archive);
        var marks = new ArchivedMarks(markArchive, loop, turns::post);
        probation = new Probation(
                node, peers.self(), raft, watermark, marks, log::last, applier::status, intake::open, this::take);
        fitness = new Fitness(applier, reachability, diskWait, cold, intake, delivery, ticker, probation);
        tickCommands = new Ticks(probation, peers.shard(), loop);
        console =
                new StoreConsole(node, peers.shard(), probation, new Checkpoints(applier), archive, folder.snapshots());
        archiving = new ArchivingGroup(probation, applier, peers.shard(), loop);
        shipped = new ShippedReplica(
                group,
                raft,
                log,
                applier,
                archiving,
                () -> intake.open() && probation.trusted(),
                markArchive,
                watermark,
                turns::post);
        backup = new ContinuousBackup(shipped, archive, folder, node.metrics());
        archiver = new Archiver(archive, archiving, backup::seesLeadersLog, folder.dir(), node.metrics());
        retention = new LogRetention(log, raft, applier, snapshots, delivery, shipped);
        readout = new Readout(
                peers,
                ages,
                backup,
                log,
                applier,
                raft,
                backlog,
                snapshots,
                retention,
                announcer,
                comparison,
                probation);
        var changes = new GroupChanges(intake, gate, floor, comparison, console);
        controlled = new ControlledReplica(
                raft, peers, applier, intake, probation, ages, retention, changes, backup, turns::handle);
    }

    /**
     * Call on the loop. The replica takes over the state machine.
     *
     * @param electionClock times the Raft core and handovers, so the leadership stays where it is while this stands still
     */
    public static Replica start(
            Node node,
            GroupView group,
            DataFolder folder,
            StoreSettings settings,
            StateMachine state,
            SegmentArchive archive,
            int segmentBytes,
            Clock electionClock)
            throws IOException {
        Replica replica = new Replica(node, group, folder, settings, state, archive, segmentBytes, electionClock);
        replica.listen();
        return replica;
    }

    private void listen() {
        node.serve(this::serve);
        node.recollections().onHandedBack(landmark -> turns.handle(() -> callers.hear(landmark)));
        peers.onMessage((from, message) -> turns.handle(() -> {
            if (!callers.heard()) {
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
            } else if (raft.admitted() && !(message.hasChunkRequest() && raft.rebuilding())) {
                snapshots.receive(from, message);
            }
        }));
        archiver.start();
        backup.start();
        ticker.start(() -> turns.handle(this::tick));
    }

    private void recallCommitted() {
        if (!raft.admitted()) {
            raft.recallCommitted(watermark.position());
        }
    }

    /** Operators' commands and the replica's own do not come this way, so a state in dispute can still be backed up. */
    private void serve(Call call, Consumer<Reply> done) {
        if (comparison.disputed()) {
            done.accept(new Reply.Refused(Cause.UNAVAILABLE));
        } else {
            probation.call(call, done);
        }
    }

    private void take(Call call, Consumer<Reply> done) {
        intake.take(new Request(call, done));
        turns.wake();
    }

    @Override
    public Console console() {
        return comparison.before(console);
    }

    /** Blocks until the state is in this new folder. Not for the loop. */
    public void checkpoint(Path folder) throws IOException {
        applier.checkpoint(folder);
    }

    public StoreReplica controlled() {
        return controlled;
    }

    private void advance() {
        probation.checkLead();
        if (intake.deposed()) {
            reads.abandonRounds();
            watermark.follow(raft.lineage(), raft.commitIndex());
            delivery.deliver(raft.commitIndex(), 0);
            intake.resign();
        }
        shipped.noteView();
        intake.startRound();
        raft.flush();
        if (raft.admitted()) {
            labels.update(raft.lineage());
            watermark.follow(raft.lineage(), raft.commitIndex());
        }
        // Nobody waits for a follower's state, so it applies once a tick, which saves wake-ups.
        boolean leads = raft.state() == Raft.State.LEADER;
        if (ticked || leads || delivery.behind()) {
            ticked = false;
            catchUp.update(
                    leads, raft.groupCommitIndex(), applier.progress().applied().index(), loop.nanos());
            if (!rests()) {
                delivery.deliver(raft.commitIndex(), intake.logTimeMillis());
            }
        }
        announcer.announce(stopping != null ? Standing.DRAINING : intake.open() ? Standing.SERVING : Standing.STANDBY);
        if (stopping != null) {
            continueStopping(stopping);
        }
    }

    private boolean rests() {
        return catchUp.rests(delivery.deliveredBytes(), loop.nanos()) && loop.pressure() > SHORT_OF_CPU;
    }

    private void tick() {
        ticked = true;
        callers.tick();
        if (callers.heard()) {
            raft.tick();
        }
        repair.tick(loop.nanos());
        snapshots.tidy(raft);
        snapshots.offerSources(peers);
        ages.tick();
        comparison.tick();
        reachability.tick();
        cold.tick();
        probation.tick();
        archiving.setLeads(intake.open());
        shipped.checkLead();
        if (intake.canAppend()) {
            tickCommands.proposeIfDue(applier.progress().tickAfter());
        } else if (!intake.open()) {
            tickCommands.rest();
        }
        diskWait.tick(intake.open() ? applier.worker() : null);
        if (++ticks % 2 == 0) {
            applier.upkeep();
            if (labels.upToDate()) {
                retention.compact();
            }
            announcer.noteProblem();
            metrics.historyLost(probation.lostHistory());
            publishStatus();
        }
    }

    private void publishStatus() {
        metrics.publish(readout.summary());
    }

    private void restored(Position position, Lineage lineage) {
        LOG.log(Level.INFO, "Installed a snapshot at {0}", position);
        raft.restored(position, lineage);
        labels.restored(raft.lineage());
        delivery.restartAfter(position.index());
        metrics.snapshotInstalled();
    }

    @Override
    public boolean ready() {
        return readout.ready();
    }

    @Override
    public Map<String, Object> status() {
        return readout.status();
    }

    @Override
    public void stop(Runnable stopped) {
        turns.handle(() -> cold.close(() -> turns.handle(() -> {
            long giveUpAt = electionClock.nanos() + HANDOVER_TIMEOUT.toNanos();
            stopping = new Stopping(raft.state() == Raft.State.LEADER, raft.term(), giveUpAt, stopped);
            intake.close();
            raft.retire();
        })));
    }

    /** A leader stays until an entry of its heir arrives: the heir may need its vote. */
    private void continueStopping(Stopping stop) {
        raft.retire();
        boolean replaced = !stop.led() || log.last().term() > stop.term();
        if ((replaced && backlog.requests() == 0) || electionClock.nanos() - stop.giveUpAt() >= 0) {
            turns.close();
            scrub.close();
            backup.close();
            archiver.close();
            reads.abandonRounds();
            intake.resign();
            applier.close(() -> {
                parity.close();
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
            return electionClock.nanos();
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
            return rests() ? CatchUp.REST_NANOS : fitness.delayNanos();
        }
    }
}
