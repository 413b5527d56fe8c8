package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.Timing.HEARTBEAT_NANOS;

import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.state.StateMachine;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Command;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.HeartbeatReply;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Response;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One term of the control group's leader. It logs one command at a time, and answers a request or a doubt only once a
 * command from after its arrival is applied. So nothing that it says is stale, even if it has been deposed.
 */
public final class Leadership {
    /** Everybody who is running has been heard by then, and has shown any newer view. Nothing is decided earlier. */
    private static final long LISTEN_NANOS = 3 * HEARTBEAT_NANOS;

    /** Steps wait this long after a look that found none. */
    private static final long REST_NANOS = HEARTBEAT_NANOS / 2;

    private static final int MAX_WAITING = 16;

    /** A command, and what to do with the state that it leads to. */
    public record Proposal(Command command, Consumer<ClusterState> applied) {}

    private record Asked(Endpoint from, Request request) {}

    private record Doubt(Endpoint from, long token) {}

    private final Environment env;
    private final Observations heard;
    private final Absences absences;
    private final Reconciler reconciler;
    private final LinkedHashSet<Asked> waiting = new LinkedHashSet<>();
    private final Map<Integer, Doubt> doubts = new TreeMap<>();

    private boolean answering;
    private long lookAt;
    private long marksAt;

    /** @param witnessed as by the leader before, if there was no break */
    public Leadership(Environment env, List<Integer> witnessed) {
        this.env = env;
        heard = new Observations(env.nanos(), witnessed);
        absences = new Absences(heard);
        reconciler = new Reconciler(heard, absences);
        lookAt = env.now();
        marksAt = lookAt;
    }

    /** The store groups whose marks cannot have gone back with the control group's disks. */
    public List<Integer> witnessed() {
        return heard.witnessed();
    }

    /** Returns why the sender is not believed, or an empty string. */
    public String hear(ClusterState state, Endpoint from, Heartbeat heartbeat) {
        Cluster cluster = new Cluster(state);
        String refusal = heard.hear(cluster, from, heartbeat);
        long doubt = heartbeat.getReplica().getLeader().getDoubt();
        if (refusal.isEmpty() && doubt != 0) {
            doubts.put(heartbeat.getNode(), new Doubt(from, doubt));
        }
        return refusal;
    }

    /** The mark that this heartbeat's would replace. Its sender must look that up in its own history. */
    public static Optional<LogPosition> markBefore(ClusterState state, Heartbeat heartbeat) {
        return heartbeat.getReplica().getLeader().hasMark()
                ? new Cluster(state)
                        .node(heartbeat.getNode())
                        .filter(Node::hasSeat)
                        .map(replica ->
                                StateMachine.markOf(state, replica.getSeat().getGroup()))
                : Optional.empty();
    }

