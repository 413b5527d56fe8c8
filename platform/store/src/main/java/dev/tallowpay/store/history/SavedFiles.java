package dev.tallowpay.store.history;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.history.files.DraftFile;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Deletes the files that neither the history nor any save needs. Use it on the changes' thread. */
final class SavedFiles {
    private static final System.Logger LOG = System.getLogger(SavedFiles.class.getName());

    private final Path folder;

    /** Of the last committed save, and of all later ones: a record that seemed to fail may be on disk all the same. */
    private final ArrayDeque<Set<String>> saves = new ArrayDeque<>();

    private final Set<String> used = new HashSet<>();

    SavedFiles(Path folder, Set<String> opened) throws IOException {
        this.folder = folder;
        // Under load the background is always busy, so what a crash has left must be known from what it writes.
        Folders.list(folder).forEach(file -> used.add(file.toFile().getName()));
        saved(opened);
    }

    void saved(Set<String> names) {
        saves.add(names);
        used.addAll(names);
    }

    void used(Set<String> names) {
        used.addAll(names);
    }

    void committed(Set<String> names) {
        while (saves.contains(names) && !saves.getFirst().equals(names)) {
            saves.removeFirst();
        }
    }

    /** @param mayBeNew names of files that work in the background may have written, and that are not yet in use */
    void sweep(Set<String> inUse, Predicate<String> mayBeNew) {
        Set<String> needed = new HashSet<>(inUse);
        saves.forEach(needed::addAll);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                String name = file.toFile().getName();
                if ((HistoryFiles.isOne(file) || name.endsWith(DraftFile.SUFFIX))
                        && !needed.contains(name)
                        && (used.remove(name) || !mayBeNew.test(name))) {
                    Files.deleteIfExists(file);
                }
            }
        } catch (IOException | DirectoryIteratorException e) {
            LOG.log(Level.WARNING, "Cannot delete a file of history that is no longer needed: {0}", e.getMessage());
        }
    }
}
