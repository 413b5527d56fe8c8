package dev.tallowpay.cluster;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What must be true, and be on disk, before any node of a folder starts. The caller holds the folder's lock. */
final class Launching {
    private Launching() {}

    /** Returns the way to start these nodes, none of which is running. */
    static JvmCommand prepare(Folder folder, Layout layout, List<Slot> local, List<Slot> starting) {
        if (Files.exists(folder.restoring())) {
            throw new InputException("the restore into " + folder.dir() + " has not finished; run it again");
        }
        Topology topology = layout.intendedTopology();
        if (folder.storedMap().isEmpty()) {
            DataPlacement.checkTerms(folder, layout, topology);
            DataPlacement.checkMoves(folder, layout, layout.map());
        }
        requireOwnPorts(folder, local);
        Secrets.complete(folder);
        Privacy.enforce(folder);
        if (!starting.isEmpty() && !new Processes(folder).anyRunning()) {
            sync(folder);
        }
        folder.keep(layout.map());
        NodeConfigs.write(folder, topology, starting);
        return new JvmCommand(
                folder, topology, new Scheduling(local.stream().map(Slot::tier).toList()));
    }

    /** A copy has the original's secrets, so its nodes would take any of the original's slots that are free. */
    static void requireOwnPorts(Folder folder, List<Slot> local) {
        Processes processes = new Processes(folder);
        if (processes.anyRunning()) {
            return;
        }
        // Asked again, because a node of this folder may have just come to the foreground.
        AdminClient.anyTaken(local).filter(_ -> !processes.anyRunning()).ifPresent(slot -> {
            throw new InputException(
                    "a node of another folder answers at " + slot.adminUrl() + ", so " + folder.dir()
                            + " may be a copy of a running cluster; it needs ports of its own, which 'up' finds unless base_port fixes them");
        });
    }

    /** The folder may have just been copied here, and a replica whose keys a power cut takes away cannot come back. */
    private static void sync(Folder folder) {
        try {
            for (Path dir : Stream.of("tls", "map", ".")
                    .map(folder.dir()::resolve)
                    .filter(Files::exists)
                    .toList()) {
                try (Stream<Path> entries = Files.list(dir)) {
                    for (Path file : entries.filter(Launching::isLasting).toList()) {
                        Folders.sync(file);
                    }
                }
                Folders.sync(dir);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot sync " + folder.dir(), e);
        }
    }

    /** Another command's draft may be gone in a moment. */
    private static boolean isLasting(Path file) {
        return Files.isRegularFile(file) && !file.toString().endsWith(".draft");
    }
}
