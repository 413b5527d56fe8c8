package dev.tallowpay.store.state;

import dev.tallowpay.raft.log.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Where the database lives, and how a checkpoint takes its place so that a crash leaves one or the other. */
record StateFolder(Path root) {
    /** The database's folder, after finishing any replacement that has begun. It must not be open. */
    Path settle() throws IOException {
        Files.createDirectories(root);
        Path live = root.resolve("db");
        if (Files.exists(replacement())) {
            Folders.delete(live);
            Files.move(replacement(), live, StandardCopyOption.ATOMIC_MOVE);
        }
        Files.createDirectories(live);
        Folders.sync(root);
        Folders.sync(root.resolve(".."));
        return live;
    }

    /** The point of no return: from here on, {@link #settle} yields the checkpoint. */
    void replaceWith(Path checkpoint) throws IOException {
        Files.move(checkpoint, replacement(), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(root);
    }

    private Path replacement() {
        return root.resolve("replacement");
    }
}
