package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.cluster.NodeStatus;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.node.map.Posting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Keeps the processes of a change running on this machine, until it is plain that one cannot. */
final class Starter {
    private static final int MOST_LAUNCHES = 4;

    /** A JVM that starts takes more than a core, and a machine that is serving has few to spare. */
    private static final int AT_ONCE = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);

    private static final Duration LONGEST_START = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Consumer<String> progress;
    private final Map<String, Integer> launches = new HashMap<>();
    private List<Slot> latest = List.of();
    private long launchedAt;

    Starter(Cluster cluster, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
    }

    /** Launches the next few that are this machine's and do not run. An earlier process of the name is stopped first. */
    void start(List<Posting> nodes) {
        List<Slot> stopped = cluster.localSlots().stream()
                .filter(slot -> nodes.contains(slot.posting()) && !cluster.runs(slot))
                .limit(AT_ONCE)
                .toList();
        if (stopped.isEmpty() || latestAreStarting()) {
            return;
        }
        for (Slot slot : stopped) {
            if (launches.merge(slot.name(), 1, Integer::sum) > MOST_LAUNCHES) {
                throw new ClusterException(slot.name() + " keeps exiting. " + cluster.logTail(slot));
            }
        }
        progress.accept(
                "Starting " + Patience.names(stopped.stream().map(Slot::posting).toList()));
        cluster.stop(stopped);
        cluster.start(stopped);
        latest = stopped;
        launchedAt = System.nanoTime();
    }

    private boolean latestAreStarting() {
        return !latest.isEmpty()
                && System.nanoTime() - launchedAt < LONGEST_START.toNanos()
                && cluster.status(latest).stream().anyMatch(node -> node.state() == NodeStatus.State.SILENT);
    }
}
