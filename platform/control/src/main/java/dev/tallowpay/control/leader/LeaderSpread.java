package dev.tallowpay.control.leader;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Evens out the store groups' preferred leaders over the hosts. A group falls back by itself while its own is down. */
final class LeaderSpread {
    private LeaderSpread() {}

    /** Each change lowers the sum of the counts' squares, so this comes to an end. */
    static void improve(Draft draft) {
        List<Group> groups = draft.storeGroups(group -> group.getStage() == Group.Stage.SERVING);
        Map<String, Integer> leaders = new HashMap<>();
        groups.forEach(group -> leaders.merge(preferred(draft, group).getHost(), 1, Integer::sum));
        for (Group group : groups) {
            int there = leaders.getOrDefault(preferred(draft, group).getHost(), 0);
            for (Node holder : draft.holders(group.getId())) {
                if (holder.getStage() == Node.Stage.SERVING && leaders.getOrDefault(holder.getHost(), 0) + 1 < there) {
                    draft.put(
                            group.toBuilder().setPreferredSeat(holder.getSeat().getNumber()));
                    draft.because("%s is to lead store group %s", Cluster.name(holder), group.getId());
                    return;
                }
            }
        }
    }

    private static Node preferred(Cluster cluster, Group group) {
        return cluster.holders(group.getId()).get(group.getPreferredSeat());
    }
}
