package dev.tallowpay.store.folder;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * A state that is to take the place of a stopped replica's state and log. It stays on the disk until it has, so that a restart
 * at any point goes on from there.
 */
public record PendingState(DataFolder folder) {
    private static final String CHECKPOINT = "checkpoint";

    /** Where it is prepared. A start empties that. */
    public Path draft() {
        return folder.snapshots().resolve("from-archive");
    }

    /** Without one, the replica keeps its own data. */
    public Path draftCheckpoint() {
        return draft().resolve(CHECKPOINT);
    }

    public boolean exists() {
        return Files.exists(dir());
    }

    public void commitDraft() throws IOException {
        Folders.delete(superseded());
        Files.move(draft(), dir(), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(folder.dir());
    }

    /** It may be cut short and repeated. */
    public void install() throws IOException {
        Path checkpoint = dir().resolve(CHECKPOINT);
        if (Files.exists(checkpoint)) {
            Folders.create(superseded());
            for (Path part : List.of(folder.state(), folder.log())) {
                Path kept = superseded().resolve(part.getFileName());
                if (Files.exists(part) && Files.notExists(kept)) {
                    Files.move(part, kept, StandardCopyOption.ATOMIC_MOVE);
                }
            }
            Folders.sync(superseded());
            Folders.sync(folder.dir());
            folder.takeOver(checkpoint);
        }
        Folders.delete(dir());
        Folders.sync(folder.dir());
    }

    private Path dir() {
        return folder.dir().resolve("from-archive");
    }

    private Path superseded() {
        return folder.dir().resolve("superseded");
    }
}
