package dev.tallowpay.control.admin;

import static dev.tallowpay.control.state.RefusedException.refuseIf;
import static dev.tallowpay.control.state.Timing.HEARTBEAT_NANOS;
import static dev.tallowpay.control.state.Timing.SILENCE_NANOS;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.control.wire.Seat;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * An operator's commands, from any one host. Each asks the leader once and then only watches, so the change ends whether
 * or not the command lives to see it. A result fails with {@link RefusedException} or {@link NoAnswerException}.
 */
public final class Admin {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Duration ELECTION = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofNanos(HEARTBEAT_NANOS);

    private final Calls calls;
    private final Contact contact;
    private final Consumer<Response> progress;
    private ClusterState view;

    /** It starts from the host's view, and gives {@code progress} each answer of the leader. */
    public Admin(Calls calls, Contact contact, ClusterState view, Consumer<Response> progress) {
        this.calls = calls;
        this.contact = contact;
        this.view = view;
        this.progress = progress;
    }

    public CompletableFuture<Response> status() {
        return ask(statusRequest());
    }

    /** Ends once the cluster has the spec's shape, and everybody who answers goes by it. */
    public CompletableFuture<ClusterState> apply(Spec spec) {
        return status().thenCompose(before -> apply(spec, before.getState().getSpecVersion()));
    }

    /** The same, for a spec that was checked against the one of this version. It is refused if another has come since. */
    public CompletableFuture<ClusterState> apply(Spec spec, long basedOn) {
        return ask(Request.newBuilder()
                        .setApply(Request.Apply.newBuilder().setSpec(spec).setBasedOn(basedOn)))
                .thenCompose(_ -> await(state -> {
                    refuseIf(
                            !Specs.withAllSettings(state.getSpec()).equals(Specs.withAllSettings(spec)),
                            "another 'apply' has taken this one's place");
                    return !state.getApplying();
                }))
                .thenCompose(reached -> awaitStatus(status ->
                        status.getHeardList().stream().allMatch(heard -> heard.getVersion() >= reached.getVersion())));
    }

    /**
     * Ends once the groups have leaders, and the successors whose hosts answer have their seats.
     *
     * @param host where to rebuild, or empty
     */
    public CompletableFuture<ClusterState> replace(List<String> names, String host, boolean acceptLoss) {
        return nodesMeant(names, host)
                .thenCompose(lost -> ask(Request.newBuilder().setReplace(replacing(lost, host, acceptLoss)))
                        .thenCompose(_ ->
                                awaitStatus(now -> lost.stream().allMatch(node -> isRebuilt(now, node.getSeat())))));
    }

    /** Fails as {@link #replace} would without a host, and changes nothing. A leader of an earlier release cannot tell, and so passes it. */
    public CompletableFuture<ClusterState> checkReplace(List<String> names, boolean acceptLoss) {
        return nodesMeant(names, "")
                .thenCompose(
                        lost -> tryAsk(Request.newBuilder().setCheckReplace(replacing(lost, "", acceptLoss)), PATIENCE))
                .thenApply(answer -> answer.filter(said -> said.getRefusal().equals(RefusedException.UNKNOWN_REQUEST))
                        .orElseGet(() -> accepted(answer))
                        .getState());
    }

    private static Request.Replace.Builder replacing(List<Node> lost, String host, boolean acceptLoss) {
        return Request.Replace.newBuilder()
                .addAllNodes(lost.stream().map(Node::getId).toList())
                .setHost(host)
                .setAcceptLoss(acceptLoss);
    }

    private CompletableFuture<List<Node>> nodesMeant(List<String> names, String host) {
        return reachLeader(names)
                .thenCompose(first -> awaitSilence(first, names))
                .thenApply(status -> names.stream()
                        .flatMap(name -> meant(status, name, host).stream())
                        .toList());
    }

    /** A successor that has only just died still looks sound. */
    private CompletableFuture<Response> awaitSilence(Response status, List<String> names) {
        return names.stream()
                        .flatMap(name -> named(status.getState(), name).stream())
                        .anyMatch(Admin::isSeatedSuccessor)
                ? calls.pause(Duration.ofNanos(SILENCE_NANOS + HEARTBEAT_NANOS)).thenCompose(_ -> status())
                : CompletableFuture.completedFuture(status);
    }

    private static boolean isSeatedSuccessor(Node node) {
        return node.getStage() == Node.Stage.SERVING
                && SeatPlacement.generation(node.getSeat().getReplica()) > 0;
    }

    /** Whether the node is what an earlier run of the same command would have left. */
    private static boolean isOutcome(Response status, Node node, String host) {
        return isSeatedSuccessor(node)
                && (host.isEmpty() || host.equals(node.getHost()))
                && status.getHeardList().stream()
                        .anyMatch(beat -> beat.getNode() == node.getId()
                                && beat.getReady()
                                && !beat.getReplica().getDiskFailing());
    }

    /**
     * While a seat changes hands, a name has several nodes. Then the earlier ones are meant, and the successor only if its
     * host is gone or another is asked for. So a command that is run again does not start the copy over, nor
     * discard one that has ended.
     */
    private static List<Node> meant(Response status, String name, String host) {
        List<Node> nodes = named(status.getState(), name);
        return nodes.stream()
                .filter(node -> !isOutcome(status, node, host))
                .filter(node -> nodes.size() == 1
                        || !Cluster.stays(node)
                        || (host.isEmpty() ? !agentAnswers(status, node) : !host.equals(node.getHost())))
                .toList();
    }

    private static boolean agentAnswers(Response status, Node node) {
        return status.getHeardList().stream().anyMatch(agent -> agent.getHost().equals(node.getHost()));
    }

