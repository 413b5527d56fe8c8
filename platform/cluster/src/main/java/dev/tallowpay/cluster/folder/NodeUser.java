package dev.tallowpay.cluster.folder;

import com.sun.security.auth.module.UnixSystem;
import dev.tallowpay.cluster.error.InputException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Keeps root from shutting out the user whose nodes run from a folder. That user could not read the files that root writes. */
public final class NodeUser {
    private static final int ROOT = 0;

    private final Folder folder;
    private final boolean callerIsRoot;

    public NodeUser(Path dir) {
        this(dir, new UnixSystem().getUid() == ROOT);
    }

    NodeUser(Path dir, boolean callerIsRoot) {
        this.folder = new Folder(dir);
        this.callerIsRoot = callerIsRoot;
    }

    /** For a command that changes the folder or launches nodes. */
    public void require() {
        other().ifPresent(uid -> {
            throw new InputException(
                    ("the nodes of %1$s were started by user %2$s, who could not read what root writes."
                                    + " Run this as that user: sudo -u '#%2$s'. To run the nodes as root from now on: chown -R root %1$s")
                            .formatted(folder.dir(), uid));
        });
    }

    /** Whether a command that only reads may keep what it has fetched. */
    public boolean mayWrite() {
        return other().isEmpty();
    }

    /** Each launch writes its node's configuration. A folder that has launched nothing is anybody's. */
    private Optional<Integer> other() {
        if (!callerIsRoot) {
            return Optional.empty();
        }
        try (DirectoryStream<Path> configs = Files.newDirectoryStream(folder.run(""), "*.properties")) {
            for (Path config : configs) {
                int uid = (Integer) Files.getAttribute(config, "unix:uid");
                if (uid != ROOT) {
                    return Optional.of(uid);
                }
            }
            return Optional.empty();
        } catch (IOException neverLaunched) {
            return Optional.empty();
        }
    }
}
