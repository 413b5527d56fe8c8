package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.rpc.Tier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A folder's topology.yaml. A host that was left out of a change has only heard of it, so its file still has the old
 * shape, and what the user has not touched there is no wish to go back.
 *
 * @param before what the file said when it was last put in force
 */
record TopologyEdit(Topology before, Topology file, ClusterMap map) {
    Topology wanted() {
        return file.hasShapeOf(before) ? current() : file;
    }

    /** The tiers and hosts that the edit has left alone, and that would be changed back all the same. */
    List<String> undone() {
        Map<String, Object> old = parts(before);
        Map<String, Object> now = parts(current());
        Map<String, Object> next = parts(wanted());
        return Stream.concat(old.keySet().stream(), now.keySet().stream())
                .distinct()
                .filter(part ->
                        Objects.equals(next.get(part), old.get(part)) && !Objects.equals(next.get(part), now.get(part)))
                .sorted()
                .toList();
    }

    private Topology current() {
        return new Layout(map, file).intendedTopology();
    }

    private static Map<String, Object> parts(Topology topology) {
        Map<String, Object> parts = new HashMap<>();
        for (Tier tier : Tier.values()) {
            TierPlan plan = topology.tier(tier);
            parts.put("the number of " + tier.label() + " nodes", List.of(plan.nodes(), plan.spare()));
        }
        topology.hosts().forEach(host -> parts.put("host " + host.name(), host));
        return parts;
    }
}
