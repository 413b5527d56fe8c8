package dev.tallowpay.cluster.folder;

import dev.tallowpay.cluster.error.InputException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The signs that a release without a control group has written a folder, which must then be migrated before any use. */
public record EarlierRelease(Folder folder) {
    public boolean showsInFolder() {
        return Files.exists(maps())
                || (folder.initialised()
                        && !folder.topologies().hasSpecVersion()
                        && folder.view().orPlan().isEmpty()
                        && (Files.exists(folder.manifest()) || folder.hasRunNodes()));
    }

    public void requireNone() {
        if (showsInFolder()) {
            throw new InputException(
                    folder.dir()
                            + " is of an earlier release. Run 'down' on every host, and then this release's 'up' on every host");
        }
    }

    /** Where those releases kept the cluster's shape. */
    public Path maps() {
        return folder.dir().resolve("map");
    }
}
