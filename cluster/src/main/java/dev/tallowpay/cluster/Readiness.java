package dev.tallowpay.cluster;

import dev.tallowpay.cluster.NodeStatus.State;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Waits for a cluster to take writes, and says what is in the way if it does not. */
final class Readiness {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int NAMES_SHOWN = 8;
    private static final int LOG_LINES_SHOWN = 3;

    private final Cluster cluster;

    Readiness(Cluster cluster) {
        this.cluster = cluster;
    }

    void await(Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        List<Slot> waiting =
                cluster.localSlots().stream().filter(slot -> !slot.spare()).toList();
        while (!waiting.isEmpty()) {
            if (System.nanoTime() - deadline > 0) {
                throw new ClusterException("not ready after " + limit.toSeconds() + " s: "
                        + waiting.stream().limit(NAMES_SHOWN).map(Slot::name).toList());
            }
            LockSupport.parkNanos(POLL.toNanos());
            waiting = cluster.status(waiting).stream()
                    .filter(status -> !ready(status))
                    .map(NodeStatus::slot)
                    .toList();
        }
    }

    private boolean ready(NodeStatus status) {
        if (status.state() == State.DOWN) {
            throw new ClusterException(status.slot().name() + " has exited. " + logTail(status.slot()));
        }
        return status.state() == State.READY;
    }

    private String logTail(Slot slot) {
        try {
            List<String> lines = Files.readAllLines(cluster.logFile(slot));
            return cluster.logFile(slot) + " ends:\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
        } catch (IOException e) {
            return "Its log cannot be read: " + e;
        }
    }
}
