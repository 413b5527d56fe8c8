package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Sees off this machine's nodes that the map has dropped. */
final class Departures {
    /** They leave by themselves, once their callers have had time to hear. */
    private static final Duration GRACE = Duration.ofSeconds(3);

    private final Cluster cluster;
    private final Consumer<String> progress;

    Departures(Cluster cluster, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
    }

    void await() {
        cluster.stopStrays(GRACE);
        List<String> own = cluster.localSlots().stream().map(Slot::name).toList();
        List<Slot> elsewhere = cluster.slots(Tier.STORE).stream()
                .filter(slot -> !own.contains(slot.name()) && Files.exists(cluster.dataDir(slot)))
                .toList();
        if (elsewhere.isEmpty()) {
            return;
        }
        // A folder is not needed if its group has three replicas that are ready, and none of them runs on it.
        Census census = Census.ofStores(cluster);
        List<String> left = elsewhere.stream()
                .filter(slot -> cluster.pid(slot).isEmpty())
                .filter(slot -> cluster.slots(Tier.STORE).stream()
                        .filter(replica -> replica.group() == slot.group())
                        .map(Slot::posting)
                        .allMatch(census::ready))
                .map(Slot::name)
                .toList();
        if (!left.isEmpty()) {
            progress.accept("These data folders are no longer used, and can be deleted: " + String.join(" ", left));
        }
    }
}
