package dev.tallowpay.control.node;

import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.plan.MapImport;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Timing;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Tier;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Runs on each host, and starts and stops the nodes that the view gives it. They do not depend on it once they run. It is
 * also how a command founds or recovers a cluster, which is the only way that a host comes by a new identity.
 */
public final class HostAgent {
    private static final long FIRST_BACK_OFF_NANOS = Duration.ofSeconds(1).toNanos();

    /** A node that has run for twice this long starts over with the first back-off. */
    private static final long MAX_BACK_OFF_NANOS = Duration.ofSeconds(30).toNanos();

    private record Start(long at, long backOffNanos) {}

    private final Environment env;
    private final Contact contact;
    private final String name;
    private final ViewCache cache;
    private final Launcher launcher;
    private final Heartbeats heartbeats;
    private final Map<Integer, Start> starts = new HashMap<>();
    private final Set<Integer> held = new HashSet<>();
    /** Spares that have been started by name. */
    private final Set<Integer> called = new HashSet<>();
    /** When each running node was first seen to have no place. */
    private final Map<Integer, Long> removedAt = new HashMap<>();
    /** Nodes that run with the identity from before a recovery. */
    private final Set<Integer> outdated = new TreeSet<>();

    public HostAgent(Environment env, Contact contact, String name, ViewCache cache, Launcher launcher) {
        this.env = env;
        this.contact = contact;
        this.name = name;
        this.cache = cache;
        this.launcher = launcher;
        heartbeats = new Heartbeats(env, contact, cache);
    }

    /** Call at least ten times a second. */
    public void tick() {
        if (heartbeats.isDue()) {
            heartbeats.send(Heartbeat.newBuilder()
                    .setHost(name)
                    .setReady(true)
                    .setNewestFormat(launcher.newestFormat())
                    .setSharesDirectory(launcher.sharesDirectory()));
            supervise();
            offerImportedCharter();
        }
    }

    /** A host that is upgraded late listens on its nodes' ports. It can ask no node, since none runs before the founding. */
    private void offerImportedCharter() {
        if (MapImport.isCharter(cache.view())) {
            Cluster cluster = new Cluster(cache.view());
            Envelope.Builder offer =
                    Envelope.newBuilder().setRequest(Request.newBuilder().setInstall(cache.view()));
            for (Node member : cluster.nodes(Tier.CONTROL)) {
                cluster.nodes(node -> node.getTier() != Tier.CONTROL
                                && node.getHost().equals(member.getHost())
                                && !node.getHost().equals(name))
                        .forEach(node -> env.send(contact.endpoint(cluster, node), offer));
            }
        }
    }

    public void receive(Envelope envelope) {
        long version = cache.view().getVersion();
        heartbeats.receive(envelope);
        if (envelope.getRequest().hasInstall()) {
            heartbeats.respond(envelope, install(envelope.getRequest().getInstall()));
        }
        if (cache.view().getVersion() != version) {
            supervise();
        }
    }

    /** Leaves the node down once it exits, as an operator's {@code stop} and a drill's fault must. */
    public void hold(int node) {
        held.add(node);
    }

    /** Has the node started as soon as it is not running, even if it is held or a spare. */
    public void start(int node) {
        called.add(node);
        held.remove(node);
        starts.remove(node);
    }

    /** Why the control group does not take this host, or an empty string. */
    public String refusal() {
        return heartbeats.refusal();
    }

    private String install(ClusterState offered) {
        if (Views.succeeds(offered, cache.view())) {
            outdated.addAll(launcher.runningNow());
            starts.clear();
        }
        cache.install(offered);
        if (!Views.sameCluster(cache.view().getIdentity(), offered.getIdentity())) {
            return "host %s belongs to another cluster".formatted(name);
        }
        return cache.isSaved() ? "" : "host %s cannot write to its disk".formatted(name);
    }

    private void supervise() {
        Cluster cluster = new Cluster(cache.view());
        Set<Integer> running = launcher.running();
        outdated.retainAll(running);
        List<Integer> unwanted = running.stream()
                .filter(id -> outdated.contains(id) || isRemoved(cluster, id))
                .toList();
        removedAt.keySet().retainAll(unwanted);
        unwanted.stream().filter(id -> hasHadNotice(cluster, id)).forEach(launcher::stop);
        starts.keySet().removeIf(id -> isRemoved(cluster, id));
        // A successor may need the ports or the folder of a node that is stopping.
        if (unwanted.isEmpty() && isWhereTheViewSays(cluster)) {
            cluster.nodes(node -> node.getHost().equals(name)
                            && (Cluster.shouldRun(node) || (node.getSpare() && called.contains(node.getId())))
                            && (cache.view().getFounded() || node.getTier() == Tier.CONTROL))
                    .forEach(node -> keepRunning(node, running.contains(node.getId())));
        }
    }

    /** One that was taken out of service still has callers for a moment. One that is lost or outdated has none. */
    private boolean hasHadNotice(Cluster cluster, int id) {
        return outdated.contains(id)
                || cluster.node(id).isPresent()
                || env.now() - removedAt.computeIfAbsent(id, _ -> env.now()) >= Timing.NOTICE_NANOS;
    }

    /** A node may have been started from a newer view than this. */
    private static boolean isRemoved(Cluster cluster, int id) {
        return cluster.node(id)
                .map(node -> node.getStage() == Node.Stage.LOST)
                .orElse(id < cluster.state().getNextId());
    }

    /** A copy of a host starts nothing, unless the control group lets it take the original's place. */
    private boolean isWhereTheViewSays(Cluster cluster) {
        return cluster.host(name)
                .filter(host -> contact.address(host).equals(env.self().getAddress()))
                .isPresent();
    }

    private void keepRunning(Node node, boolean runs) {
        Start last = starts.get(node.getId());
        if (runs) {
            starts.putIfAbsent(node.getId(), new Start(env.now(), FIRST_BACK_OFF_NANOS));
        } else if (!held.contains(node.getId()) && (last == null || isRestartDue(last))) {
            long backOff = last == null || env.now() - last.at() > 2 * MAX_BACK_OFF_NANOS
                    ? FIRST_BACK_OFF_NANOS
                    : Math.min(2 * last.backOffNanos(), MAX_BACK_OFF_NANOS);
            starts.put(node.getId(), new Start(env.now(), backOff));
            launcher.start(node, cache.view());
        }
    }

    private boolean isRestartDue(Start last) {
        return cache.view().getSpec().getRestart() && env.now() - last.at() >= last.backOffNanos();
    }
}
