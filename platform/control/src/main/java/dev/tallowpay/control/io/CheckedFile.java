package dev.tallowpay.control.io;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A file that begins with a checksum. It holds secrets, so its folder is closed to other users. */
public record CheckedFile(Path folder, String name) implements SavedFile {
    @Override
    public Optional<byte[]> read() throws IOException {
        Path file = folder.resolve(name);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        byte[] stored = Files.readAllBytes(file);
        if (stored.length >= Integer.BYTES) {
            byte[] contents = Arrays.copyOfRange(stored, Integer.BYTES, stored.length);
            if (ByteBuffer.wrap(stored).getInt() == checksum(contents)) {
                return Optional.of(contents);
            }
        }
        throw new IOException(file + " is damaged");
    }

    public static void createPrivately(Path folder) throws IOException {
        Folders.create(folder);
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    }

    @Override
    public void write(byte[] contents) throws IOException {
        createPrivately(folder);
        Folders.replace(
                folder.resolve(name),
                ByteBuffer.allocate(Integer.BYTES + contents.length)
                        .putInt(checksum(contents))
                        .put(contents)
                        .array());
    }

    /** Inverted, so that a file of zeros fails. */
    private static int checksum(byte[] contents) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents);
        return (int) ~checksum.getValue();
    }
}
