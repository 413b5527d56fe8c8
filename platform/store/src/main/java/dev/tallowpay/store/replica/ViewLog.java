package dev.tallowpay.store.replica;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.store.backup.LoggedViews;
import dev.tallowpay.store.format.FormatGate;

/** Has a leader {@linkplain LoggedViews log its views}, so that whoever ships its entries knows them. Use on the loop. */
final class ViewLog {
    private static final long NO_VERSION = -1;

    private final GroupView group;
    private final Raft raft;
    private final Intake intake;
    private final FormatGate gate;

    /** The term in which a view that this replica logged still holds, or 0. */
    private long term;

    private long version = NO_VERSION;

    ViewLog(GroupView group, Raft raft, Intake intake, FormatGate gate) {
        this.group = group;
        this.raft = raft;
        this.intake = intake;
        this.gate = gate;
    }

    /**
     * Call before commands are proposed. If the log has no room for the view, it has none for them.
     *
     * @param wanted whether there is an archive, and the leader's history is known to be whole
     */
    void update(boolean wanted) {
        if (!intake.open() || !raft.hasRoom()) {
            return;
        }
        ClusterState view = group.view();
        boolean holds = term == raft.term();
        if (wanted && (holds ? version != view.getVersion() : hasBegun(view))) {
            append(LoggedViews.bytesOf(view));
            term = raft.term();
            version = view.getVersion();
        } else if (!wanted && holds) {
            append(LoggedViews.NONE);
            term = 0;
        }
    }

    /** The next update logs the view even if it is the same. */
    void repeat() {
        version = NO_VERSION;
    }

    private void append(ByteString view) {
        intake.append(gate.newBatch().setView(view));
    }

    /** A restore leaves out the groups that are being founded, so none of them may have a slot. */
    private static boolean hasBegun(ClusterState view) {
        Cluster cluster = new Cluster(view);
        return view.getSlotsList().stream()
                .allMatch(range -> cluster.group(range.getGroup())
                        .filter(holder -> holder.getStage() != Group.Stage.FOUNDING)
                        .isPresent());
    }
}
