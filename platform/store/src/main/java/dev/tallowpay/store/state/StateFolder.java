package dev.tallowpay.store.state;

import dev.tallowpay.files.Folders;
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
        if (!Files.notExists(replacement())) {
            // The replacement must be sure to outlive a power loss before the old state goes.
            Folders.sync(replacement());
            Folders.sync(root);
            Folders.delete(live);
            Files.move(replacement(), live, StandardCopyOption.ATOMIC_MOVE);
        }
        Files.createDirectories(live);
        Folders.delete(scans());
        Folders.sync(root);
        Folders.sync(root.resolve(".."));
        return live;
    }

    /** The point of no return: from here on, {@link #settle} yields the checkpoint. If it throws, nothing has changed. */
    void replaceWith(Path checkpoint) throws IOException {
        Files.move(checkpoint, replacement(), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Where scans keep their checkpoints. */
    Path scans() {
        return root.resolve("scans");
    }

    private Path replacement() {
        return root.resolve("replacement");
    }
}
