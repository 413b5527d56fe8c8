package dev.tallowpay.store.trust;

import dev.tallowpay.control.node.NodeProcess;
import dev.tallowpay.control.node.Replica;
import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.control.state.SlotTable;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.Move;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.store.format.KnownCommands;
import java.util.Optional;
import java.util.Set;

/** A simulated replica as its agent sees it. The cluster never changes its shape. */
record ReportingNode(SimulatedReplica store) implements NodeProcess, StoreReplica {
    @Override
    public boolean ready() {
        return store.raft.holdsVote();
    }

    @Override
    public int newestFormat() {
        return KnownCommands.NEWEST_FORMAT;
    }

    @Override
    public Optional<Replica> replica() {
        return Optional.of(this);
    }

    @Override
    public boolean hasNews() {
        return store.hasNews();
    }

    @Override
    public ReplicaReport report() {
        ReplicaReport.Builder report = store.report();
        if (report.hasLeader()) {
            report.getLeaderBuilder()
                    .setTerm(store.raft.term())
                    .setFormat(newestFormat())
                    .addAllSlots(SlotTable.founding(1).ranges())
                    .addAllAnswering(store.raft.membership().voters())
                    .addAllVoters(store.raft.membership().voters());
        }
        return report.build();
    }

    @Override
    public void confirm(Confirmation confirmation) {
        store.trust.confirm(confirmation);
    }

    @Override
    public void leave(String reason) {
        Judge.require(false, "a replica left: " + reason);
    }

    @Override
    public void follow(ClusterState view, Node self) {}

    @Override
    public void declareLost(Set<Integer> replicas) {}

    @Override
    public void raiseTokenFloor(int version) {}

    @Override
    public void raiseFormat(int format) {}

    @Override
    public void give(Move move) {}

    @Override
    public void detach(int group, SlotTable slots) {}

    @Override
    public void forget(int group, SlotTable slots) {}

    @Override
    public void close() {}
}
