package dev.tallowpay.store.replica;

import static dev.tallowpay.control.node.Replica.reportOn;

import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.control.state.SlotTable;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.control.wire.Move;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.raft.Membership;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.backup.ContinuousBackup;
import dev.tallowpay.store.moves.SlotTables;
import dev.tallowpay.store.trust.Trust;
import dev.tallowpay.store.trust.TrustReports;
import java.util.Set;
import java.util.concurrent.Executor;

/** What a replica reports to the control group, and takes from it. Use on the loop. */
final class ControlledReplica implements StoreReplica {
    private final Raft raft;
    private final Peers peers;
    private final Applier applier;
    private final Intake intake;
    private final Trust trust;
    private final TrustReports reports;
    private final DiskAges ages;
    private final LogRetention retention;
    private final GroupChanges changes;
    private final ContinuousBackup backup;
    private final Executor replica;

    private Set<Integer> lost = Set.of();
    /** What was applied when it first reported the group closed. */
    private long closedBy = Long.MAX_VALUE;

    /** {@code replica} runs an event at once, unless the replica has closed. */
    ControlledReplica(
            Raft raft,
            Peers peers,
            Applier applier,
            Intake intake,
            Trust trust,
            TrustReports reports,
            DiskAges ages,
            LogRetention retention,
            GroupChanges changes,
            ContinuousBackup backup,
            Executor replica) {
        this.raft = raft;
        this.peers = peers;
        this.applier = applier;
        this.intake = intake;
        this.trust = trust;
        this.reports = reports;
        this.ages = ages;
        this.retention = retention;
        this.changes = changes;
        this.backup = backup;
        this.replica = replica;
    }

    @Override
    public boolean hasNews() {
        return reports.hasNews();
    }

    @Override
    public ReplicaReport report() {
        Applier.Progress progress = applier.progress();
        ReplicaReport.Builder report =
                reportOn(raft).setDiskFailing(retention.diskFailing()).setLacksHistory(ages.hasGoneBack());
        if (intake.open()) {
            report.setLeader(asLeader(progress));
        }
        return reports.addTo(report, progress.applied()).build();
    }

    private LeaderReport.Builder asLeader(Applier.Progress progress) {
        GroupStanding standing = applier.standing();
        LeaderReport.Builder leader = LeaderReport.newBuilder()
                .setTerm(raft.term())
                .addAllAnswering(peers.answering())
                .setTokenFloor(progress.tokenFloor())
                .setFormat(progress.format())
                .setLastMove(standing.getGiving().getLastMove())
                .setMoving(standing.getGiving().hasLeft())
                .addAllSlots(
                        SlotTables.table(Placement.parse(standing.getGiving().getPlacement()))
                                .ranges())
                .addAllClosed(standing.getDetachedList())
                .addAllLoad(standing.getLoadList())
                .setLoadMillis(standing.getLoadMillis());
        if (standing.getClosed()) {
            closedBy = Math.min(closedBy, progress.applied().index());
            leader.addClosed(peers.shard()).setAwaitsArchive(backup.lacks(closedBy));
        }
        Membership membership = raft.membership();
        if (!membership.joint() && membership.at().index() <= raft.commitIndex()) {
            leader.addAllVoters(membership.voters());
        }
        return leader;
    }

    @Override
    public void declareLost(Set<Integer> replicas) {
        if (!replicas.equals(lost)) {
            lost = Set.copyOf(replicas);
            replica.execute(() -> raft.declareLost(lost));
        }
    }

    @Override
    public void confirm(Confirmation confirmation) {
        replica.execute(() -> trust.confirm(confirmation));
    }

    @Override
    public void raiseTokenFloor(int version) {
        ifTrusted(() -> changes.raiseTokenFloor(version));
    }

    @Override
    public void raiseFormat(int format) {
        ifTrusted(() -> changes.raiseFormat(format));
        // A group that has gone back to before an upgrade would else accept its loss by the old rules.
        trust.beforeAccepting(() -> changes.raiseFormat(format));
    }

    @Override
    public void give(Move move) {
        ifTrusted(() -> changes.give(move));
    }

    @Override
    public void detach(int group, SlotTable slots) {
        ifTrusted(() -> changes.detach(group, slots, false));
    }

    @Override
    public void forget(int group, SlotTable slots) {
        if (intake.canAppend()) {
            replica.execute(() -> changes.detach(group, slots, true));
        }
    }

    @Override
    public void close() {
        ifTrusted(changes::close);
    }

    /** A change could raise the watermark past writes that are lost, and so hide the loss. */
    private void ifTrusted(Runnable change) {
        if (intake.canAppend() && trust.isTrusted()) {
            replica.execute(change);
        }
    }
}
