package dev.tallowpay.cluster;

import java.nio.file.Files;
import java.util.List;

/** All that a launch does to a folder, without the processes. */
final class Launches {
    private Launches() {}

    /** Prepares this machine's nodes, and returns the store nodes that may begin their shard empty. */
    static List<String> prepare(Cluster cluster) {
        return prepare(cluster, cluster.localSlots());
    }

    static List<String> prepare(Cluster cluster, List<Slot> starting) {
        Folder folder = new Folder(cluster.dir());
        folder.locked(() -> Launching.prepare(folder, folder.layout(), cluster.localSlots(), starting));
        return starting.stream()
                .filter(slot -> Files.exists(cluster.dataDir(slot).resolve("may-begin")))
                .map(Slot::name)
                .toList();
    }
}
