package dev.tallowpay.cluster.start;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.layout.Slot;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** Ends a wait for store nodes that say that they cannot use their data folders, once all else that can start has. */
final class FolderProblems {
    private static final Duration ASK_EVERY = Duration.ofSeconds(1);

    /** A replica may see two empty folders for a moment, while another is being rebuilt. */
    private static final int TIMES_TO_BE_SURE = 3;

    private static final int NODES_SHOWN = 6;

    private final Cluster cluster;
    private final List<Slot> stores;

    private long askAt = System.nanoTime() + ASK_EVERY.toNanos();
    private List<NodeStatus> troubled = List.of();
    private int timesStuck;

    FolderProblems(Cluster cluster, List<Slot> nodes) {
        this.cluster = cluster;
        stores = nodes.stream().filter(Slot::isReplica).toList();
    }

    /** One refused folder does not stop a shard. Two do, and so does any other problem. */
    void failIfAShardIsStuck() {
        if (System.nanoTime() - askAt < 0) {
            return;
        }
        troubled = cluster.status(stores).stream()
                .filter(node -> node.problem().isPresent())
                .toList();
        askAt = System.nanoTime() + ASK_EVERY.toNanos();
        long groups =
                troubled.stream().map(node -> node.slot().group()).distinct().count();
        boolean stuck = groups < troubled.size() || !troubled.stream().allMatch(NodeStatus::refusesItsFolder);
        timesStuck = stuck ? timesStuck + 1 : 0;
        if (timesStuck >= TIMES_TO_BE_SURE) {
            throw new ClusterException("a shard cannot start; the nodes are left running" + lastSeen());
        }
    }

    /** For the nodes that are not ready, once every shard takes writes. */
    void failIfAllHaveOne(List<Slot> waiting) {
        if (troubled.stream()
                .filter(NodeStatus::refusesItsFolder)
                .map(NodeStatus::slot)
                .toList()
                .containsAll(waiting)) {
            throw new ClusterException("the cluster takes writes, but with a replica missing" + lastSeen());
        }
    }

    /** A line for each node, each after a line break. */
    String lastSeen() {
        return troubled.stream()
                .limit(NODES_SHOWN)
                .map(node -> "\n" + node.slot().name() + ": " + node.problem().orElseThrow())
                .collect(Collectors.joining());
    }
}
