package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Tier;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides how often this ledger looks into each shard's outbox. For each shard the ledgers stand in a
 * line. The first looks often, the next two almost as often, and the rest now and then; the store's
 * leases keep them from carrying the same parcel. The shard tells each whether anyone ahead of it is
 * still looking, and one that has nobody ahead looks often. So any one survivor keeps money moving.
 */
final class Settlement {
    private static final Duration TICK = Duration.ofMillis(100);
    private static final int OFTEN_TICKS = 2;
    private static final int BACKUP_TICKS = 3;
    private static final int WATCHERS = 3;

    /** All the other ledgers together look into an outbox about once in this many ticks. */
    private static final int SWEEP_TICKS = 5;

    private record Duty(Relay relay, int rank, int usualTicks) {
        boolean dueAt(long tick) {
            // The rank spreads the slow lookers over their period.
            return (tick + (long) rank * SWEEP_TICKS) % (relay.firstInLine() ? OFTEN_TICKS : usualTicks) == 0;
        }

        /** Whether the relay's last pull is recent enough to report. */
        boolean watcher() {
            return rank < WATCHERS || relay.firstInLine();
        }
    }

    private final List<Duty> duties = new ArrayList<>();
    private final Gauge lagSeconds;
    private final Gauge backlogSends;
    private long ticks;
    private boolean stopped;

    Settlement(Node node) {
        lagSeconds = Gauge.builder()
                .name("tallowpay_settlement_lag_seconds")
                .help("Age of the oldest credit in the outboxes that this ledger watches")
                .register(node.metrics());
        backlogSends = Gauge.builder()
                .name("tallowpay_settlement_backlog")
                .help("Credits in the fullest outbox that this ledger watches")
                .register(node.metrics());
        Counter delivered = Counter.builder()
                .name("tallowpay_settlement_delivered_total")
                .help("Credits that this ledger carried to their shard, repeats included")
                .register(node.metrics());

        int shards = node.roster().shards();
        int lanes = node.roster().lanes();
        int ledgers = node.roster().tier(Tier.LEDGER).size();
        Background store = new Background(node, Flow.SETTLEMENT);
        // With one shard every credit is made at once, and there is no outbox.
        for (int shard = 0; shards > 1 && shard < shards; shard++) {
            // The line starts where the shard's lane does: that ledger is warm, and its parcels share their writes.
            int rank = Math.floorMod(node.self().index() - shard % lanes * ledgers / lanes, ledgers);
            int usualTicks = rank < WATCHERS ? BACKUP_TICKS : SWEEP_TICKS * (ledgers - WATCHERS);
            duties.add(new Duty(new Relay(node.loop(), store, shard, rank, delivered), rank, usualTicks));
        }
        if (!duties.isEmpty()) {
            node.loop().every(TICK, this::tick);
        }
    }

    long lagMillis() {
        return duties.stream()
                .filter(Duty::watcher)
                .mapToLong(duty -> duty.relay().lagMillis())
                .max()
                .orElse(0);
    }

    long backlog() {
        return duties.stream()
                .filter(Duty::watcher)
                .mapToLong(duty -> duty.relay().backlog())
                .max()
                .orElse(0);
    }

    void stop() {
        stopped = true;
    }

    private void tick() {
        if (stopped) {
            return;
        }
        ticks++;
        for (Duty duty : duties) {
            if (duty.dueAt(ticks)) {
                duty.relay().pull();
            }
        }
        lagSeconds.set(lagMillis() / 1e3);
        backlogSends.set((double) backlog());
    }
}
