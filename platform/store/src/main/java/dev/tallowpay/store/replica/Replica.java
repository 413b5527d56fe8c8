package dev.tallowpay.store.replica;

import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One replica of one shard: the Raft core, joined to the node's loop, the log's thread and the apply thread.
 *
 * <p>Every event only records itself. Once a turn of the loop, {@link #advance} acts on all of them together:
 * {@link Intake} makes entries of what has gathered, the core replicates them, and {@link Delivery} takes what
 * is committed to the state machine and answers the callers.
 */
public final class Replica implements Role {
    private static final int UPKEEP_TICKS = 2;
    private static final int UPKEEP_TICKS_AT_REST = 20;

    private final Node node;
    private final Loop loop;
    private final Turns turns;
    private final ReplicaParts parts;
    private final Closing closing;
    private final Lull lull;
    private final Leaving leaving;

    private int ticksSinceUpkeep;
    private long appliedAtUpkeep;
    private boolean ticked;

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
        loop = node.loop();
        turns = new Turns(loop, this::advance);
        parts = new ReplicaParts(node, group, folder, settings, state, archive, segmentBytes, electionClock, turns);
        closing = new Closing(parts, turns, loop, electionClock);
        lull = new Lull(parts);
        leaving = new Leaving(loop);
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
        replica.listen(folder);
        return replica;
    }

    private void listen(DataFolder folder) {
        node.serve(this::serve);
        node.recollections().onHandedBack(landmark -> turns.handle(() -> parts.callers.hear(landmark)));
        parts.peers.onMessage((from, message) -> turns.handle(() -> {
            if (!parts.callers.heard()) {
                return;
            }
            parts.trust.hear(from, message);
            parts.raft.receive(from, message);
            if (message.hasAges()) {
                parts.ages.hear(message.getAges());
            } else if (message.hasSought()) {
                parts.reachability.hear(message.getSought());
            } else if (message.hasStateReport()) {
                parts.comparison.hear(from, message.getStateReport());
            } else if (parts.raft.admitted() && !(message.hasChunkRequest() && parts.raft.rebuilding())) {
                parts.snapshots.receive(from, message);
            }
        }));
        parts.cold.onWithoutArchive(parts.probation.keptOut()::noteOwnerOf);
        parts.cold.onMaybeWithoutArchive(parts.probation.keptOut()::noteUnjudged);
        parts.probation
                .keptOut()
                .rememberIn(folder.archiveWait(), work -> Thread.ofVirtual().start(work));
        parts.archiver.start();
        parts.backup.start();
        parts.ticker.start(ticks -> turns.handle(() -> tick(ticks)));
    }

    /** Operators' commands and the replica's own do not come this way, so a state in dispute can still be backed up. */
    private void serve(Call call, Consumer<Reply> done) {
        lull.called(call);
        if (parts.comparison.disputed()) {
            done.accept(new Reply.Refused(Cause.UNAVAILABLE));
        } else {
            parts.probation.call(call, done);
        }
    }

    @Override
    public Console console() {
        var lastUpload = new LastUpload(parts.raft, parts.shipped, parts.backup, loop);
        return leaving.before(lastUpload.before(parts.comparison.before(parts.console)));
    }

    /** Blocks until the state is in this new folder. Not for the loop. */
    public void checkpoint(Path folder) throws IOException {
        parts.applier.checkpoint(folder);
    }

    public StoreReplica controlled() {
        return parts.controlled;
    }

    private void advance() {
        parts.trust.checkLead();
        if (parts.intake.deposed()) {
            parts.reads.abandonRounds();
            parts.watermark.follow(parts.raft.lineage(), parts.raft.commitIndex());
            parts.delivery.deliver(parts.raft.commitIndex(), 0);
            parts.intake.resign();
        }
        parts.shipped.noteView();
        parts.intake.startRound();
        parts.raft.flush();
        if (parts.raft.admitted()) {
            parts.labels.update(parts.raft.lineage());
            parts.watermark.follow(parts.raft.lineage(), parts.raft.commitIndex());
        }
        // Nobody waits for a follower's state, so it applies once a tick, which saves wake-ups.
        boolean leads = parts.raft.state() == Raft.State.LEADER;
        if (ticked || leads || parts.delivery.behind()) {
            ticked = false;
            parts.catchUp.update(
                    leads,
                    parts.raft.groupCommitIndex(),
                    parts.applier.progress().applied().index(),
                    loop.nanos());
            if (!parts.rests()) {
                parts.delivery.deliver(parts.raft.commitIndex(), parts.intake.logTimeMillis());
            }
        }
        parts.announcer.announce(
                closing.hasBegun() ? Standing.DRAINING : parts.intake.open() ? Standing.SERVING : Standing.STANDBY);
        closing.advance();
        lull.endIfStirred();
    }

    /** @param ticks how many usual ones this stands for */
    private void tick(int ticks) {
        ticked = true;
        parts.callers.tick();
        if (parts.callers.heard()) {
            parts.raft.tick();
        }
        parts.repair.tick(loop.nanos());
        parts.snapshots.tidy(parts.raft);
        parts.snapshots.offerSources(parts.peers);
        for (int tick = 0; tick < ticks; tick++) {
            parts.ages.tick();
            parts.comparison.tick(ticks > 1);
            parts.reachability.tick();
            parts.cold.tick();
            parts.diskWait.tick(parts.intake.open() ? parts.applier.worker() : null);
        }
        parts.probation.tick();
        parts.probation.keptOut().forgetIfOld();
        parts.archiving.setLeads(parts.intake.open());
        parts.shipped.checkLead();
        if (parts.intake.canAppend()) {
            parts.tickCommands.proposeIfDue(parts.applier.progress().tickAfter());
        } else if (!parts.intake.open()) {
            parts.tickCommands.rest();
        }
        lull.restIfQuiet();
        upkeepIfDue(ticks);
    }

    private void upkeepIfDue(int ticks) {
        long applied = parts.applier.progress().applied().index();
        ticksSinceUpkeep += ticks;
        if (ticksSinceUpkeep
                >= (parts.raft.rests() && applied == appliedAtUpkeep ? UPKEEP_TICKS_AT_REST : UPKEEP_TICKS)) {
            ticksSinceUpkeep = 0;
            appliedAtUpkeep = applied;
            parts.applier.upkeep();
            if (parts.labels.upToDate()) {
                parts.retention.compact();
            }
            parts.announcer.noteProblem();
            parts.metrics.historyLost(parts.trust.lostHistory());
            parts.publishStatus();
        }
    }

    @Override
    public boolean ready() {
        return parts.readout.ready();
    }

    @Override
    public Map<String, Object> status() {
        Map<String, Object> facts = parts.readout.status();
        leaving.addTo(facts);
        return facts;
    }

    @Override
    public void stop(Runnable stopped) {
        closing.begin(stopped);
    }
}
