package dev.tallowpay.cluster.process;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Daemon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Marks the processes that were stopped on purpose, so that nothing but a command which names them starts them again. */
public record StopMarks(Folder folder) {
    public boolean has(Daemon daemon) {
        return Files.exists(mark(daemon));
    }

    public void add(Daemon daemon) {
        try {
            Files.write(mark(daemon), new byte[0]);
        } catch (IOException noRoom) {
            // A full disk must not keep a node from being stopped.
        }
    }

    public void remove(Daemon daemon) {
        try {
            Files.deleteIfExists(mark(daemon));
        } catch (IOException e) {
            throw new ClusterException("cannot delete " + mark(daemon), e);
        }
    }

    private Path mark(Daemon daemon) {
        return folder.run(daemon, ".held");
    }
}
