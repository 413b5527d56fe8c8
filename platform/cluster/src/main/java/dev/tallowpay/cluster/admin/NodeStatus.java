package dev.tallowpay.cluster.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.layout.Slot;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a node said of itself when asked.
 *
 * @param facts its admin port's {@code /status} document; empty if it did not answer
 */
public record NodeStatus(Slot slot, OptionalLong pid, State state, JsonNode facts) {
    public enum State {
        /** No process. */
        DOWN,
        /** A process that does not answer: just launched, frozen or starved. */
        SILENT,
        STARTING,
        READY,
        DRAINING
    }

    /** What keeps the node from its work until an operator acts. */
    public Optional<String> problem() {
        return Optional.ofNullable(facts.get("problem")).map(JsonNode::asText);
    }

    public boolean refusesItsFolder() {
        return facts.path("role").asText().equals("refused");
    }

    /** Whether this store node has handed its seat to another, in a move that has yet to be finished. */
    public boolean hasRetired() {
        return facts.path("seat").asText().equals("retired");
    }

    /** Whether this is a store replica that leads its group. */
    public boolean leader() {
        return leads(facts);
    }

    public static boolean leads(JsonNode facts) {
        return facts.path("role").asText().equals("leader");
    }

    /** Whether this store replica's group has, in its current term, compared its history with each other one of these. */
    public boolean hasCompared(List<Integer> groups) {
        // Release 0.4.0 tells only the term for all of them.
        long withAll = facts.path("compared_term").asLong();
        return groups.stream()
                .filter(group -> group != slot.group())
                .allMatch(group -> facts.path("compared_terms").path(group).asLong(withAll)
                        >= facts.path("term").asLong());
    }
}
