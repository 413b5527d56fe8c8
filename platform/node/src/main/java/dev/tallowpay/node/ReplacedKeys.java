package dev.tallowpay.node;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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
            Folders.replace(file(), String.join("\n", all).getBytes(StandardCharsets.UTF_8));
        }
    }

    public List<String> read() {
        try {
            return Files.readAllLines(file());
        } catch (IOException none) {
            return List.of();
        }
    }

    private Path file() {
        return tokenKey.resolveSibling("replaced-token-keys");
    }
}
