package dev.tallowpay.cluster.remote;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Slot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the store's replicas, on all hosts, said of themselves at one time. */
public final class Census {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final List<Slot> replicas;
    private final Map<Slot, JsonNode> answers;

    public Census(Cluster cluster) {
        replicas = cluster.layout().allSlots().stream().filter(Slot::isReplica).toList();
        answers = new Consoles(cluster).askAll(replicas, PATIENCE, "status");
    }

    /** Of each group without a leader, the replicas that it waits for, if it could serve without them. */
    public List<String> awaited() {
        return replicas.stream()
                .collect(Collectors.groupingBy(Slot::group, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(group -> awaited(group).stream())
                .toList();
    }

    /** Whether data is being copied to a disk that takes it, which takes as long as there is data. */
    public boolean copying() {
        return answers.values().stream()
                .anyMatch(facts -> facts.path("fetching_snapshot").asBoolean()
                        && !facts.path("disk_failing").asBoolean());
    }

    /** Throws if a group is known to have lost history, for it then neither gives slots nor takes any. */
    public void requireHistory() {
        answers.forEach((replica, facts) -> {
            if (facts.has("history_lost")) {
                throw new InputException(
                        "store group %s has lost history, so no slots can move: %s. Put its newest data back or run 'accept-loss', and then 'apply'"
                                .formatted(
                                        replica.group(),
                                        facts.get("history_lost").asText()));
            }
        });
    }

    private List<String> awaited(List<Slot> group) {
        List<JsonNode> said = group.stream()
                .flatMap(replica -> Stream.ofNullable(answers.get(replica)))
                .toList();
        List<String> answering =
                group.stream().filter(answers::containsKey).map(Slot::name).toList();
        List<String> missing = said.stream()
                .flatMap(facts -> facts.path("awaits").valueStream())
                .map(JsonNode::asText)
                .filter(name -> !answering.contains(name))
                .distinct()
                .toList();
        return said.stream().noneMatch(NodeStatus::leads) && missing.size() <= said.size() ? missing : List.of();
    }
}
