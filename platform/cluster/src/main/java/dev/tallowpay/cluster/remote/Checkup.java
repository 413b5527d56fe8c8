package dev.tallowpay.cluster.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.Tier;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whether a cluster serves, and whether it would without some nodes.
 *
 * @param slots those that were asked
 * @param answers the status of those that answered
 * @param committed by store group, an index that covers a {@linkplain TrialWrites trial write}; none if that did not commit
 */
public record Checkup(List<Slot> slots, Map<? extends Daemon, JsonNode> answers, Map<Integer, Long> committed) {
    /** The store groups that serve now, and would not without these replicas and those that other commands are stopping. */
    public List<Integer> groupsHaltedBy(Collection<Slot> leaving) {
        return leaving.stream()
                .filter(replica -> replica.isReplica() && answers.containsKey(replica))
                .map(Slot::group)
                .distinct()
                .sorted()
                .filter(group -> serves(group) && !wouldCommit(group, leaving))
                .toList();
    }

    /** A sentence for each tier that has no node in service, and for each of these groups that refuses writes. */
    public List<String> faults(List<Integer> groups) {
        Stream<String> tiers = Stream.of(Tier.GATEWAY, Tier.PRICING, Tier.LEDGER)
                .filter(tier -> slots.stream().noneMatch(slot -> slot.tier() == tier && isReady(slot)))
                .map(tier -> "No " + tier.label() + " node is ready.");
        Stream<String> shards = groups.stream()
                .flatMap(group -> obstacle(group)
                        .map(why -> "Store group " + group + " takes no writes: " + why + ".")
                        .or(() -> said(group, "awaits_recount")
                                .map(why -> "Store group " + group + " refuses checkouts: " + why + "."))
                        .stream());
        return Stream.concat(tiers, shards).toList();
    }

    private Optional<String> obstacle(int group) {
        if (leader(group).isEmpty()) {
            return Optional.of("it has no leader");
        }
        return said(group, "history_lost")
                .or(() -> said(group, "awaits_comparison"))
                .or(() -> said(group, "disputed").map(_ -> "its replicas disagree"))
                .or(() -> Optional.of(
                                hasMajority(group, _ -> true)
                                        ? "a trial write did not commit"
                                        : "most of its replicas are not ready, cannot write, or do not hear each other")
                        .filter(_ -> !committed.containsKey(group)));
    }

    private Optional<String> said(int group, String fact) {
        return leader(group).map(facts -> facts.get(fact)).map(JsonNode::asText);
    }

    /** An election, a slow disk or a cut link may end by itself at any moment, so none counts as a halt. */
    private boolean serves(int group) {
        long started = replicas(group).filter(this::hasStarted).count();
        return said(group, "history_lost").isEmpty()
                && (leader(group).isPresent()
                        || 2 * started
                                > replicas(group).map(Slot::name).distinct().count());
    }

    /** A replica stands in for those that leave only if it has stored the trial write. An earlier release cannot say. */
    private boolean wouldCommit(int group, Collection<Slot> leaving) {
        long trial = committed.getOrDefault(group, 0L);
        return hasMajority(
                group,
                replica -> !leaving.contains(replica)
                        && !factsOf(replica).has("leaving")
                        && factsOf(replica).path("stored").asLong(trial) >= trial);
    }

    /** A deposed leader may not know it yet. */
    Optional<Slot> leading(int group) {
        return replicas(group)
                .filter(replica -> NodeStatus.leads(factsOf(replica)))
                .max(Comparator.comparingLong(
                        replica -> factsOf(replica).path("term").asLong()));
    }

    private Optional<JsonNode> leader(int group) {
        return leading(group).map(this::factsOf);
    }

    /** Whether one of these could lead: it needs a majority that hears it, and that it hears. */
    private boolean hasMajority(int group, Predicate<Slot> stays) {
        Set<String> voters = leader(group)
                .filter(facts -> facts.has("voters"))
                .map(facts -> facts.get("voters").valueStream().map(JsonNode::asText))
                .orElseGet(() -> replicas(group).map(Slot::name))
                .collect(Collectors.toSet());
        List<Slot> able = replicas(group)
                .filter(stays.and(this::isReady))
                .filter(replica -> voters.contains(replica.name()))
                .toList();
        return able.stream()
                .mapToLong(heir -> able.stream()
                        .filter(other -> hears(heir, other) && hears(other, heir))
                        .map(Slot::name)
                        .distinct()
                        .count())
                .anyMatch(reached -> 2 * reached > voters.size());
    }

    private boolean hears(Slot listener, Slot speaker) {
        return factsOf(listener)
                .path("unheard")
                .valueStream()
                .noneMatch(name -> name.asText().equals(speaker.name()));
    }

    private boolean isReady(Slot slot) {
        return hasStarted(slot) && !factsOf(slot).path("disk_failing").asBoolean();
    }

    private boolean hasStarted(Slot slot) {
        return factsOf(slot).path("state").asText().equals("ready");
    }

    JsonNode factsOf(Slot slot) {
        return Objects.requireNonNullElse(answers.get(slot), MissingNode.getInstance());
    }

    private Stream<Slot> replicas(int group) {
        return slots.stream().filter(slot -> slot.group() == group);
    }
}
