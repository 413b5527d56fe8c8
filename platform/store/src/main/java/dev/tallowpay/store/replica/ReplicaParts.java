package dev.tallowpay.store.replica;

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
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.archive.Archiver;
import dev.tallowpay.store.archive.MarkArchive;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.backup.ArchivedBeginning;
import dev.tallowpay.store.backup.BackupLag;
import dev.tallowpay.store.backup.ContinuousBackup;
import dev.tallowpay.store.backup.KeptLog;
import dev.tallowpay.store.cut.StoreConsole;
import dev.tallowpay.store.digest.OutvotedStates;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.WatermarkFile;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.parity.ParityFiles;
import dev.tallowpay.store.parity.ParityKeeper;
import dev.tallowpay.store.settlement.Agreement;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.trust.ArchivedMarks;
import dev.tallowpay.store.trust.Trust;
import dev.tallowpay.store.trust.TrustReports;
import dev.tallowpay.store.trust.Watermark;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Opens a {@link Replica}'s log, and makes its parts and joins them to each other. Use it on the loop. */
final class ReplicaParts {
    private static final System.Logger LOG = System.getLogger(Replica.class.getName());
    private static final double SHORT_OF_CPU = 0.75;

    private final Loop loop;
    private final Clock electionClock;
    private final Turns turns;
    final Peers peers;
    final LineageLabels labels;
    final DiskAges ages;
    final Reachability reachability;
    final DiskWait diskWait = new DiskWait();
    final Scrub scrub;
    final ParityKeeper parity;
    final ArchivingGroup archiving;
    final Archiver archiver;
    final ShippedReplica shipped;
    final ContinuousBackup backup;
    final FileLog log;
    final Applier applier;
    final CatchUp catchUp;
    final Raft raft;
    final Backlog backlog;
    final ColdRequests cold;
    final Reads reads;
    final Intake intake;
    final Delivery delivery;
    final Snapshots snapshots;
    final Repair repair;
    final LogRetention retention;
    final Announcer announcer;
    final Ticker ticker;
    private final Fitness fitness;
    final Comparison comparison;
    final Ticks tickCommands;
    final Watermark watermark;
    final CallerWatermarks callers;
    final Trust trust;
    final Probation probation;
    final StoreConsole console;
    final ControlledReplica controlled;
    final ReplicaMetrics metrics;
    final Readout readout;

    ReplicaParts(
            Node node,
            GroupView group,
            DataFolder folder,
            StoreSettings settings,
            StateMachine state,
            SegmentArchive archive,
            int segmentBytes,
            Clock electionClock,
            Turns turns)
            throws IOException {
        this.electionClock = electionClock;
        loop = node.loop();
        this.turns = turns;
        backlog = new Backlog(settings.heapBytes());
        labels = new LineageLabels(folder);
        folder.clearSnapshots();
        var backupLag = new BackupLag(folder.backupLag(), Clock.SYSTEM, InstantSource.system());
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
        var markArchive = new MarkArchive(archive);
        var marks = new ArchivedMarks(
                markArchive,
                loop,
                turns::post,
                call -> Thread.ofPlatform().name("marks").daemon().start(call));
        var known = new TrustHost(node);
        trust = new Trust(peers.self(), raft, watermark, marks, known, new SecureRandom());
        ages = new DiskAges(folder.ages(), raft, peers, turns::post);
        metrics = new ReplicaMetrics(node.metrics());
        var gate = new FormatGate(
                KnownCommands.OF_THIS_BUILD, () -> applier.progress().format(), raft::term);
        var wallClock = new GroupClock(
                System::currentTimeMillis,
                loop,
                () -> raft.membership().voters(),
                () -> applier.progress().groupTimeMs());
        var reports = new StateReports(peers, loop, wallClock, raft, backupLag);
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
        var archived = new ArchivedBeginning(
                archive, folder.seat(), node.roster().slots().foundingShards(), state::checksumOf);
        var arbitration = new Arbitration(repair, archived, loop.nanos());
        comparison = new Comparison(raft, peers, applier, intake, gate, reports, arbitration, loop, metrics);
        probation = new Probation(node, trust, known, this::take);
        fitness = new Fitness(applier, reachability, diskWait, cold, intake, delivery, ticker, trust, group, peers);
        tickCommands = new Ticks(probation, peers.shard(), loop);
        console = new StoreConsole(
                node,
                peers.shard(),
                probation,
                new Checkpoints(applier),
                archive,
                folder.snapshots(),
                () -> KeptLog.of(state, watermark.ofLog().term()));
        archiving = new ArchivingGroup(probation, applier, peers.shard(), loop);
        shipped = new ShippedReplica(
                group,
                raft,
                log,
                applier,
                archiving,
                () -> intake.open() && trust.isTrusted(),
                () -> intake.open() && trust.lostHistory(),
                markArchive,
                watermark,
                new ViewLog(group, raft, intake, gate),
                backupLag,
                comparison::mayHaveBeenWrongAt,
                turns::post);
        backup = new ContinuousBackup(shipped, archive, folder, backupLag, node.metrics());
        archiver = new Archiver(archive, archiving, backup::seesLeadersLog, folder.dir(), node.metrics());
        retention = new LogRetention(log, raft, applier, snapshots, delivery, shipped);
        readout = new Readout(
                peers, ages, backup, log, applier, raft, backlog, snapshots, retention, announcer, comparison, trust);
        var changes = new GroupChanges(intake, gate, floor, comparison, console);
        controlled = new ControlledReplica(
                raft,
                peers,
                applier,
                intake,
                trust,
                new TrustReports(trust, watermark, known),
                ages,
                retention,
                changes,
                backup,
                turns::handle);
    }

    boolean rests() {
        return catchUp.rests(delivery.deliveredBytes(), loop.nanos()) && loop.pressure() > SHORT_OF_CPU;
    }

    void publishStatus() {
        metrics.publish(readout.summary());
    }

    private void take(Call call, Consumer<Reply> done) {
        intake.take(new Request(call, done));
        turns.wake();
    }

    private void restored(Position position, Lineage lineage) {
        LOG.log(Level.INFO, "Installed a snapshot at {0}", position);
        raft.restored(position, lineage);
        labels.restored(raft.lineage());
        delivery.restartAfter(position.index());
        metrics.snapshotInstalled();
    }

    private final class TrustHost implements Trust.Host {
        private final Node node;

        TrustHost(Node node) {
            this.node = node;
        }

        @Override
        public Position logBase() {
            return log.base();
        }

        @Override
        public Position logEnd() {
            return log.last();
        }

        @Override
        public boolean isOpen() {
            return intake.open();
        }

        @Override
        public Agreement agreement() {
            return applier.agreement();
        }

        @Override
        public int shards() {
            return node.roster().shards();
        }

        @Override
        public long wallMillis() {
            return System.currentTimeMillis();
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
            return peers.send(to, trust.annotate(message));
        }

        @Override
        public void needsSnapshot(int source) {
            snapshots.fetchFrom(source);
        }

        @Override
        public long delayNanos() {
            return rests() ? CatchUp.REST_NANOS : fitness.delayNanos();
        }

        @Override
        public boolean isElsewhere(int replica) {
            return peers.isElsewhere(replica);
        }
    }
}
