package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Counters;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;

/** A replica's metrics. Gauges show the status of the last tick, so a scrape never touches the loop. */
final class ReplicaMetrics {
    private static final String PREFIX = "tallowpay_store_";

    private final PrometheusRegistry registry;
    private final Counter entries;
    private final Counter commands;
    private final Counter snapshots;
    private final Counter scrubbed;
    private volatile ReplicaStatus status = ReplicaStatus.STARTING;
    private volatile boolean historyLost;

    ReplicaMetrics(PrometheusRegistry registry) {
        this.registry = registry;
        entries = counter("proposed_entries_total", "Log entries that this replica appended as leader.");
        commands = counter("proposed_commands_total", "Commands in those entries.");
        snapshots = counter("snapshots_installed_total", "Times that the state was rebuilt from a peer's.");
        scrubbed = counter("scrubbed_bytes_total", "Stored bytes that were read back and checked.");
        gauge("leader", "1 if this replica leads its shard.", now -> flag(now.role() == Raft.State.LEADER));
        gauge(
                "rejoining",
                "1 until this replica has caught up after its start.",
                now -> flag(now.role() == Raft.State.REJOINING));
        gauge(
                "voters",
                "The replicas of the shard that have a vote. With 2, it survives no further failure.",
                now -> now.seat().voters().size());
        gauge(
                "seats",
                "The voters that the shard should have.",
                now -> now.seat().seats());
        gauge("term", "The Raft term. It rises with each election.", ReplicaStatus::term);
        gauge("commit_index", "The last entry here that is known to be committed.", ReplicaStatus::commit);
        gauge("applied_index", "The last entry applied to the state.", ReplicaStatus::applied);
        gauge("lag_entries", "Entries committed in the shard and not yet applied here.", ReplicaStatus::lag);
        gauge("backlog_requests", "Requests taken and not yet answered.", ReplicaStatus::backlog);
        gauge("log_bytes", "The size of the log on disk.", ReplicaStatus::logBytes);
        gauge(
                "disk_failing",
                "1 while the log, the state or a snapshot cannot be written.",
                now -> flag(now.diskFailing()));
        gauge(
                "damaged",
                "1 from finding damage in the state until a peer's has replaced it.",
                now -> flag(now.damaged()));
        gauge("history_lost", "1 while this shard is known to lack writes that it once had.", _ -> flag(historyLost));
        gauge(
                "folder_problem",
                "1 while the data folder is refused, or the shard's folders do not let it start.",
                now -> flag(!now.problem().isEmpty()));
    }

    /** Any thread may read these. */
    void watchComparison(
            IntSupplier format, LongSupplier confirmedIndex, BooleanSupplier outvoted, BooleanSupplier disputed) {
        gauge(
                "format",
                "The format in force in the shard, as far as this replica has applied.",
                _ -> format.getAsInt());
        gauge(
                "compared_index",
                "The last entry after which a scan found the same state here and on every other voter.",
                _ -> confirmedIndex.getAsLong());
        gauge(
                "outvoted",
                "1 from finding that the state differs from a majority's until an operator has deleted the old one.",
                _ -> flag(outvoted.getAsBoolean()));
        gauge(
                "disputed",
                "1 while the state differs from a peer's, and no majority says which is right.",
                _ -> flag(disputed.getAsBoolean()));
    }

    void publish(ReplicaStatus latest) {
        status = latest;
    }

    void historyLost(boolean known) {
        historyLost = known;
    }

    void proposed(int commandCount) {
        entries.inc();
        commands.inc(commandCount);
    }

    void scrubbed(long bytes) {
        scrubbed.inc(bytes);
    }

    void snapshotInstalled() {
        snapshots.inc();
    }

    private Counter counter(String name, String help) {
        return Counters.register(registry, PREFIX + name, help);
    }

    private void gauge(String name, String help, ToDoubleFunction<ReplicaStatus> value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call(value.applyAsDouble(status)))
                .register(registry);
    }

    private static double flag(boolean value) {
        return value ? 1 : 0;
    }
}
