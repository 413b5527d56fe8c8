package dev.tallowpay.cluster;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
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

    /** For the map, which even a command that only reads may have fetched. */
    void giveBack(Path file) throws IOException {
        Optional<Integer> user = other();
        if (user.isPresent()) {
            try {
                Files.setAttribute(file, "unix:uid", user.get(), NOFOLLOW_LINKS);
            } catch (NoSuchFileException superseded) {
                // Its writer sees to the later one.
            }
        }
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
