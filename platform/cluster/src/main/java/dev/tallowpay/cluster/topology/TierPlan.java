package dev.tallowpay.cluster.topology;

import java.time.Duration;
import java.util.List;

/**
 * A tier's size and the settings of its nodes.
 *
 * @param nodes how many nodes {@code up} starts
 * @param spare further slots, which peers know of but which run only when started by name
 * @param retryShare retries that the tier takes for each first attempt
 * @param turnPause the least time between a loop's busy turns; one that is short of CPU takes up to 0.5 ms by itself
 * @param cpus the CPUs that the tier's nodes are confined to, or empty for all
 * @param jvmFlags added after the standard ones
 */
public record TierPlan(
        int nodes,
        int spare,
        int heapMib,
        double retryShare,
        Duration turnPause,
        List<Integer> cpus,
        List<String> jvmFlags) {

    public int slots() {
        return nodes + spare;
    }

    public TierPlan withNodes(int nodes, int spare) {
        return new TierPlan(nodes, spare, heapMib, retryShare, turnPause, cpus, jvmFlags);
    }

    public TierPlan withRetryShare(double retryShare) {
        return new TierPlan(nodes, spare, heapMib, retryShare, turnPause, cpus, jvmFlags);
    }
}
