package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Optional;

/** Gives a {@link Founding} permit to a folder that release 0.4.0, which had none, made and never started. */
final class UnusedFolder {
    /** Far longer than it takes to write a small file. */
    private static final Duration WRITING = Duration.ofSeconds(1);

    private UnusedFolder() {}

    /** Does nothing to any other folder. The caller holds the folder's lock. */
    static void adopt(Folder folder) {
        if (!folder.initialised()
                || Files.exists(folder.founding())
                || Files.exists(folder.restoring())
                || !Manifest.isOldAndUnused(folder)) {
            return;
        }
        Optional<ClusterMap> map = folder.storedMap();
        Layout layout = folder.layout();
        if (map.isEmpty() || layout.slots().stream().anyMatch(slot -> StoreSeats.hasRun(folder, slot))) {
            return;
        }
        if (map.get().machines().size() == 1 && isCopy(folder)) {
            throw new InputException(folder.dir()
                    + " has no store data, and was copied from a folder that may have run since, so its shards must not"
                    + " begin again. Attach the data, or restore a backup. For a new cluster, run 'init' in an empty"
                    + " folder on this machine");
        }
        new Founding(folder).issue(map.get());
        Manifest.write(folder, layout.slots(), new Processes(folder));
    }

    /** A copy that keeps the times of files was born after they were written. */
    private static boolean isCopy(Folder folder) {
        try {
            BasicFileAttributes file = Files.readAttributes(folder.clusterId(), BasicFileAttributes.class);
            return file.creationTime()
                    .toInstant()
                    .isAfter(file.lastModifiedTime().toInstant().plus(WRITING));
        } catch (IOException e) {
            throw new ClusterException("cannot read " + folder.clusterId(), e);
        }
    }
}
