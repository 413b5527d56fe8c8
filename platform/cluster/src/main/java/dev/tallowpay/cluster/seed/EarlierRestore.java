package dev.tallowpay.cluster.seed;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.backup.ArchivedCluster;
import java.io.IOException;

/** Copies of one folder that restore one cut come to one identity, which only one cluster may use in an archive. */
record EarlierRestore(Cluster cluster) {
    /** A host that is restored after the others have started is of their restore. */
    void requireNone() {
        if (ArchiveSettings.of(cluster.view())
                        .filter(archive -> hasRun(archive.location()))
                        .isPresent()
                && !new Neighbours(cluster).anyAnswers()) {
            throw new InputException(
                    "the archive shows that a copy of this folder was restored from this cut, and has run. For another restore, 'init' an empty folder, and copy it to every host. To add this host to the earlier one, start its other hosts, and run this again");
        }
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
