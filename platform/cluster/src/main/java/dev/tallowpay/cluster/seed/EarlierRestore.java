package dev.tallowpay.cluster.seed;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.backup.ArchivedCluster;
import java.io.IOException;
import java.util.Set;

/** Copies of one folder that restore one cut come to one identity, which only one cluster may use in an archive. */
record EarlierRestore(Cluster cluster) {
    /** A host that is restored after the others have started is of their restore, unless it runs in that already. */
    void requireNone() {
        ArchiveSettings.of(cluster.view()).ifPresent(archive -> {
            Set<String> running = new Neighbours(cluster).runningHosts();
            if (running.isEmpty() ? hasRun(archive.location()) : isAmong(running)) {
                throw new InputException(
                        "this cut has been restored with this link key and this topology's name before, and that cluster has run. For another restore, give the topology another 'name' on every host, or 'init' an empty folder and copy it to every host. To add this host to the earlier one, stop this host, start the others, and run this again");
            }
        });
    }

    private boolean isAmong(Set<String> hosts) {
        return cluster.host().map(hosts::contains).orElse(true);
    }

    private boolean hasRun(ArchiveLocation location) {
        try (ObjectStore archive = location.open()) {
            return ArchivedCluster.isIn(archive, cluster.view().getIdentity().getCluster());
        } catch (IOException outOfReach) {
            // Only store hosts need the archive, and it may be what was lost.
            return false;
        }
    }
}
