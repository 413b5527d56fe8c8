package dev.tallowpay.cluster.change;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.cluster.Directory;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What some nodes, on any hosts, said of themselves at one time. */
public final class Census {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** One of the processes that a seat has had. */
    record Holder(String name, int generation) {
        static Holder of(Posting replica) {
            return new Holder(replica.name(), replica.generation());
        }

        static Holder parse(JsonNode label) {
            String[] parts = label.asText().split("@", -1);
            return new Holder(parts[0], Integer.parseInt(parts[1]));
        }

        String label() {
            return name + "@" + generation;
        }

        boolean hasSeatOf(Posting replica) {
            return name.equals(replica.name());
        }
    }

    private final Map<Posting, JsonNode> answers;

    Census(Map<Posting, JsonNode> answers) {
        this.answers = answers;
    }

    Census(Cluster cluster, Consoles consoles, List<Posting> nodes) {
        this(new LinkedHashMap<>());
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

    /** What to do if the hosts' maps clash, or groups wait for replicas that are not there and would serve without them. */
    public Optional<String> remedy(Path dir) {
        Directory directory = new Directory(Cluster.open(dir));
        List<String> lost = soleObstacles();
        Optional<String> rivalry = directory.rivalry();
        if (rivalry.isPresent() || lost.isEmpty()) {
            return rivalry;
        }
        List<String> doubts = answers.keySet().stream()
                .filter(node -> lost.contains(node.name()))
                .flatMap(node -> secondLoss(node).stream())
                .distinct()
                .toList();
        String replace = !doubts.isEmpty()
                ? "%s. To give those writes up, run:%n  tallowpay replace --dir %s %s --accept-loss"
                        .formatted(String.join(". ", doubts), dir, String.join(" ", lost))
                : ("Start what is missing if you can: going on without it loses writes if another replica's disk is"
                                + " an old copy. If it is lost, or an earlier 'replace' did not finish, run:%n"
                                + "  tallowpay replace --dir %s %s")
                        .formatted(dir, String.join(" ", lost));
        return Optional.of("Service waits for " + String.join(", ", lost) + ". "
                + directory.lackOfMajority().orElse(replace));
    }

    List<String> soleObstacles() {
        return answers.keySet().stream()
                .map(Posting::group)
                .distinct()
                .flatMap(group -> soleObstacle(group).stream())
                .toList();
    }

    JsonNode facts(Posting node) {
        return answers.getOrDefault(node, MissingNode.getInstance());
    }

    boolean answers(Posting node) {
        return !facts(node).isMissingNode();
    }

    /** Whether it is this very holder of the seat that answers, and it uses its data. */
    boolean holds(Posting replica) {
        JsonNode facts = facts(replica);
        return facts.path("holders").has("members") && facts.path("generation").asInt() == replica.generation();
    }

    /** A group's voters and witness, in the latest membership that any replica knows; empty if none does. */
    List<Holder> members(int group) {
        return replicas(group)
                .filter(this::holds)
                .map(replica -> facts(replica).path("holders"))
                .max(Comparator.comparingLong(
                                (JsonNode view) -> view.path("term").asLong())
                        .thenComparingLong(view -> view.path("index").asLong()))
                .stream()
                .flatMap(view -> view.path("members").valueStream())
                .map(Holder::parse)
                .toList();
    }

    /** Why the group may lose writes without this seat, if another member is known to have lost a disk too. */
    Optional<String> secondLoss(Posting lost) {
        List<Holder> members = members(lost.group());
        List<Posting> survivors = replicas(lost.group())
                .filter(node -> !lost.isSameNodeAs(node) && members.contains(Holder.of(node)))
                .toList();
        if (!survivors.isEmpty()
                && survivors.stream().allMatch(node -> facts(node).has("below_watermark"))) {
            return Optional.of(
                    ("writes that store group %1$s had applied are missing from %2$s, and may be on %3$s alone."
                                    + " Start %3$s, or put the newest data back")
                            .formatted(lost.group(), Patience.names(survivors), lost.name()));
        }
        return survivors.stream()
                .filter(this::hasGoneBack)
                .findFirst()
                .map(node ->
                        ("%1$s has an older disk than its group remembers, so acknowledged writes may be on %2$s alone."
                                        + " Start %2$s, or put the newest data of %1$s back")
                                .formatted(node.name(), lost.name()));
    }

    /** Only while it rejoins does a replica's age stand still, so that answers from different moments compare. */
    private boolean hasGoneBack(Posting replica) {
        long remembered = replicas(replica.group())
                .mapToLong(peer -> facts(peer)
                        .path("holders")
                        .path("ages")
                        .path(Holder.of(replica).label())
                        .asLong())
                .max()
                .orElse(0);
        return holds(replica)
                && facts(replica).path("role").asText().equals("rejoining")
                && facts(replica).path("holders").path("age").asLong() < remembered;
    }

    /** An earlier process may answer in its place, if its address has only got another name. */
    boolean ready(Posting node) {
        JsonNode facts = facts(node);
        return facts.path("state").asText().equals("ready")
                && facts.path("address").asText(node.address()).equals(node.address())
                && facts.path("generation").asInt() == node.generation();
    }

    boolean refusesItsFolder(Posting replica) {
        return facts(replica).path("role").asText().equals("refused");
    }

    boolean hasLeader(int group) {
        return replicas(group)
                .map(this::facts)
                .anyMatch(facts -> facts.path("role").asText().equals("leader"));
    }

    /** Throws if one of these groups is known to have lost history, for it then neither gives slots nor takes any. */
    void requireHistory(IntPredicate groups) {
        answers.forEach((node, facts) -> {
            if (groups.test(node.group()) && facts.has("history_lost")) {
                throw new InputException(
                        "store group %s has lost history, so no slots can move: %s. Put its newest data back or run 'accept-loss', and then 'apply'"
                                .formatted(
                                        node.group(), facts.get("history_lost").asText()));
            }
        });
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
        Set<Holder> answering =
                replicas(group).filter(this::answers).map(Holder::of).collect(Collectors.toSet());
        List<String> awaited = replicas(group)
                .flatMap(replica ->
                        facts(replica).path("holders").path("awaited").valueStream())
                .map(Holder::parse)
                .filter(holder -> !answering.contains(holder))
                .map(Holder::name)
                .distinct()
                .toList();
        return awaited.size() == 1 && !hasLeader(group) ? Optional.of(awaited.getFirst()) : Optional.empty();
    }

    Stream<Posting> replicas(int group) {
        return answers.keySet().stream().filter(node -> node.tier() == Tier.STORE && node.group() == group);
    }
}
