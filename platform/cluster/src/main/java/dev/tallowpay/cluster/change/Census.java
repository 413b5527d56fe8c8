package dev.tallowpay.cluster.change;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What some nodes, on any hosts, said of themselves at one time. */
public final class Census {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Map<Posting, JsonNode> answers = new LinkedHashMap<>();

    Census(Cluster cluster, Consoles consoles, List<Posting> nodes) {
        List<JsonNode> facts = Consoles.each(nodes, node -> {
            try {
                return consoles.ask(cluster.slot(node), PATIENCE, "status");
            } catch (IOException silent) {
                return MissingNode.getInstance();
            }
        });
        IntStream.range(0, nodes.size()).forEach(index -> answers.put(nodes.get(index), facts.get(index)));
    }

    public static Census ofStores(Cluster cluster) {
        return new Census(
                cluster,
                new Consoles(cluster),
                cluster.map().postings().stream()
                        .filter(node -> node.tier() == Tier.STORE && node.stage() != Stage.PLANNED)
                        .toList());
    }

    /** The command for when groups wait for replicas that do not answer, and would serve without them. */
    public Optional<String> remedy(Path dir) {
        List<String> lost = answers.keySet().stream()
                .map(Posting::group)
                .distinct()
                .flatMap(group -> soleObstacle(group).stream())
                .toList();
        return lost.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "Service waits for %s. Start what is missing or, if it is lost, run:%n  tallowpay replace --dir %s %s"
                                .formatted(String.join(", ", lost), dir, String.join(" ", lost)));
    }

    JsonNode facts(Posting node) {
        return answers.getOrDefault(node, MissingNode.getInstance());
    }

    boolean answers(Posting node) {
        return !facts(node).isMissingNode();
    }

    boolean ready(Posting node) {
        JsonNode facts = facts(node);
        return facts.path("state").asText().equals("ready")
                && facts.path("generation").asInt() == node.generation();
    }

    boolean hasLeader(int group) {
        return replicas(group)
                .map(this::facts)
                .anyMatch(facts -> facts.path("role").asText().equals("leader"));
    }

    /** In a few words, for a node that is not ready. */
    String describe(Posting node) {
        JsonNode facts = facts(node);
        String doing = !answers(node)
                ? "not up"
                : facts.path("problem")
                        .asText(facts.path("fetching_snapshot").asBoolean() ? "copying its data" : "starting");
        return "%s on %s (%s)".formatted(node.name(), node.host(), doing);
    }

    /** Whether some replica is busy with a copy, which takes as long as there is data. */
    boolean copying() {
        return answers.values().stream()
                .anyMatch(facts -> facts.path("fetching_snapshot").asBoolean());
    }

    private Optional<String> soleObstacle(int group) {
        Set<String> answering =
                replicas(group).filter(this::answers).map(Posting::name).collect(Collectors.toSet());
        List<String> awaited = replicas(group)
                .flatMap(replica -> facts(replica).path("awaits").valueStream())
                .map(JsonNode::asText)
                .filter(name -> !answering.contains(name))
                .distinct()
                .toList();
        return awaited.size() == 1 && !hasLeader(group) ? Optional.of(awaited.getFirst()) : Optional.empty();
    }

    private Stream<Posting> replicas(int group) {
        return answers.keySet().stream().filter(node -> node.tier() == Tier.STORE && node.group() == group);
    }
}
