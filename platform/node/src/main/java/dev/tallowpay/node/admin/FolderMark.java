package dev.tallowpay.node.admin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Says which folder of its machine a node runs from. It is the same under any path and in any container, and a copy's differs. */
public final class FolderMark {
    /** Its name in a node's status. */
    public static final String FACT = "folder";

    private FolderMark() {}

    public static String of(Path folder) {
        try {
            return Files.getAttribute(folder, "unix:dev") + ":" + Files.getAttribute(folder, "unix:ino");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
