package dev.tallowpay.control.leader;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Evens out the store groups' preferred leaders over the hosts. A group falls back by itself while its own is down. */
final class LeaderSpread {
    private final Draft draft;

    /** By host, the replicas of the groups that it is to lead. */
    private final Map<String, List<List<Node>>> led = new TreeMap<>();

    private LeaderSpread(Draft draft) {
        this.draft = draft;
        for (Group group : draft.storeGroups(any -> any.getStage() == Group.Stage.SERVING)) {
            List<Node> holders = draft.holders(group.getId());
            led.computeIfAbsent(holders.get(group.getPreferredSeat()).getHost(), _ -> new ArrayList<>())
                    .add(holders);
        }
    }

    /** Each change takes a leader off a drained host or lowers the sum of the counts' squares, so this comes to an end. */
    static void improve(Draft draft) {
        LeaderSpread spread = new LeaderSpread(draft);
        for (String host : spread.led.keySet()) {
            boolean drained = draft.host(host).orElseThrow().getDrained();
            int atMost = drained ? Integer.MAX_VALUE : spread.ledBy(host).size() - 2;
            if (spread.relieve(host, atMost, new HashSet<>(Set.of(host)))) {
                return;
            }
        }
    }

    /** Passes one of the host's leaders to a host that has at most so many, or to one that can pass another on. */
    private boolean relieve(String host, int atMost, Set<String> tried) {
        List<Node> heirs = ledBy(host).stream()
                .flatMap(List::stream)
                .filter(holder -> holder.getStage() == Node.Stage.SERVING && !draft.isDrained(holder))
                .sorted(Comparator.comparingInt(
                        holder -> ledBy(holder.getHost()).size()))
                .toList();
        for (Node heir : heirs) {
            if (tried.add(heir.getHost())
                    && (ledBy(heir.getHost()).size() <= atMost || relieve(heir.getHost(), atMost, tried))) {
                draft.put(draft.groupOf(heir).toBuilder()
                        .setPreferredSeat(heir.getSeat().getNumber()));
                draft.because(
                        "%s is to lead store group %s",
                        Cluster.name(heir), heir.getSeat().getGroup());
                return true;
            }
        }
        return false;
    }

    private List<List<Node>> ledBy(String host) {
        return led.getOrDefault(host, List.of());
    }
}
