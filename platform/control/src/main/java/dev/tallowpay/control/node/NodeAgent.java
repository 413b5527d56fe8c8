package dev.tallowpay.control.node;

import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.ClusterStateOrBuilder;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.control.wire.Tier;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Ties one node to the control group. It passes each view on, does what that asks of the node, and reports. */
public final class NodeAgent {
    private final int id;
    private final ViewCache cache;
    private final Heartbeats heartbeats;
    private final NodeProcess process;
    private ClusterState followed = ClusterState.getDefaultInstance();
    // Worked out once for each view, so that a heartbeat costs the same in a cluster of any size.
    private OptionalInt ownGroup = OptionalInt.empty();
    private boolean mayRest;
    private Set<Integer> lost = Set.of();

    /** The process is given the cached view at the first tick. */
    public NodeAgent(Environment env, Contact contact, int id, ViewCache cache, NodeProcess process) {
        this.id = id;
        this.cache = cache;
        this.process = process;
        heartbeats = new Heartbeats(env, contact, cache);
    }

    /** Call once in each {@link dev.tallowpay.control.state.Timing#HEARTBEAT_NANOS}, with no less time between, or far more often. */
    public void tick() {
        follow();
        boolean due = heartbeats.isDue();
        if (due && mayRest) {
            heartbeats.sendUnlessNeedless(heartbeat());
        } else if (due || process.replica().filter(Replica::hasNews).isPresent()) {
            report();
        }
    }

    /** Sends a heartbeat now. */
    public void report() {
        heartbeats.send(heartbeat());
    }

    private Heartbeat.Builder heartbeat() {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setNode(id)
                .setReady(process.ready())
                .addAllUnreached(process.unreached())
                .setNewestFormat(process.newestFormat());
        process.replica().ifPresent(replica -> {
            ReplicaReport report = replica.report();
            heartbeat.setReplica(report);
            ownGroup.ifPresent(group -> instruct(group, replica, report));
        });
        return heartbeat;
    }

    public void receive(Envelope envelope) {
        if (envelope.getRequest().hasInstall()) {
            cache.offer(envelope.getRequest().getInstall());
            heartbeats.respond(envelope, "");
        }
        heartbeats.receive(envelope).ifPresent(confirmation -> {
            if (process.replica().orElse(null) instanceof StoreReplica store) {
                store.confirm(confirmation);
            }
        });
        follow();
        if (heartbeats.isMisdirected(envelope)) {
            report();
        }
    }

    /** Passes the cache's view on, if it is new. */
    public void follow() {
        ClusterState view = cache.view();
        if (view.equals(followed)) {
            return;
        }
        followed = view;
        Optional<Node> self = new Cluster(view).node(id).filter(node -> node.getStage() != Node.Stage.LOST);
        // Replicas' reports decide repairs, and gateways must learn of keys and tokens at once.
        mayRest = self.filter(node -> node.getTier() == Tier.PRICING || node.getTier() == Tier.LEDGER)
                .isPresent();
        self.filter(Node::hasSeat).ifPresent(node -> {
            ownGroup = OptionalInt.of(node.getSeat().getGroup());
            lost = lostIn(new Cluster(view), node.getSeat().getGroup());
        });
        if (view.getFormat() > process.newestFormat()) {
            process.leave("the cluster is at format %s, which this build does not know".formatted(view.getFormat()));
        } else if (self.isPresent()) {
            process.follow(view, self.get());
        } else if (id < view.getNextId()) {
            process.leave("the cluster no longer has this node");
        }
    }

    private static Set<Integer> lostIn(Cluster cluster, int group) {
        return cluster.replicas(group).stream()
                .filter(node -> node.getStage() == Node.Stage.LOST)
                .map(node -> node.getSeat().getReplica())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void instruct(int group, Replica replica, ReplicaReport report) {
        replica.declareLost(lost);
        if (report.hasLeader() && replica instanceof StoreReplica store) {
            instruct(new Cluster(followed), group, store, report.getLeader());
        }
    }

    private static void instruct(Cluster cluster, int group, StoreReplica store, LeaderReport done) {
        ClusterStateOrBuilder view = cluster.state();
        if (done.getTokenFloor() < view.getTokenKeys().getFloor()) {
            store.raiseTokenFloor(view.getTokenKeys().getFloor());
        }
        if (done.getFormat() < view.getFormat()) {
            store.raiseFormat(view.getFormat());
        }
        if (view.getMove().getSource() == group
                && done.getLastMove() < view.getMove().getId()) {
            store.give(view.getMove());
        }
        for (int former : cluster.formerGroups()) {
            if (former != group && !done.getClosedList().contains(former)) {
                store.forget(former, cluster.slots());
            }
        }
        for (Group other : cluster.storeGroups(any -> !done.getClosedList().contains(any.getId()))) {
            if (other.getId() != group && other.getStage() == Group.Stage.DETACHING) {
                store.detach(other.getId(), cluster.slots());
            } else if (other.getId() == group && other.getStage() == Group.Stage.CLOSING) {
                store.close();
            }
        }
    }
}
