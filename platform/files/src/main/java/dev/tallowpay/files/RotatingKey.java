package dev.tallowpay.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A secret's file, and the two beside it that exist during a rotation. A key moves from {@link #next} to {@link
 * #current} to {@link #previous}, and is accepted in all three.
 */
public record RotatingKey(Path current) {
    public static final int MIN_BYTES = 32;

    private static final int FINGERPRINT_DIGITS = 8;

    public Path next() {
        return Path.of(current + ".next");
    }

    public Path previous() {
        return Path.of(current + ".previous");
    }

    /** The distinct keys. They are read in the order in which they move, so none is missed while it does. */
    public List<byte[]> accepted() throws IOException {
        List<byte[]> keys = new ArrayList<>();
        for (Path file : List.of(next(), current, previous())) {
            // Every node looks each second, and an exception is dear.
            if (file.equals(next())
                    ? !hasNext()
                    : !file.equals(current) && !file.toFile().exists()) {
                continue;
            }
            try {
                byte[] key = read(file);
                if (keys.stream().noneMatch(other -> Arrays.equals(key, other))) {
                    keys.add(key);
                }
            } catch (NoSuchFileException absent) {
                if (file.equals(current)) {
                    throw new IOException(current + " is missing", absent);
                }
            }
        }
        return List.copyOf(keys);
    }

    /** An empty file is a copy that has not been written yet, or that a power cut has taken. No node has accepted it. */
    public boolean hasNext() {
        return next().toFile().length() > 0;
    }

    /** The files may have been copied here a moment ago, and a key that others rely on must outlast a power cut. */
    public void sync() throws IOException {
        for (Path file : List.of(next(), current, previous())) {
            try {
                Folders.sync(file);
            } catch (NoSuchFileException absent) {
                // Or it has moved on, to a name that comes later.
            }
        }
        Folders.sync(current.resolveSibling("."));
    }

    /** The key that a rotation has replaced, until it is retired. One that is cut short leaves a copy of the current key. */
    public Optional<byte[]> outgoing() throws IOException {
        try {
            byte[] key = read(previous());
            return Arrays.equals(key, read(current)) ? Optional.empty() : Optional.of(key);
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        }
    }

    /** Names a key without giving it away: the first 8 hex digits of its SHA-256. */
    public static String fingerprint(byte[] key) {
        return Sha256.of(key).substring(0, FINGERPRINT_DIGITS);
    }

    private static byte[] read(Path file) throws IOException {
        byte[] key = Files.readAllBytes(file);
        if (key.length < MIN_BYTES) {
            throw new IOException("%s has %s bytes, and a key needs %s".formatted(file, key.length, MIN_BYTES));
        }
        return key;
    }
}
