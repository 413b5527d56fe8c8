package dev.tallowpay.cluster.remote;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.ConsoleClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Learns whether store groups commit by having them do so. A node's word would not do: an idle replica does not know that its disk
 * hangs. The write is a tick, which changes nothing that callers see.
 */
public final class TrialWrites {
    private static final Duration STATUS_PATIENCE = Duration.ofSeconds(2);
    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(5);

    private final Consoles consoles;
    private final List<Slot> slots;
    private final Map<Integer, Long> committed = new HashMap<>();

    /** The slots include all replicas of the groups to try. */
    public TrialWrites(Cluster cluster, List<Slot> slots) {
        consoles = new Consoles(cluster);
        this.slots = slots;
    }

    /** Tries each group that has a leader and has yet to commit for this, and then asks all nodes. */
    public Checkup run() {
        Checkup before = look();
        List<Slot> leaders = slots.stream()
                .filter(Slot::isReplica)
                .map(Slot::group)
                .distinct()
                .filter(group -> !committed.containsKey(group))
                .flatMap(group -> before.leading(group).stream())
                .toList();
        if (leaders.isEmpty()) {
            return before;
        }
        // The tick comes after all that its leader had committed before.
        committed.putAll(Consoles.each(leaders, this::ifCommits).stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(
                        Slot::group,
                        leader -> before.factsOf(leader).path("commit").asLong() + 1)));
        return look();
    }

    /** Only asks the nodes. */
    public Checkup look() {
        return new Checkup(slots, consoles.askAll(slots, STATUS_PATIENCE, "status"), Map.copyOf(committed));
    }

    private Optional<Slot> ifCommits(Slot leader) {
        try (ConsoleClient console = consoles.connect(leader, WRITE_PATIENCE)) {
            console.ask("tick", "0");
            return Optional.of(leader);
        } catch (IOException notCommitted) {
            return Optional.empty();
        }
    }
}
