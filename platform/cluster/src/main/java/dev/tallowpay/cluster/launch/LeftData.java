package dev.tallowpay.cluster.launch;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.folder.DamagedFolderException;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.ForeignFolderException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Clears the way for a store node that is given the folder of an earlier one. Nothing is deleted. */
final class LeftData {
    private LeftData() {}

    /**
     * Data of the node's own seat stays, since it spares a copy.
     * A node that the cluster began with is left with whatever it finds.
     */
    static void setAside(Cluster cluster, Slot store) {
        Folder folder = cluster.folder();

        boolean added =
                store.id() >= folder.view().plan().map(ClusterState::getNextId).orElse(Integer.MAX_VALUE);
        if (!added
                || NodeConfigs.wasLaunched(folder, store)
                || !(store.spare() || cluster.layout().isArriving(store))) {
            return;
        }
        DataFolder data = new DataFolder(folder.dataDir(store), cluster.layout().seatOf(store));
        try {
            if (data.hasData() && isForeign(data)) {
                moveAside(folder, store);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot read " + data.dir(), e);
        }
    }

    /** Within the folder, which may be a mount. */
    static void moveAside(Folder folder, Slot store) {
        Path dir = folder.dataDir(store);
        try {
            Path aside = Files.createDirectories(dir.resolve("refused-" + store.id()));
            for (Path entry : folder.list(dir, "*")) {
                if (!String.valueOf(entry.getFileName()).matches("refused-.*|lost\\+found")) {
                    Files.move(entry, aside.resolve(entry.getFileName()));
                }
            }
            Folders.sync(dir);
        } catch (IOException e) {
            throw new ClusterException("cannot set aside what is in " + dir, e);
        }
    }

    private static boolean isForeign(DataFolder data) throws IOException {
        try {
            data.check();
            return false;
        } catch (ForeignFolderException e) {
            return true;
        } catch (DamagedFolderException repairable) {
            return false;
        }
    }
}
