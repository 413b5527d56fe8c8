package dev.tallowpay.node;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The fingerprints of the token keys that rotations have replaced on this host. Another host that still uses one is behind. */
public record ReplacedKeys(Path tokenKey) {
    /** The caller holds the folder's lock. */
    public void add(String fingerprint) throws IOException {
        List<String> noted = read();
        if (!noted.contains(fingerprint)) {
            List<String> all =
                    Stream.concat(noted.stream(), Stream.of(fingerprint)).toList();
            write(file(), all);
        }
    }

    /** For a restore that was told whose keys to use: another host may have been told to use these. */
    public void dispute(Collection<String> fingerprints) throws IOException {
        if (!fingerprints.isEmpty()) {
            write(disputes(), fingerprints);
        }
    }

    public List<String> read() {
        return read(file());
    }

    /** Those that a host can only still be using because it has missed a rotation. */
    public List<String> undisputed() {
        List<String> disputed = read(disputes());
        return read().stream().filter(key -> !disputed.contains(key)).toList();
    }

    private static void write(Path file, Collection<String> fingerprints) throws IOException {
        Folders.replace(file, String.join("\n", fingerprints).getBytes(StandardCharsets.UTF_8));
    }

    private static List<String> read(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException none) {
            return List.of();
        }
    }

    private Path file() {
        return tokenKey.resolveSibling("replaced-token-keys");
    }

    private Path disputes() {
        return tokenKey.resolveSibling("disputed-token-keys");
    }
}