    /** Without a leader, the members are told directly. */
    private CompletableFuture<Response> reachLeader(List<String> names) {
        return tryAsk(statusRequest(), ELECTION).thenCompose(answer -> {
            if (answer.isPresent()) {
                return CompletableFuture.completedFuture(answer.get());
            }
            names.stream()
                    .flatMap(name -> named(view, name).stream())
                    .filter(node -> node.getTier() == Tier.CONTROL)
                    .forEach(node -> tryAsk(Request.newBuilder().setDeclareLost(node.getId()), ELECTION));
            return status();
        });
    }

    private static List<Node> named(ClusterState state, String name) {
        List<Node> nodes = new Cluster(state).nodes(node -> Cluster.name(node).equals(name));
        refuseIf(nodes.isEmpty(), "the cluster has no node %s", name);
        return nodes;
    }

    private static boolean isRebuilt(Response status, Seat seat) {
        Cluster cluster = new Cluster(status.getState());
        List<Integer> replicas =
                cluster.replicas(seat.getGroup()).stream().map(Node::getId).toList();
        List<Heartbeat> heard = status.getHeardList();
        boolean led = heard.stream()
                .anyMatch(node ->
                        replicas.contains(node.getNode()) && node.getReplica().hasLeader());
        return (led || replicas.isEmpty())
                && cluster.holdersOf(seat).stream()
                        .filter(holder -> holder.getStage() == Node.Stage.STARTING)
                        .noneMatch(holder -> agentAnswers(status, holder));
    }

    /** Ends once everybody who answers has heard, and a drained host leads no store group. */
    public CompletableFuture<ClusterState> drain(String host, boolean drained) {
        return ask(Request.newBuilder()
                        .setDrain(Request.Drain.newBuilder().setHost(host).setDrained(drained)))
                .thenCompose(taken -> awaitStatus(status -> {
                    Cluster cluster = new Cluster(status.getState());
                    refuseIf(
                            cluster.host(host)
                                    .filter(now -> now.getDrained() == drained)
                                    .isEmpty(),
                            "another command has changed %s meanwhile",
                            host);
                    return status.getHeardList().stream()
                                    .allMatch(heard -> heard.getVersion()
                                            >= taken.getState().getVersion())
                            && (!drained || isLedFromElsewhere(status, host));
                }));
    }

    private static boolean isLedFromElsewhere(Response status, String host) {
        Cluster cluster = new Cluster(status.getState());
        List<Integer> leaders = status.getHeardList().stream()
                .filter(heard -> heard.getReplica().hasLeader())
                .map(Heartbeat::getNode)
                .toList();
        return cluster
                .nodes(node -> node.getTier() == Tier.STORE
                        && node.hasSeat()
                        && node.getHost().equals(host))
                .stream()
                .allMatch(own -> !leaders.contains(own.getId())
                        && cluster.replicas(own.getSeat().getGroup()).stream()
                                .anyMatch(other -> leaders.contains(other.getId())));
    }

    /** Ends once the key is in use. */
    public CompletableFuture<ClusterState> rotate(KeyKind kind, ByteString secret) {
        return ask(Request.newBuilder()
                        .setRotate(Request.Rotate.newBuilder().setKind(kind).setSecret(secret)))
                .thenApply(taken -> Keys.versionOf(Keys.ring(taken.getState(), kind), secret))
                .thenCompose(version -> await(state -> Keys.ring(state, kind).getCurrent() >= version));
    }

    /** Ends once all keys before the current are refused: for the token key, by every store group. */
    public CompletableFuture<ClusterState> retire(KeyKind kind) {
        return status().thenCompose(status -> {
            KeyRing ring = Keys.ring(status.getState(), kind);
            int current = ring.getCurrent();
            refuseIf(current < Keys.newest(ring), "the new key is not in use yet; wait for 'rotate' to end");
            return ask(Request.newBuilder()
                            .setRetire(Request.Retire.newBuilder().setKind(kind).setBelow(current)))
                    .thenCompose(_ -> await(state -> Keys.ring(state, kind).getRetiredBelow() >= current));
        });
    }

    private CompletableFuture<ClusterState> await(Predicate<ClusterState> done) {
        return awaitStatus(status -> done.test(status.getState()));
    }

    /** A loop of callbacks, since a chain of futures would grow with every poll. */
    private CompletableFuture<ClusterState> awaitStatus(Predicate<Response> done) {
        CompletableFuture<ClusterState> result = new CompletableFuture<>();
        poll(done, result);
        return result;
    }

    private void poll(Predicate<Response> done, CompletableFuture<ClusterState> result) {
        status().thenAccept(status -> {
                    if (done.test(status)) {
                        result.complete(status.getState());
                    } else {
                        calls.pause(POLL).thenRun(() -> poll(done, result));
                    }
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        result.completeExceptionally(failure);
                    }
                });
    }

    private static Request.Builder statusRequest() {
        return Request.newBuilder().setStatus(Request.Empty.getDefaultInstance());
    }

    private CompletableFuture<Response> ask(Request.Builder request) {
        return tryAsk(request, PATIENCE).thenApply(Admin::accepted);
    }

    private static Response accepted(Optional<Response> answer) {
        Response response = answer.orElseThrow(() -> new NoAnswerException(
                "the control group has no leader. Start its members, or 'replace' one that is lost"));
        refuseIf(!response.getRefusal().isEmpty(), "%s", response.getRefusal());
        return response;
    }

    private CompletableFuture<Optional<Response>> tryAsk(Request.Builder request, Duration patience) {
        return calls.ask(
                        () -> contact.members(view),
                        request.setIncarnation(view.getIdentity().getIncarnation()),
                        patience)
                .thenApply(answer -> {
                    answer.ifPresent(response -> {
                        view = response.getState();
                        progress.accept(response);
                    });
                    return answer;
                });
    }
}
