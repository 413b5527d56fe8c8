package dev.tallowpay.control.admin;

import static dev.tallowpay.control.state.RefusedException.refuseIf;

import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.StateMachine;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Command;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.control.wire.Spec;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The two commands that begin a control group. They speak to the hosts' agents, and both can be interrupted and run again.
 * Each ends once the hosts have the view that it returns.
 */
public final class Bootstrap {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Calls calls;
    private final RandomGenerator random;

    public Bootstrap(Calls calls, RandomGenerator random) {
        this.calls = calls;
        this.random = random;
    }

    /**
     * Founds a cluster, or returns the one that its hosts have. Every host must answer, since a silent one might know that
     * the cluster exists. Of rival commands, the first to reach the host with the lowest name wins, and the others help it.
     */
    public CompletableFuture<ClusterState> found(ClusterState fresh) {
        List<Host> hosts = fresh.getHostsList().stream()
                .sorted(Comparator.comparing(Host::getName))
                .toList();
        return inspectEveryHost(hosts).thenCompose(views -> {
            ClusterState charter = newest(views.values()).orElse(fresh);
            refuseIf(
                    views.values().stream().map(Response::getState).anyMatch(view -> isForeign(view, charter)),
                    "these hosts belong to different clusters");
            if (charter.getFounded()) {
                return install(hosts, charter);
            }
            return calls.askEach(
                            agents(hosts.subList(0, 1)), Request.newBuilder().setInstall(charter), PATIENCE)
                    .thenCompose(first -> {
                        requireAnswers(hosts.subList(0, 1), first);
                        return install(hosts, newest(first.values()).orElseThrow());
                    });
        });
    }

    /**
     * Makes a new cluster of the hosts that answer, after the control group has lost its majority for good. Running it
     * again takes in the hosts that have come back since, unless they have gone on with the old cluster.
     *
     * @param known this host's view
     * @param withoutIssuers as for {@link Charters#recover}
     */
    public CompletableFuture<ClusterState> recover(ClusterState known, Function<ClusterState, Spec> withoutIssuers) {

        List<Host> hosts = known.getHostsList();

        return inspect(everybody(known, Views.holders(known))).thenCompose(views -> {
            List<ClusterState> states =
                    views.values().stream().map(Response::getState).toList();
            Optional<ClusterState> later = states.stream()
                    .filter(view -> Views.isNewer(view, known) || Views.succeeds(view, known))
                    .max(Comparator.comparingLong(ClusterState::getVersion));
            if (later.isPresent()) {
                return recover(later.get(), withoutIssuers);
            }
            List<Host> survivors = hosts.stream()
                    .filter(host -> views.containsKey(Cluster.endpoint(host)))
                    .toList();
            List<Host> stragglers = survivors.stream()
                    .filter(host -> Views.succeeds(
                            known,
                            views.getOrDefault(Cluster.endpoint(host), Response.getDefaultInstance())
                                    .getState()))
                    .toList();
            if (!stragglers.isEmpty()) {
                return requireNoneGoesOn(states, known).thenCompose(_ -> install(stragglers, known));
            }
            refuseIf(
                    states.stream().anyMatch(view -> Views.hasGoneOnWithout(view, known)),
                    "other hosts have recovered already, from a view that lacks this host's changes to the store or its issuers, so it cannot join them. Keep its data. To go on from this host instead, run 'down' on those, and then this again");
            List<Host> own = survivors.stream()
                    .filter(host -> !isForeign(
                            views.getOrDefault(Cluster.endpoint(host), Response.getDefaultInstance())
                                    .getState(),
                            known))
                    .toList();
            return requireNoLeader(known).thenCompose(_ -> {
                Set<String> names = own.stream().map(Host::getName).collect(Collectors.toSet());
                return install(own, Charters.recover(withMarksOf(states, known), names, withoutIssuers, random));
            });
        });
    }

