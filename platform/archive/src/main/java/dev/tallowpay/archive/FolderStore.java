package dev.tallowpay.archive;

import dev.tallowpay.files.Folders;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Objects as files. It never makes its root, which may be a share that is not mounted. */
record FolderStore(Path root) implements ObjectStore {
    @Override
    public boolean putOnce(String name, Upload contents) throws IOException {
        Path file = resolve(name);
        Path folder = file.resolveSibling(".").normalize();
        Folders.create(folder);
        Path draft = folder.resolve("." + UUID.randomUUID());
        boolean created = true;
        try (InputStream bytes = contents.source().open()) {
            Files.copy(bytes, draft);
            Folders.sync(draft);
            // Unlike a rename, a link replaces nothing.
            Files.createLink(file, draft);
        } catch (FileAlreadyExistsException e) {
            created = false;
        } finally {
            Files.deleteIfExists(draft);
        }
        Folders.sync(folder);
        return created || holds(name, contents);
    }

    @Override
    public InputStream get(String name) throws IOException {
        return Files.newInputStream(resolve(name));
    }

    @Override
    public byte[] get(String name, long offset, int bytes) throws IOException {
        try (DataInputStream in = new DataInputStream(get(name))) {
            byte[] range = new byte[bytes];
            in.skipNBytes(offset);
            in.readFully(range);
            return range;
        } catch (EOFException e) {
            throw new IOException(resolve(name) + " is too short", e);
        }
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        try (Stream<Path> files = Files.list(resolve(folder))) {
            return files.map(file -> file.toFile().getName())
                    .filter(name -> name.compareTo(after) > 0 && ObjectNames.isOne(name))
                    .sorted()
                    .filter(name -> !Files.isDirectory(root.resolve(folder, name)))
                    .limit(limit)
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(resolve(name));
    }

    @Override
    public void close() {}

    private Path resolve(String name) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new IOException("the archive's folder " + root + " does not exist");
        }
        return root.resolve(ObjectNames.require(name));
    }
}
