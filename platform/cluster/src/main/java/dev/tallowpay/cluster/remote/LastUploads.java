package dev.tallowpay.cluster.remote;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Stopping;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.replica.LastUpload;
import java.io.IOException;
import java.util.List;

/** Gives the groups that have a replica here the time to finish their continuous backup. Nothing may keep the nodes from stopping. */
public record LastUploads(Cluster cluster) {
    /** Stops all of this machine's processes. */
    public void awaitAndStopAll() {
        new Stopping(cluster).drainAll(this::await);
    }

    private void await() {
        try {
            List<Integer> groups = Departure.runningReplicas(cluster, cluster.localSlots()).stream()
                    .map(Slot::group)
                    .toList();
            if (groups.isEmpty() || ArchiveSettings.of(cluster.view()).isEmpty()) {
                return;
            }
            Consoles consoles = new Consoles(cluster);
            Consoles.each(
                    cluster.slots(Tier.STORE).stream()
                            .filter(replica -> groups.contains(replica.group()))
                            .toList(),
                    replica -> ask(consoles, replica));
        } catch (InputException | ClusterException secretsUnreadable) {
            // The next start uploads the rest.
        }
    }

    private static boolean ask(Consoles consoles, Slot replica) {
        try (ConsoleClient console = consoles.connect(replica, LastUpload.LONGEST.plusSeconds(1))) {
            console.ask(LastUpload.COMMAND);
            return true;
        } catch (IOException downOrOfAnEarlierRelease) {
            return false;
        }
    }
}