    /** Too many are dropped, and their senders ask again. */
    public void ask(Endpoint from, Request request) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(new Asked(from, request));
        }
    }

    /**
     * Call only when all earlier proposals have been applied.
     *
     * @param declaredLost the nodes of the members that an operator has told this one to do without
     */
    public Optional<Proposal> next(ClusterState state, Set<Integer> declaredLost) {
        if (heard.ageNanos() < LISTEN_NANOS || (waiting.isEmpty() && doubts.isEmpty() && env.now() - lookAt < 0)) {
            return Optional.empty();
        }
        heard.prune();
        absences.update(new Cluster(state));
        Command.Builder command = Command.newBuilder().setExpectedVersion(state.getVersion());
        List<Consumer<ClusterState>> answers = new ArrayList<>();
        if (Views.isNewer(heard.newestView(), state)) {
            // Views are committed states, so this group's disks have gone back, and a node remembers for it.
            command.setNext(LaterViews.merge(state, heard.newestView())).setReason("caught up with a node's view");
            return Optional.of(new Proposal(command.build(), _ -> {}));
        }
        // Requests and steps take turns, so that neither starves the other.
        answering = !answering && !waiting.isEmpty();
        Optional<Draft> draft =
                logLoss(state, declaredLost).or(() -> answering ? takeRequest(state, answers) : reconciler.next(state));
        draft.ifPresent(next -> command.setNext(next.edit()).setReason(next.reason()));
        doubts.forEach((node, doubt) -> answers.add(applied -> confirm(new Cluster(applied), node, doubt)));
        doubts.clear();
        addMarks(state, command);
        if (draft.isPresent()) {
            lookAt = env.now();
        } else if (!answering) {
            lookAt = env.now() + REST_NANOS;
            if (answers.isEmpty() && (command.getMarksCount() == 0 || env.now() - marksAt < 0)) {
                return Optional.empty();
            }
        }
        marksAt = env.now() + HEARTBEAT_NANOS;
        return Optional.of(new Proposal(command.build(), applied -> answers.forEach(answer -> answer.accept(applied))));
    }

    /** Every command takes the marks along. So a group cannot go back, unnoticed, to before a report that a step rested on. */
    private void addMarks(ClusterState state, Command.Builder command) {
        for (Group group : new Cluster(state).storeGroups(_ -> true)) {
            heard.trusted(group.getId())
                    .map(report -> report.getLeader().getMark())
                    .filter(mark -> StateMachine.isAhead(mark, StateMachine.markOf(state, group.getId())))
                    .ifPresent(mark -> command.putMarks(group.getId(), mark));
        }
    }

    /** The members hold that word in memory only. Logging it finishes the replacement, even if the command has died. */
    private Optional<Draft> logLoss(ClusterState state, Set<Integer> declaredLost) {
        if (declaredLost.isEmpty()) {
            return Optional.empty();
        }
        try {
            Draft draft = new Draft(state);
            new Replacement(heard)
                    .run(
                            draft,
                            Request.Replace.newBuilder()
                                    .addAllNodes(declaredLost)
                                    .build());
            return Optional.of(draft).filter(Draft::changed);
        } catch (RefusedException tooManyAreSilent) {
            return Optional.empty();
        }
    }

    private Optional<Draft> takeRequest(ClusterState state, List<Consumer<ClusterState>> answers) {
        Asked asked = waiting.removeFirst();
        Response.Builder response = Response.newBuilder().setId(asked.request().getId());
        if (asked.request().hasStatus()) {
            response.addAllHeard(heard.all());
        }
        answers.add(applied -> env.send(asked.from(), Envelope.newBuilder().setResponse(response.setState(applied))));
        try {
            Draft draft = new Draft(state);
            Requests.take(draft, asked.request(), heard);
            return Optional.of(draft).filter(Draft::changed);
        } catch (RefusedException refused) {
            response.setRefusal(Objects.requireNonNull(refused.getMessage()));
            return Optional.empty();
        }
    }

    private void confirm(Cluster cluster, int node, Doubt doubt) {
        cluster.node(node).filter(Node::hasSeat).ifPresent(replica -> {
            int own = replica.getSeat().getGroup();
            Confirmation.Builder confirmation = Confirmation.newBuilder()
                    .setDoubt(doubt.token())
                    .setMarkFromDisk(!witnessed().contains(own))
                    .setMark(StateMachine.markOf(cluster.state(), own));
            if (cluster.group(own).filter(cluster::isUnused).isPresent()) {
                confirmation.setLatestTerm(cluster.state().getMarksMap().values().stream()
                        .mapToLong(LogPosition::getTerm)
                        .max()
                        .orElse(0));
            }
            cluster.storeGroups(group ->
                            group.getId() != own && heard.leader(group.getId()).isPresent())
                    .forEach(group -> confirmation.addLiveGroups(group.getId()));
            cluster.storeGroups(group -> cluster.isUnused(group)
                            && heard.leader(group.getId()).isEmpty())
                    .forEach(group -> confirmation.addUnusedGroups(group.getId()));
            env.send(
                    doubt.from(),
                    Envelope.newBuilder()
                            .setHeartbeatReply(HeartbeatReply.newBuilder()
                                    .setIdentity(cluster.state().getIdentity())
                                    .setVersion(cluster.state().getVersion())
                                    .setLeads(true)
                                    .setConfirmation(confirmation)));
        });
    }
}
