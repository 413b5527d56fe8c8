package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.TokenKeyFiles;
import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The backups that were made from a cluster's folder. They follow its token keys, so that none brings a retired one back. */
final class KnownBackups {
    private static final String SUFFIX = ".path";

    private KnownBackups() {}

    /**
     * Each has a note of its own, so that commands need not take turns. Returns a line if that cannot be written: a full
     * disk is no reason to go without a backup.
     */
    static Optional<String> add(Cluster cluster, Path backup) {
        byte[] path = backup.toString().getBytes(UTF_8);
        Path note = notes(cluster).resolve(Sha256.of(path) + SUFFIX);
        try {
            if (!Files.exists(note)) {
                if (!isOwnFolder(cluster)) {
                    throw new IOException("the folder belongs to another user");
                }
                Folders.create(notes(cluster));
                Folders.replace(note, path);
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of("Until a backup can write to %s, 'rotate token' will not update this one: %s"
                    .formatted(cluster.dir(), e.getMessage()));
        }
    }

    /** What root made in another user's folder would shut that user's commands out. */
    static boolean isOwnFolder(Cluster cluster) throws IOException {
        return (Integer) Files.getAttribute(cluster.dir().resolve("cluster.id"), "unix:uid")
                == new UnixSystem().getUid();
    }

    /** Tells each of the token keys that the folder has now. Returns a line for each that was out of reach. */
    static List<String> updateKeys(Cluster cluster, KeyNote news) throws IOException {
        List<String> failures = new ArrayList<>();
        for (Path note : list(notes(cluster))) {
            Path dir = Path.of(Files.readString(note));
            try {
                // First, since it needs no lock: a restore may be holding that.
                BackupFolder.notesOf(dir, cluster.id()).post(news);
                try (BackupFolder backup = BackupFolder.forAmending(dir, cluster.id())) {
                    Contents contents = backup.contents();
                    // A copy of the folder knows the same backups, and must not take the original's keys out of them.
                    if (contents.wasTakenBy(news.author())) {
                        backup.commit(contents.with(TokenKeyFiles.of(cluster)));
                    }
                }
            } catch (IOException | InputException e) {
                failures.add("The backup %s keeps its old token keys: %s. If it is gone for good, delete %s."
                        .formatted(dir, e.getMessage(), note));
            }
        }
        return failures;
    }

    private static List<Path> list(Path notes) throws IOException {
        if (!Files.exists(notes)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(notes)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
        }
    }

    private static Path notes(Cluster cluster) {
        return cluster.dir().resolve("known-backups");
    }
}
