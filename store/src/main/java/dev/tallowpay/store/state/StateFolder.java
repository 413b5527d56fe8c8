package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** Where the database lives, and how a checkpoint takes its place so that a crash leaves one or the other. */
record StateFolder(Path root) {
    /** The database's folder, after finishing any replacement that has begun. It must not be open. */
    Path settle() throws IOException {
        Files.createDirectories(root);
        Path live = root.resolve("db");
        if (Files.exists(replacement())) {
            delete(live);
            Files.move(replacement(), live, StandardCopyOption.ATOMIC_MOVE);
        }
        Files.createDirectories(live);
        sync(root);
        sync(root.resolve(".."));
        return live;
    }

    /** The point of no return: from here on, {@link #settle} yields the checkpoint. */
    void replaceWith(Path checkpoint) throws IOException {
        Files.move(checkpoint, replacement(), StandardCopyOption.ATOMIC_MOVE);
        sync(root);
    }

    private Path replacement() {
        return root.resolve("replacement");
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> paths = Files.walk(folder)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }
}
