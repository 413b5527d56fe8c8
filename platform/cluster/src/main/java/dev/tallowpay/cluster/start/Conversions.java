package dev.tallowpay.cluster.start;

import dev.tallowpay.cluster.admin.NodeStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Follows the replicas that are converting data of an earlier format, which takes as long as the data is large. */
final class Conversions {
    private final Consumer<String> notes;
    private String last = "";

    Conversions(Consumer<String> notes) {
        this.notes = notes;
    }

    /** Whether any has come further since the last call. */
    boolean goOn(List<NodeStatus> replicas) {
        String before = last;
        last = replicas.stream()
                .filter(replica -> replica.facts().has("converting"))
                .map(replica -> replica.slot().name() + ": "
                        + replica.facts().get("converting").asText())
                .collect(Collectors.joining("; "));
        if (!last.isEmpty() && !last.equals(before)) {
            notes.accept(lastSeen().strip());
        }
        return !last.equals(before);
    }

    /** A line of its own, or nothing. */
    String lastSeen() {
        return last.isEmpty() ? "" : "\nConverting stored data. " + last;
    }
}
