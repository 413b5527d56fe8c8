package dev.tallowpay.control.member;

import static dev.tallowpay.control.state.Timing.HEARTBEAT_NANOS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.leader.Leadership;
import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.node.NodeAgent;
import dev.tallowpay.control.node.Replica;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Command;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.HeartbeatReply;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.PeerMessage;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.raft.Membership;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.raft.wire.Message;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One member of the control group. It is a node like any other, so its process also has a {@link NodeAgent}, on the same
 * cache, and the leader repairs and moves it as it does a store's replica. With or without a leader, it hands its view to
 * whoever has an older one.
 *
 * <p>A method that throws {@link IOException} has found its disk damaged, and the process must exit.
 */
public final class ControlMember implements Replica {
    private static final System.Logger LOG = System.getLogger(ControlMember.class.getName());

    private record Pending(long index, Leadership.Proposal proposal) {}

    private final Environment env;
    private final ViewCache cache;
    private final UnaryOperator<ByteString> wrap;
    private final Peers peers;
    private final Witness witness;
    private final AppliedState applied;
    private final Raft raft;
    /** Ids of nodes, on an operator's word. */
    private final Set<Integer> declaredLost = new TreeSet<>();

    private Set<Integer> toldRaft = Set.of();
    private @Nullable Leadership leadership;
    private @Nullable Pending pending;
    private long ledTerm;
    private long tickedAt;

    /** The cache must have a view with this node in it. */
    public ControlMember(
            Environment env, Contact contact, int id, ViewCache cache, MemberDisk disk, UnaryOperator<ByteString> wrap)
            throws IOException {
        this.env = env;
        this.cache = cache;
        this.wrap = wrap;
        Cluster cluster = new Cluster(cache.view());
        Node node = cluster.node(id).orElseThrow();
        int self = node.getSeat().getReplica();
        RaftConfig config = new RaftConfig(
                self, SeatPlacement.founders(cluster.groupOf(node)), cluster.mayBegin(node), RaftConfig.PATIENCE);
        witness = new Witness(env.nanos());
        peers = new Peers(env, contact, cache, self, this::witnessed);
        applied = new AppliedState(disk);
        raft = new Raft(config, disk.log(), applied.position(), applied.savedLineage(), peers, env.random());
        tickedAt = env.now();
    }

    /** Call every {@link Raft#TICK}. */
    public void tick() {
        // The silence that a paused leader finds when it wakes was its own.
        if (leadership != null && env.now() - tickedAt > 2 * HEARTBEAT_NANOS) {
            leadership = new Leadership(env, witness.groups());
        }
        tickedAt = env.now();
        witness.hear(witnessed());
        peers.follow();
        raft.tick();
    }

    private List<Integer> witnessed() {
        return leadership != null && isAwake() ? leadership.witnessed() : List.of();
    }

    public void receive(Envelope envelope) throws IOException {
        peers.follow();
        switch (envelope.getKindCase()) {
            case PEER -> onPeer(envelope.getFrom(), envelope.getPeer());
            case HEARTBEAT -> onHeartbeat(envelope.getFrom(), envelope.getHeartbeat());
            case REQUEST -> onRequest(envelope.getFrom(), envelope.getRequest());
            default -> {}
        }
    }

    /** Call after any number of ticks, envelopes and finished syncs. */
    public void flush() throws IOException {
        raft.flush();
        if (raft.admitted()) {
            applied.catchUp(raft);
            cache.offer(applied.state());
        }
        if (raft.state() != Raft.State.LEADER || raft.term() != ledTerm) {
            leadership = null;
            pending = null;
        }
        if (pending != null && applied.position().index() >= pending.index()) {
            String reason = pending.proposal().command().getReason();
            if (!reason.isEmpty()) {
                LOG.log(System.Logger.Level.INFO, "{0}", reason);
            }
            pending.proposal().applied().accept(applied.state());
            pending = null;
        }
        if (raft.serving() && leadership == null) {
            leadership = new Leadership(env, witness.groups());
            ledTerm = raft.term();
        }
        if (leadership != null && pending == null && raft.serving() && raft.hasRoom() && isAwake()) {
            (applied.state().getFounded() ? leadership.next(applied.state(), declaredLost) : Optional.of(firstEntry()))
                    .ifPresent(this::propose);
        }
    }

