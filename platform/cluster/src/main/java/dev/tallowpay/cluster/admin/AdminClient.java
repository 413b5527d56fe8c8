package dev.tallowpay.cluster.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tallowpay.cluster.admin.NodeStatus.State;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Asks nodes on their admin ports. */
public final class AdminClient {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TIMEOUT_MS = 1_000;
    private static final int AT_ONCE = 256;

    private AdminClient() {}

    /** The body of one answer; empty if the node did not answer in time, or not with success. */
    public static Optional<String> get(Daemon daemon, String path) {
        try {
            URLConnection connection = daemon.adminUrl().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(new String(body.readAllBytes(), StandardCharsets.UTF_8));
            }
        } catch (IOException failed) {
            return Optional.empty();
        }
    }

    /** Asks many at once. */
    public static List<NodeStatus> status(Collection<Slot> slots, Function<Slot, OptionalLong> pids) {
        return slots.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, slot -> ask(slot, pids.apply(slot))))
                .toList();
    }

    /** The status of each node that answers on one of their ports, whichever folder it runs from. */
    public static Map<Daemon, JsonNode> answers(Collection<? extends Daemon> daemons) {
        return daemons.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, (Daemon daemon) -> Map.entry(daemon, facts(daemon))))
                .filter(answer -> answer.getValue().has("pid"))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static NodeStatus ask(Slot slot, OptionalLong pid) {
        if (pid.isEmpty()) {
            return new NodeStatus(slot, pid, State.DOWN, MissingNode.getInstance());
        }
        JsonNode facts = facts(slot);
        // Another cluster's node may have the port, in which case ours is about to fail.
        if (facts.path("pid").asLong() != pid.getAsLong()) {
            return new NodeStatus(slot, pid, State.SILENT, MissingNode.getInstance());
        }
        return new NodeStatus(
                slot, pid, State.valueOf(facts.path("state").asText().toUpperCase(Locale.ROOT)), facts);
    }

    private static JsonNode facts(Daemon daemon) {
        try {
            return JSON.readTree(get(daemon, "/status").orElse("{}"));
        } catch (IOException notANode) {
            return MissingNode.getInstance();
        }
    }
}
