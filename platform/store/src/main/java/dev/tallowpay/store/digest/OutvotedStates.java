package dev.tallowpay.store.digest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Supplier;

/**
 * What a replica keeps on disk about being outvoted. A majority can be wrong, as when one of it was copied from the other,
 * so the state that lost is kept until an operator deletes it.
 *
 * @param live gives the flat folder of the state in use
 */
public record OutvotedStates(Supplier<Path> live, Path kept) {
    /** It lies among the state's files, and so goes with them. */
    private static final String MARKER = "outvoted";

    /** Whether the state in use was outvoted, perhaps before a restart. */
    public boolean isMarked() {
        return Files.exists(live.get().resolve(MARKER));
    }

    public void mark(String finding) throws IOException {
        Folders.replace(live.get().resolve(MARKER), (finding + "\n").getBytes(UTF_8));
    }

    public boolean anyKept() {
        return Files.exists(kept);
    }

    /** Links the files of a state that is closed. A fault that comes again and again must not fill the disk, so two stay. */
    public void keep() throws IOException {
        Path partial = kept.resolve("partial");
        Folders.delete(partial);
        Folders.create(partial);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(live.get(), Files::isRegularFile)) {
            for (Path file : files) {
                if (!file.endsWith(MARKER)) {
                    Files.createLink(partial.resolve(file.getFileName()), file);
                }
            }
        }
        Folders.sync(partial);
        Path target = kept.resolve(Files.exists(kept.resolve("first")) ? "latest" : "first");
        Folders.delete(target);
        Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(kept);
    }
}