    /** Hands the view to everybody who answers. Those who knew the control group only at addresses that it has left need that. */
    public CompletableFuture<Map<Endpoint, Response>> announce(ClusterState view) {
        return calls.askEach(
                everybody(view, view.getHostsList()), Request.newBuilder().setInstall(view), PATIENCE);
    }

    private static List<Endpoint> everybody(ClusterState view, List<Host> hosts) {
        return Stream.concat(
                        agents(hosts).stream(), view.getNodesList().stream().map(new Cluster(view)::endpoint))
                .toList();
    }

    /** Those who know of later decisions than the recovery did may still be making them. */
    private CompletableFuture<?> requireNoneGoesOn(List<ClusterState> states, ClusterState recovered) {
        Map<Long, ClusterState> ahead = states.stream()
                .filter(view -> Views.succeeds(recovered, view) && Views.isAheadOfRecovery(view, recovered))
                .collect(Collectors.toMap(
                        view -> view.getIdentity().getIncarnation(),
                        view -> view,
                        (one, other) -> Views.isNewer(other, one) ? other : one));
        return CompletableFuture.allOf(
                ahead.values().stream().map(this::requireNoLeader).toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> requireNoLeader(ClusterState known) {
        Request.Builder status = Request.newBuilder()
                .setIncarnation(known.getIdentity().getIncarnation())
                .setStatus(Request.Empty.getDefaultInstance());
        return calls.ask(() -> Contact.BY_VIEW.members(known), status, PATIENCE.multipliedBy(2))
                .thenAccept(answer ->
                        refuseIf(answer.isPresent(), "the control group has a leader, and needs no recovery"));
    }

    /** A member that has survived knows later marks than any view has. */
    private static ClusterState withMarksOf(List<ClusterState> states, ClusterState known) {
        return states.stream()
                .filter(state -> !isForeign(state, known))
                .reduce(
                        known,
                        (merged, state) -> StateMachine.apply(
                                merged,
                                Command.newBuilder()
                                        .setExpectedVersion(known.getVersion())
                                        .putAllMarks(state.getMarksMap())
                                        .build()));
    }

    private CompletableFuture<ClusterState> install(List<Host> hosts, ClusterState view) {
        return calls.askEach(agents(hosts), Request.newBuilder().setInstall(view), PATIENCE)
                .thenApply(answers -> {
                    answers.values()
                            .forEach(answer -> refuseIf(!answer.getRefusal().isEmpty(), "%s", answer.getRefusal()));
                    requireAnswers(hosts, answers);
                    return view;
                });
    }

    /** Fails with {@link NoAnswerException} unless all answer. */
    public CompletableFuture<Map<Endpoint, Response>> inspectEveryHost(List<Host> hosts) {
        return inspect(agents(hosts)).thenApply(views -> {
            requireAnswers(hosts, views);
            return views;
        });
    }

    /** The views of those who answer. */
    public CompletableFuture<Map<Endpoint, Response>> inspect(List<Endpoint> all) {
        return calls.askEach(all, Request.newBuilder().setInspect(Request.Empty.getDefaultInstance()), PATIENCE);
    }

    private static boolean isForeign(ClusterState view, ClusterState own) {
        return view.hasIdentity() && !Views.sameCluster(view.getIdentity(), own.getIdentity());
    }

    private static Optional<ClusterState> newest(Collection<Response> answers) {
        return answers.stream()
                .map(Response::getState)
                .filter(ClusterState::hasIdentity)
                .max(Comparator.comparingLong(ClusterState::getVersion));
    }

    private static List<Endpoint> agents(List<Host> hosts) {
        return hosts.stream().map(Cluster::endpoint).toList();
    }

    private static void requireAnswers(List<Host> hosts, Map<Endpoint, Response> answers) {
        List<String> silent = hosts.stream()
                .filter(host -> !answers.containsKey(Cluster.endpoint(host)))
                .map(Host::getName)
                .toList();
        if (!silent.isEmpty()) {
            throw new NoAnswerException(
                    "hosts %s do not answer; run 'up' there, and then this again".formatted(silent));
        }
    }
}
