package dev.tallowpay.cluster.change;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.node.map.Posting;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the nodes must have taken up before a change counts as made, and before slots move to groups that it has added. A
 * silent node is not waited for: it hears of the map when it returns.
 *
 * @param liveAddresses those at which a node answers. A lost machine's name need not resolve
 */
record Uptake(int version, Set<String> liveAddresses) {
    static Uptake of(int version, Census census, List<Posting> nodes) {
        return new Uptake(
                version,
                nodes.stream().filter(census::answers).map(Posting::address).collect(Collectors.toSet()));
    }

    List<Posting> laggards(Census census, List<Posting> nodes) {
        return nodes.stream()
                .filter(node -> census.answers(node)
                        && (census.facts(node).path("map").asInt() < version
                                || unresolved(census, node).isPresent()))
                .toList();
    }

    String describe(Census census, Posting node) {
        return "%s on %s (%s)"
                .formatted(
                        node.name(),
                        node.host(),
                        unresolved(census, node)
                                .map(address -> "cannot resolve " + address)
                                .orElse("still on map " + census.facts(node).path("map")));
    }

    private Optional<String> unresolved(Census census, Posting node) {
        return census.facts(node)
                .path("unresolved")
                .valueStream()
                .map(JsonNode::asText)
                .filter(liveAddresses::contains)
                .findFirst();
    }
}