    private boolean isAwake() {
        return env.now() - tickedAt <= 2 * HEARTBEAT_NANOS;
    }

    private void propose(Leadership.Proposal proposal) {
        pending = new Pending(raft.propose(AppliedState.payload(proposal.command())), proposal);
        raft.flush();
    }

    /** If the view is founded already, the log has gone back to before its first command, and must not draw another id. */
    private Leadership.Proposal firstEntry() {
        ClusterState view = cache.view();
        ClusterState first = view.getFounded()
                ? view
                : Charters.firstEntry(view, env.random(), wrap).edit().build();
        return new Leadership.Proposal(
                Command.newBuilder().setNext(first).setReason("founded").build(), _ -> {});
    }

    private void onPeer(Endpoint from, PeerMessage message) throws InvalidProtocolBufferException {
        if (!peers.admit(from, message)) {
            return;
        }
        witness.hear(message.getWitnessedList());
        if (message.getWantsSnapshot()) {
            if (raft.admitted()) {
                // A member that holds what a later term committed must first have entered that term.
                ByteString term =
                        Message.newBuilder().setTerm(raft.term()).build().toByteString();
                peers.send(
                        message.getSender(),
                        PeerMessage.newBuilder().setRaft(term).setSnapshot(applied.snapshot(raft)));
            }
            return;
        }
        raft.receive(message.getSender(), Message.parseFrom(message.getRaft()));
        if (message.hasSnapshot() && raft.admitted()) {
            applied.install(message.getSnapshot(), raft);
        }
    }

    private void onHeartbeat(Endpoint from, Heartbeat heartbeat) {
        ClusterState view = cache.view();
        HeartbeatReply.Builder reply = HeartbeatReply.newBuilder().setIdentity(view.getIdentity());
        if (!heartbeat.hasIdentity() || Views.sameCluster(heartbeat.getIdentity(), view.getIdentity())) {
            if (heartbeat.getVersion() < view.getVersion() && view.getFounded()) {
                reply.setView(view);
            }
            if (leadership != null && applied.state().getFounded()) {
                reply.setLeads(true)
                        .setVersion(applied.state().getVersion())
                        .setRefusal(leadership.hear(applied.state(), from, heartbeat));
                Leadership.markBefore(applied.state(), heartbeat)
                        .filter(_ -> reply.getRefusal().isEmpty())
                        .ifPresent(mark -> reply.getConfirmationBuilder().setMark(mark));
            }
        }
        env.send(from, Envelope.newBuilder().setHeartbeatReply(reply));
    }

    private void onRequest(Endpoint from, Request request) {
        if (request.getIncarnation() != cache.view().getIdentity().getIncarnation()) {
            return;
        }
        if (request.hasDeclareLost()) {
            declaredLost.add(request.getDeclareLost());
        } else if (leadership != null) {
            leadership.ask(from, request);
        }
    }

    /**
     * Adds what operators have told this member directly. That needs no leader, so it is how a group of three comes back
     * from a cold start that lacks one. Such a word lapses if the member that it names is heard again.
     */
    @Override
    public void declareLost(Set<Integer> replicas) {
        List<Node> silent = new Cluster(cache.view())
                .nodes(node -> node.getTier() == Tier.CONTROL
                        && declaredLost.contains(node.getId())
                        && !peers.answering().contains(node.getSeat().getReplica()));
        declaredLost.retainAll(silent.stream().map(Node::getId).toList());
        Set<Integer> all = new TreeSet<>(replicas);
        silent.forEach(node -> all.add(node.getSeat().getReplica()));
        if (!all.equals(toldRaft)) {
            toldRaft = all;
            raft.declareLost(all);
        }
    }

    @Override
    public ReplicaReport report() {
        Membership membership = raft.membership();
        ReplicaReport.Builder report = Replica.reportOn(raft).setApplied(applied.wirePosition());
        if (leadership != null) {
            report.getLeaderBuilder().setTerm(raft.term()).addAllAnswering(peers.answering());
            if (!membership.joint() && membership.at().index() <= raft.commitIndex()) {
                report.getLeaderBuilder().addAllVoters(membership.voters());
            }
        }
        return report.build();
    }

    public boolean ready() {
        return raft.holdsVote();
    }

    public boolean leads() {
        return leadership != null;
    }

    /** What this member has applied. Unlike its view, it has the latest marks. */
    public ClusterState state() {
        return applied.state();
    }
}
