package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.harness.faults.Fleet;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Counts the elections of this machine's store groups, handovers included, by how far their terms rise. */
final class ElectionWatch {
    static final Duration PERIOD = Duration.ofSeconds(2);

    private final Fleet fleet;
    private final Map<Integer, Long> firstTerms = new HashMap<>();
    private final Map<Integer, Long> terms = new HashMap<>();

    ElectionWatch(Fleet fleet) {
        this.fleet = fleet;
    }

    synchronized void sample() {
        for (NodeStatus replica : fleet.cluster()
                .status(fleet.cluster().localSlots().stream()
                        .filter(Slot::isReplica)
                        .toList())) {
            if (replica.facts().has("term")) {
                terms.merge(replica.slot().group(), replica.facts().get("term").asLong(), Math::max);
            }
        }
        terms.forEach(firstTerms::putIfAbsent);
    }

    /** NaN if no replica has answered. */
    synchronized double elections() {
        return terms.isEmpty() ? Double.NaN : sum(terms) - sum(firstTerms);
    }

    private static double sum(Map<Integer, Long> byGroup) {
        return byGroup.values().stream().mapToDouble(Long::doubleValue).sum();
    }
}
