package dev.tallowpay.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes whole folders, without following symbolic links. */
public final class Folders {
    private Folders() {}

    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            for (Path path : parentsFirst(folder).reversed()) {
                Files.delete(path);
            }
        }
    }

    public static void copy(Path from, Path to) throws IOException {
        Files.createDirectories(to.resolve("..").normalize());
        for (Path path : parentsFirst(from)) {
            Path copy = to.resolve(from.relativize(path));
            if (Files.isSymbolicLink(path)) {
                Files.createSymbolicLink(copy, path.toRealPath());
            } else {
                Files.copy(path, copy);
            }
        }
    }

    /** Whether the folder, or the one that it links to, exists and has anything in it. */
    public static boolean hasContents(Path folder) throws IOException {
        if (!Files.exists(folder)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.findAny().isPresent();
        }
    }

    private static List<Path> parentsFirst(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.toList();
        }
    }
}
