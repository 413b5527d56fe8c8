package dev.tallowpay.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tallowpay.cluster.NodeStatus.State;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URLConnection;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Asks nodes for their status, many at once. */
final class AdminClient {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TIMEOUT_MS = 1_000;
    private static final int AT_ONCE = 256;

    private AdminClient() {}

    static List<NodeStatus> status(Collection<Slot> slots, Function<Slot, OptionalLong> pids) {
        return slots.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, slot -> ask(slot, pids.apply(slot))))
                .toList();
    }

    private static NodeStatus ask(Slot slot, OptionalLong pid) {
        if (pid.isEmpty()) {
            return new NodeStatus(slot, pid, State.DOWN, MissingNode.getInstance());
        }
        NodeStatus silent = new NodeStatus(slot, pid, State.SILENT, MissingNode.getInstance());
        try {
            URLConnection connection =
                    slot.adminUrl().resolve("/status").toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            try (InputStream body = connection.getInputStream()) {
                JsonNode facts = JSON.readTree(body);
                // Another cluster's node may have the port, in which case ours is about to fail.
                boolean ours = facts.path("pid").asLong() == pid.getAsLong();
                return ours
                        ? new NodeStatus(
                                slot,
                                pid,
                                State.valueOf(facts.path("state").asText().toUpperCase(Locale.ROOT)),
                                facts)
                        : silent;
            }
        } catch (IOException e) {
            return silent;
        }
    }
}
