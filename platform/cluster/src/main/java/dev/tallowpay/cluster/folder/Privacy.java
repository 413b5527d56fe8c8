package dev.tallowpay.cluster.folder;

import dev.tallowpay.cluster.error.ClusterException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps data, logs and secrets from the machine's other users, whatever made or copied them. */
public final class Privacy {
    /** Goes before a node's command, so that no file of its own, its libraries' or its JVM's is open to others. */
    public static final List<String> UMASK = List.of("sh", "-c", "umask 077 && exec \"$@\"", "sh");

    private static final Set<PosixFilePermission> OWNER = PosixFilePermissions.fromString("rwx------");

    private Privacy() {}

    /** The folder itself stays open, as does the authority's certificate: other users' tools need them. */
    public static void enforce(Folder folder) {
        try (Stream<Path> entries =
                Stream.concat(list(folder.dir()), list(folder.dir().resolve("tls")))) {
            for (Path entry : entries.filter(Privacy::confidential).toList()) {
                close(entry);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot keep " + folder.dir() + " from other users", e);
        }
    }

    /** Follows a link. A volume's root may belong to somebody else, and then what is in it is closed instead. */
    public static void close(Path path) throws IOException {
        Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(path));
        try {
            if (permissions.retainAll(OWNER)) {
                Files.setPosixFilePermissions(path, permissions);
            }
        } catch (FileSystemException notOurs) {
            try (Stream<Path> entries = Files.isReadable(path) ? list(path) : Stream.empty()) {
                for (Path entry : entries.toList()) {
                    close(entry);
                }
            }
        }
    }

    private static boolean confidential(Path entry) {
        return Files.exists(entry)
                && String.valueOf(entry.getFileName())
                        .matches("(store|control)-[0-9.]+|logs|run|view|.*\\.key(\\.next)?");
    }

    private static Stream<Path> list(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return Stream.empty();
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList().stream();
        }
    }
}
