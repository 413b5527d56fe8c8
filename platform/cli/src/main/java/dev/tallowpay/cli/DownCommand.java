package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.migrate.Migration;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.remote.Departure;
import dev.tallowpay.cluster.remote.LastUploads;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Drains and stops every node on this machine. The data stays.")
final class DownCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Override
    public void run() {
        if (new Migration(dir.folder()).isDue()) {
            new Processes(dir.folder()).terminateAll();
        } else {
            Cluster cluster = dir.open();
            warn(cluster);
            new LastUploads(cluster).awaitAndStopAll();
        }
    }

    private static void warn(Cluster cluster) {
        try {
            List<Slot> replicas = Departure.runningReplicas(cluster, cluster.localSlots());
            List<Integer> halted = replicas.isEmpty() ? List.of() : new Departure(cluster, replicas).announce();
            if (!halted.isEmpty()) {
                System.err.println("This halts " + StopCommand.names(halted) + ", whose majority it takes.");
            }
        } catch (InputException | ClusterException unasked) {
            // A folder whose secrets cannot be read must still be able to stop.
            System.err.println("Cannot tell which shards this halts: " + unasked.getMessage());
        }
    }
}
