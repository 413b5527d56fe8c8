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
        Seeding.requireFinished(folder.dir());
        Topology topology = layout.intendedTopology();
        if (folder.storedMap().isEmpty()) {
            DataPlacement.checkTerms(folder, layout, topology);
            DataPlacement.checkMoves(folder, layout, layout.map());
        }
        Copies.requireOwnPorts(folder, local);
        Copies.filled(folder, starting).ifPresent(slot -> {
            throw new InputException(slot.name() + " is running already, in a process that cannot be seen from here");
        });
        StoreSeats.endFoundingIfBegun(folder, local);
        StoreSeats.refuseToFoundAgain(folder, local, starting);
        Secrets.complete(folder);
        Privacy.enforce(folder);
        new Founding(folder).start();
        folder.delete(folder.placementBeforeEdits());
        if (!starting.isEmpty() && !new Processes(folder).anyRunning()) {
            sync(folder);
        }
        folder.keep(layout.map());
        NodeConfigs.write(folder, topology, starting);
        return new JvmCommand(
                folder, topology, new Scheduling(local.stream().map(Slot::tier).toList()));
    }

    /** The folder may have just been copied here, and a replica whose keys a power cut takes away cannot come back. */
    private static void sync(Folder folder) {
        try {
            for (Path dir : Stream.of("tls", "map", "founding", ".")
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

    /** Another command's draft may be gone in a moment, and no node depends on a file that its user cannot read. */
    private static boolean isLasting(Path file) {
        return Files.isRegularFile(file)
                && Files.isReadable(file)
                && !file.toString().endsWith(".draft");
    }
}
