package dev.tallowpay.cluster.agent;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.certificates.Certificates;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.launch.JvmCommand;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.process.StopMarks;
import dev.tallowpay.control.node.Launcher;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.store.StoreRole;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Carries out what the hosts' agents ask for. They would start any node that they have not seen running, but one that has exited
 * is left to the operator unless the topology says {@code restart}, and so are those that the cluster began with.
 */
final class Supervision {
    /** A JVM that starts takes more than a core, and a machine that is serving has few to spare. */
    private static final int AT_ONCE = Math.max(1, JvmCommand.cores() / 8);

    private static final Duration LONGEST_START = Duration.ofSeconds(5);

    private final Folder folder;
    private final Processes processes;
    private final Set<Integer> asked = ConcurrentHashMap.newKeySet();
    private final Set<Integer> stopping = ConcurrentHashMap.newKeySet();

    /** Stopped from here, as after a recovery, and so to be started again. */
    private final Set<Integer> interrupted = ConcurrentHashMap.newKeySet();

    private volatile Set<Integer> running;
    private volatile Map<Integer, Node> nodes = Map.of();
    private volatile boolean playsSeveralHosts;
    private List<Slot> latest = List.of();
    private long launchedAt;

    Supervision(Cluster cluster) {
        folder = cluster.folder();
        processes = new Processes(folder);
        running = processes.runningIds();
    }

    /** Call before the agent of a new host starts. */
    void plays(int hosts) {
        playsSeveralHosts = hosts > 1;
    }

    /** Its methods are called on the thread of that host's agent. */
    Launcher launcherFor(String host) {
        return new Launcher() {
            @Override
            public Set<Integer> running() {
                return nodes.values().stream()
                        .filter(node -> node.getHost().equals(host))
                        .map(Node::getId)
                        .filter(running::contains)
                        .collect(Collectors.toSet());
            }

            @Override
            public Set<Integer> runningNow() {
                look();
                return running();
            }

            @Override
            public int newestFormat() {
                return StoreRole.NEWEST_FORMAT;
            }

            @Override
            public boolean sharesDirectory() {
                return playsSeveralHosts;
            }

            @Override
            public void start(Node node, ClusterState view) {
                asked.add(node.getId());
            }

            @Override
            public void stop(int node) {
                interrupted.add(node);
                end(node);
            }
        };
    }

    /** One at a time, so that an earlier look never replaces a later one. */
    private synchronized void look() {
        running = processes.runningIds();
    }

    boolean isIdle() {
        return stopping.isEmpty();
    }

    /** Stops the nodes that have become spares or have gone, with their host or not. */
    void follow(Cluster cluster) {
        Map<Integer, Node> before = nodes;
        nodes = cluster.view().getNodesList().stream().collect(Collectors.toMap(Node::getId, node -> node));
        look();
        for (int id : running) {
            if (!nodes.containsKey(id)
                    ? id < cluster.view().getNextId()
                    : shouldRun(before.get(id)) && !shouldRun(nodes.get(id))) {
                end(id);
            }
        }
    }

    /** Only a replica can tell that the data which it was left is of another history. */
    void clearRefusedFolders(Cluster cluster) {
        List<Slot> successors = nodes.values().stream()
                .filter(node ->
                        node.getStage() == Node.Stage.STARTING && node.hasSeat() && node.getId() >= firstAdded())
                .flatMap(node -> cluster.localSlots().stream().filter(slot -> slot.id() == node.getId()))
                .toList();
        cluster.status(successors).stream()
                .filter(NodeStatus::refusesItsFolder)
                .map(NodeStatus::slot)
                .forEach(new Launching(cluster)::restartEmpty);
    }

    void work(Cluster cluster) {
        if (cluster.topology().resilience().restart() || !asked.isEmpty()) {
            look();
        }
        if (asked.isEmpty()) {
            return;
        }
        List<Daemon> next = next(cluster);
        if (!next.isEmpty()) {
            List<Integer> ids = next.stream().map(Daemon::id).toList();
            if (cluster.topology().tls()) {
                folder.whileLocked(() -> Certificates.provide(folder, cluster.topology()));
            }
            latest = new Launching(cluster)
                    .launchUnlessHeld(daemon -> ids.contains(daemon.id())).stream()
                            .filter(Slot.class::isInstance)
                            .map(Slot.class::cast)
                            .toList();
            launchedAt = System.nanoTime();
            asked.removeAll(ids);
            interrupted.removeAll(ids);
            look();
        }
    }

    /** Standbys have nothing to compile, so they need not take turns. */
    private List<Daemon> next(Cluster cluster) {
        List<Daemon> due = due(cluster).stream()
                .filter(daemon -> NodeConfigs.wasLaunched(folder, daemon) || stopping.isEmpty())
                .toList();
        List<Daemon> warm = List.copyOf(new Launching(cluster).withStandbys(due));
        return !warm.isEmpty() || latestAreStarting(cluster)
                ? warm
                : due.stream().limit(AT_ONCE).toList();
    }

    /** Forgets what is asked for in vain, but not a node from a view that the folder has yet to follow. */
    private List<Daemon> due(Cluster cluster) {
        Set<Integer> considered = new HashSet<>(asked);
        int firstAdded = firstAdded();
        List<Daemon> due = cluster.localDaemons().stream()
                .filter(daemon -> considered.contains(daemon.id())
                        && !running.contains(daemon.id())
                        && !new StopMarks(folder).has(daemon))
                .filter(daemon -> NodeConfigs.wasLaunched(folder, daemon)
                        ? cluster.topology().resilience().restart() || interrupted.contains(daemon.id())
                        : daemon.id() >= firstAdded)
                .toList();
        due.forEach(daemon -> considered.remove(daemon.id()));
        considered.stream().filter(id -> id < cluster.view().getNextId()).forEach(asked::remove);
        return due;
    }

    /** The lowest id that the cluster did not begin with. */
    private int firstAdded() {
        return folder.view().plan().map(ClusterState::getNextId).orElse(0);
    }

    private boolean latestAreStarting(Cluster cluster) {
        return System.nanoTime() - launchedAt < LONGEST_START.toNanos()
                && cluster.status(latest).stream().anyMatch(node -> node.state() == NodeStatus.State.SILENT);
    }

    /** A replica that is declared lost may be frozen, and its successor waits for its folder. */
    private void end(int id) {
        Node node = nodes.get(id);
        if (stopping.add(id)) {
            Thread.ofVirtual().start(() -> {
                try {
                    if (node != null && node.getStage() == Node.Stage.LOST) {
                        processes.kill(id);
                    } else {
                        processes.terminate(id);
                    }
                    look();
                } finally {
                    stopping.remove(id);
                }
            });
        }
    }

    private static boolean shouldRun(@Nullable Node node) {
        return node != null && dev.tallowpay.control.state.Cluster.shouldRun(node);
    }
}
