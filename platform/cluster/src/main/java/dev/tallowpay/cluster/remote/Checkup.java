package dev.tallowpay.cluster.remote;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whether a cluster serves, and whether it would without some nodes, by what its nodes say of themselves.
 *
 * @param slots those that were asked
 * @param answers the status of those that answered
 */
public record Checkup(List<Slot> slots, Map<? extends Daemon, JsonNode> answers) {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** The store groups that serve now, and would not without those of these processes that run on this machine. */
    public static List<Integer> groupsHaltedBy(Cluster cluster, Collection<? extends Daemon> daemons) {
        List<Slot> leaving = cluster.localSlots().stream()
                .filter(slot -> slot.isReplica() && daemons.contains(slot))
                .filter(slot -> cluster.pid(slot).isPresent())
                .toList();
        if (leaving.isEmpty()) {
            return List.of();
        }
        Set<Integer> groups = leaving.stream().map(Slot::group).collect(Collectors.toSet());
        List<Slot> replicas = cluster.layout().allSlots().stream()
                .filter(slot -> groups.contains(slot.group()))
                .toList();
        return new Checkup(replicas, new Consoles(cluster).askAll(replicas, PATIENCE, "status"))
                .groupsHaltedBy(leaving);
    }

    public List<Integer> groupsHaltedBy(Collection<Slot> leaving) {
        return leaving.stream()
                .filter(replica -> replica.isReplica() && answers.containsKey(replica))
                .map(Slot::group)
                .distinct()
                .sorted()
                .filter(group -> serves(group) && !hasMajority(group, replica -> !leaving.contains(replica)))
                .toList();
    }

    /** A sentence for each tier that has no node in service, and for each of these groups that takes no writes. */
    public List<String> faults(List<Integer> groups) {
        Stream<String> tiers = Stream.of(Tier.GATEWAY, Tier.PRICING, Tier.LEDGER)
                .filter(tier -> slots.stream().noneMatch(slot -> slot.tier() == tier && isReady(slot)))
                .map(tier -> "No " + tier.label() + " node is ready.");
        Stream<String> shards = groups.stream()
                .flatMap(group ->
                        obstacle(group).map(why -> "Store group " + group + " takes no writes: " + why + ".").stream());
        return Stream.concat(tiers, shards).toList();
    }

    private Optional<String> obstacle(int group) {
        Optional<JsonNode> leader = leader(group);
        if (leader.isEmpty()) {
            return Optional.of("it has no leader");
        }
        return Stream.of("history_lost", "awaits_comparison")
                .filter(leader.get()::has)
                .map(fact -> leader.get().get(fact).asText())
                .findFirst()
                .or(() -> Optional.of("most of its replicas are not ready, or cannot write")
                        .filter(_ -> !hasMajority(group, _ -> true)));
    }

    /** An election is too short to count as a halt. */
    private boolean serves(int group) {
        return leader(group).map(facts -> !facts.has("history_lost")).orElseGet(() -> hasMajority(group, _ -> true));
    }

    /** A deposed leader may not know it yet. */
    private Optional<JsonNode> leader(int group) {
        return replicas(group)
                .flatMap(replica -> Stream.ofNullable(answers.get(replica)))
                .filter(NodeStatus::leads)
                .reduce((one, other) ->
                        one.path("term").asLong() > other.path("term").asLong() ? one : other);
    }

    private boolean hasMajority(int group, Predicate<Slot> stays) {
        Set<String> voters = leader(group)
                .filter(facts -> facts.has("voters"))
                .map(facts -> facts.get("voters").valueStream().map(JsonNode::asText))
                .orElseGet(() -> replicas(group).map(Slot::name))
                .collect(Collectors.toSet());
        long able = replicas(group)
                .filter(stays.and(this::isReady))
                .map(Slot::name)
                .filter(voters::contains)
                .distinct()
                .count();
        return 2 * able > voters.size();
    }

    private boolean isReady(Slot slot) {
        JsonNode facts = answers.get(slot);
        return facts != null
                && facts.path("state").asText().equals("ready")
                && !facts.path("disk_failing").asBoolean();
    }

    private Stream<Slot> replicas(int group) {
        return slots.stream().filter(slot -> slot.group() == group);
    }
}
