package dev.tallowpay.cluster.cut;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * A temporary folder of symbolic links, through which RocksDB reads a backup. It needs the files under their original
 * names, and cannot be given every path that a user may choose. The backup's own file system may have no links.
 */
record Aliases(Path folder) implements AutoCloseable {
    static Aliases of(Map<String, Path> filesByName) throws IOException {
        Aliases aliases = new Aliases(Files.createTempDirectory("tallowpay-"));
        try {
            for (Map.Entry<String, Path> file : filesByName.entrySet()) {
                Files.createSymbolicLink(
                        aliases.path(file.getKey()), file.getValue().toAbsolutePath());
            }
        } catch (IOException e) {
            aliases.close();
            throw e;
        }
        return aliases;
    }

    Path path(String name) {
        return folder.resolve(Path.of(name).getFileName());
    }

    @Override
    public void close() throws IOException {
        Folders.delete(folder);
    }
}
