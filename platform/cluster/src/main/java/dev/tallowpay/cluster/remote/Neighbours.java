package dev.tallowpay.cluster.remote;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Layout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.rpc.ConsoleClient;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/** Asks running processes for their views. It takes no leader, so a folder that has missed changes catches up from anybody. */
public record Neighbours(Cluster cluster) {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration AGENTS_PATIENCE = Duration.ofSeconds(5);
    private static final int MOST_HOSTS = 12;

    /** @param difference what keeps it from talking to this folder; empty if nothing does */
    private record Greeting(Daemon daemon, String difference) {}

    private interface Dial {
        ConsoleClient connect() throws IOException;
    }

    /** Cheap while an agent runs here, since that keeps the folder current. */
    public void catchUp() {
        cluster.reload();
        if (!cluster.agentRuns()) {
            refresh();
        }
    }

    /** Takes up the newest view that anybody has. Returns whether any process of this cluster answered. */
    public boolean refresh() {
        return learnFrom(viewsOf(greet()));
    }

    /** The same, but throws if all who answer are strangers. One wrong host must not keep the others from starting. */
    public boolean requireFit() {
        List<Greeting> greetings = greet();
        Map<Daemon, ClusterState> views = viewsOf(greetings);
        boolean heard = learnFrom(views);
        if (!heard
                && (greetings.stream()
                                .noneMatch(greeting -> greeting.difference().isEmpty())
                        || !views.isEmpty())) {
            describe(greetings, views).stream().findFirst().ifPresent(difference -> {
                throw new InputException(cluster.dir() + " does not fit the nodes that are running: " + difference);
            });
        }
        return heard;
    }

    /** Of the first few hosts, the names of those that run a process of this very cluster. */
    public Set<String> runningHosts() {
        return viewsOf(greet()).entrySet().stream()
                .filter(heard -> isOwn(heard.getValue()))
                .map(heard -> heard.getKey().host().name())
                .collect(Collectors.toSet());
    }

    /** A line for each host that cannot work with this folder. */
    public List<String> differences() {
        List<Greeting> greetings = greet();
        return describe(greetings, viewsOf(greetings));
    }

    /** A line for each host, past ones included, whose agent runs with other secrets than this folder's. */
    public List<String> strangers() {
        Consoles consoles = new Consoles(cluster);
        return Consoles.each(
                        Views.holders(cluster.view()),
                        host -> difference(() -> consoles.connectToAgent(host, AGENTS_PATIENCE))
                                .filter(difference -> !difference.isEmpty())
                                .map(difference ->
                                        "host %s runs with another %s".formatted(host.getName(), difference)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private boolean learnFrom(Map<Daemon, ClusterState> views) {
        Optional<ClusterState> newest =
                views.values().stream().filter(this::isOwn).max(Comparator.comparingLong(ClusterState::getVersion));
        newest.ifPresent(cluster::learn);
        return newest.isPresent();
    }

    private boolean isOwn(ClusterState view) {
        return !cluster.view().hasIdentity()
                || Views.sameCluster(view.getIdentity(), cluster.view().getIdentity());
    }

    private List<String> describe(List<Greeting> greetings, Map<Daemon, ClusterState> views) {
        Map<String, String> byHost = new TreeMap<>();
        greetings.stream()
                .filter(greeting -> !greeting.difference().isEmpty())
                .forEach(greeting -> byHost.put(
                        greeting.daemon().host().name(),
                        "runs with another %s. Copy the right one to the host that lacks it"
                                .formatted(greeting.difference())));
        views.forEach((daemon, view) -> {
            if (!isOwn(view)) {
                byHost.put(daemon.host().name(), estrangement(view));
            }
        });
        return byHost.entrySet().stream()
                .map(host -> "host " + host.getKey() + " " + host.getValue())
                .toList();
    }

    private String estrangement(ClusterState view) {
        return view.getIdentity().getCluster() == cluster.view().getIdentity().getCluster()
                ? "is on the other side of a recovery. Run 'recover' on the host that missed it"
                : "belongs to another cluster. On the host that is to join the other, run 'down', and start from a copy of the other's folder without its data";
    }

    private List<Greeting> greet() {
        List<Daemon> contacts = contacts();
        if (contacts.isEmpty()) {
            return List.of();
        }
        Consoles consoles = new Consoles(cluster);
        return Consoles.each(contacts, daemon -> greet(consoles, daemon)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<Greeting> greet(Consoles consoles, Daemon daemon) {
        return difference(() -> consoles.connect(daemon, PATIENCE)).map(difference -> new Greeting(daemon, difference));
    }

    /** As in a {@link Greeting}, if there is an answer. */
    private static Optional<String> difference(Dial dial) {
        try {
            dial.connect().close();
            return Optional.of("");
        } catch (ConsoleClient.StrangerException e) {
            return Optional.of("link.key");
        } catch (IOException e) {
            boolean untrusted = e instanceof SSLException && e.getCause() instanceof CertificateException;
            return untrusted ? Optional.of("certificate authority") : Optional.empty();
        }
    }

    /** The control group, and of the first few hosts the agent and one node. */
    private List<Daemon> contacts() {
        Layout layout = cluster.layout();
        Map<Host, Slot> nodes = new LinkedHashMap<>();
        cluster.slots().stream().filter(Slot::startsWithCluster).forEach(slot -> nodes.put(slot.host(), slot));
        // On loopback, a folder that has run nothing has the addresses of hosts that other folders play.
        boolean onlooker = layout.hosts().size() > 1 && !cluster.folder().hasRunNodes();
        return Stream.of(layout.members(), layout.agents(), nodes.values())
                .<Daemon>flatMap(some -> some.stream().limit(MOST_HOSTS))
                .filter(daemon -> onlooker
                        || !cluster.isLocal(daemon)
                        || cluster.pid(daemon).isPresent())
                .toList();
    }

    private Map<Daemon, ClusterState> viewsOf(List<Greeting> greetings) {
        List<Daemon> friends = greetings.stream()
                .filter(greeting -> greeting.difference().isEmpty())
                .map(Greeting::daemon)
                .toList();
        Map<Daemon, ClusterState> views = new LinkedHashMap<>();
        if (!friends.isEmpty()) {
            try (ControlSession session = new ControlSession(cluster)) {
                Map<Endpoint, Response> answers = session.bootstrap(bootstrap ->
                        bootstrap.inspect(friends.stream().map(Daemon::endpoint).toList()));
                for (Daemon friend : friends) {
                    Optional.ofNullable(answers.get(friend.endpoint()))
                            .map(Response::getState)
                            .filter(ClusterState::hasIdentity)
                            .ifPresent(view -> views.put(friend, view));
                }
            }
        }
        return views;
    }
}
