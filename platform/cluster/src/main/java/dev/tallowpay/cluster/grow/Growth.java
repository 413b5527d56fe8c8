package dev.tallowpay.cluster.grow;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.cluster.Directory;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.store.api.Giving;
import dev.tallowpay.store.api.Move;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Evens the slots out over the cluster's groups, one move at a time. It keeps nothing: a move is in its source's log and goes
 * on by itself, so this can be killed at any point and run again, or run twice at once.
 */
public final class Growth {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(2);
    private static final Duration STANDSTILL = Duration.ofSeconds(60);

    private final Cluster cluster;
    private final Consumer<String> progress;
    private final Directory directory;
    private final IntConsumer groupCheck;
    private Placement published;

    /**
     * The nodes' map must list all the topology's groups, and they must be running.
     *
     * @param groupCheck throws if a group cannot take part in a move
     */
    public Growth(Cluster cluster, Directory directory, IntConsumer groupCheck, Consumer<String> progress) {
        this.cluster = cluster;
        this.groupCheck = groupCheck;
        this.progress = progress;
        this.directory = directory;
        published = Placement.of(cluster.slotTable());
    }

    /** Whether slots have yet to move, as far as the map knows. */
    public static boolean isUnfinished(Cluster cluster) {
        return Plan.next(Placement.of(cluster.slotTable()), cluster.topology().shards())
                .isPresent();
    }

    public void run() {
        int shards = cluster.topology().shards();
        if (Plan.next(published, shards).isEmpty()) {
            return;
        }
        Givers givers = new Givers(cluster);
        for (int group = 0; group < shards; group++) {
            see(givers, group, givers.inquire(group));
        }
        for (var next = Plan.next(published, shards); next.isPresent(); next = Plan.next(published, shards)) {
            Plan.Step step = next.get();
            progress.accept("Moving %s slots from store group %s to %s"
                    .formatted(step.slots().size(), step.source(), step.target()));
            Move move = Move.newBuilder()
                    .setTarget(step.target())
                    .setSlots(step.slots().toBytes())
                    .build();
            see(givers, step.source(), givers.give(step.source(), move));
        }
    }

    /** Sees a group's move through, if it has one. Gateways are told as it goes, since they queue calls by shard. */
    private void see(Givers givers, int group, Giving first) {
        long movedAt = System.nanoTime();
        long reportedAt = movedAt;
        Giving giving = first;
        while (giving.hasMove()) {
            LockSupport.parkNanos(POLL.toNanos());
            long shipments = giving.getShipments();
            giving = givers.inquire(group);
            long now = System.nanoTime();
            movedAt = giving.getShipments() == shipments ? movedAt : now;
            if (now - movedAt > STANDSTILL.toNanos()) {
                throw new ClusterException(
                        ("the move from store group %s to %s stands still. It goes on once both groups and"
                                        + " a ledger are up; then run 'apply' again")
                                .formatted(group, giving.getMove().getTarget()));
            }
            if (giving.hasMove() && now - reportedAt >= REPORT_EVERY.toNanos()) {
                reportedAt = now;
                groupCheck.accept(group);
                groupCheck.accept(giving.getMove().getTarget());
                publish(giving);
                progress.accept("Store group %s: %s MiB to read, %s slots to hand over"
                        .formatted(
                                group,
                                giving.getUncopiedBytes() >> 20,
                                Slots.parse(giving.getMove().getSlots()).size()));
            }
        }
        publish(giving);
    }

    private void publish(Giving giving) {
        Placement known = published.merge(Placement.parse(giving.getPlacement()));
        if (!known.equals(published)) {
            directory.change(map -> map.with(new SlotTable(
                    map.slots().foundingShards(),
                    Placement.of(map.slots()).merge(known).toBytes())));
            published = known;
        }
    }
}
