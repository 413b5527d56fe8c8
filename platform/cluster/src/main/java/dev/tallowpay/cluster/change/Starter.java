package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.node.map.Posting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Keeps the processes of a change running on this machine, until it is plain that one cannot. */
final class Starter {
    private static final int MOST_LAUNCHES = 4;

    private final Cluster cluster;
    private final Consumer<String> progress;
    private final Map<String, Integer> launches = new HashMap<>();

    Starter(Cluster cluster, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
    }

    /** Launches those that are this machine's and do not run. An earlier process of the name is stopped first. */
    void start(List<Posting> nodes) {
        List<Slot> stopped = cluster.localSlots().stream()
                .filter(slot -> nodes.contains(slot.posting()) && !cluster.runs(slot))
                .toList();
        if (stopped.isEmpty()) {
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
    }
}
