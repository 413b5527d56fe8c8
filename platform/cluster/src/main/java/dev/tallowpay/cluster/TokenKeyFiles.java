package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Folders;
import dev.tallowpay.files.RotatingKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * All the token keys that a cluster accepts: the one in use, and those of a rotation under way.
 *
 * @param byName in Base64, by the names of their files
 */
public record TokenKeyFiles(Map<String, String> byName) {
    private static final String IN_USE = "token.key";

    public static TokenKeyFiles of(Cluster cluster) throws IOException {
        return read(new Folder(cluster.dir()));
    }

    static TokenKeyFiles fresh() {
        return new TokenKeyFiles(Map.of(
                IN_USE, Base64.getEncoder().encodeToString(Secrets.random().getBytes(UTF_8))));
    }

    /** What is left of that cluster in this folder, which a disaster may have taken or spoilt. */
    public static Optional<TokenKeyFiles> survivingIn(Path dir, String cluster) {
        try {
            return Files.readString(dir.resolve("cluster.id")).strip().equals(cluster)
                    ? Optional.of(read(new Folder(dir)))
                    : Optional.empty();
        } catch (IOException gone) {
            return Optional.empty();
        }
    }

    public Set<String> fingerprints() {
        return byName.values().stream().map(TokenKeyFiles::fingerprint).collect(Collectors.toCollection(TreeSet::new));
    }

    /** The fingerprint of the key in use; empty if there is none. */
    public String inUse() {
        return Optional.ofNullable(byName.get(IN_USE))
                .map(TokenKeyFiles::fingerprint)
                .orElse("");
    }

    /** The key with this fingerprint alone, in use. Empty if it is none of these. */
    public Optional<TokenKeyFiles> using(String fingerprint) {
        return byName.values().stream()
                .filter(key -> fingerprint(key).equals(fingerprint))
                .findAny()
                .map(key -> new TokenKeyFiles(Map.of(IN_USE, key)));
    }

    /** The fingerprints of all but the next key, which gateways may not have read yet. */
    public Set<String> broughtIntoUse() {
        Map<String, String> used = new TreeMap<>(byName);
        used.remove(new RotatingKey(Path.of(IN_USE)).next().toString());
        return new TokenKeyFiles(used).fingerprints();
    }

    /** Empty if the key in use is among these fingerprints. */
    public Optional<TokenKeyFiles> without(Set<String> retired) {
        Map<String, String> left = new TreeMap<>(byName);
        left.values().removeIf(key -> retired.contains(fingerprint(key)));
        return left.containsKey(IN_USE) ? Optional.of(new TokenKeyFiles(left)) : Optional.empty();
    }

    private static String fingerprint(String encoded) {
        return RotatingKey.fingerprint(Base64.getDecoder().decode(encoded));
    }

    static boolean isOne(String name) {
        return name.startsWith(IN_USE);
    }

    /** Replaces all that the folder has. */
    void writeTo(Folder folder) throws IOException {
        for (Path file : files(folder)) {
            String key = byName.get(String.valueOf(file.getFileName()));
            if (key == null) {
                Files.deleteIfExists(file);
            } else {
                folder.write(file, Base64.getDecoder().decode(key));
            }
        }
        Folders.sync(folder.dir());
    }

    private static TokenKeyFiles read(Folder folder) throws IOException {
        new RotatingKey(folder.tokenKey()).accepted();
        Map<String, String> byName = new TreeMap<>();
        for (Path file : files(folder)) {
            try {
                byName.put(
                        String.valueOf(file.getFileName()),
                        Base64.getEncoder().encodeToString(Files.readAllBytes(file)));
            } catch (NoSuchFileException noRotation) {
                // Only the key in use is always there.
            }
        }
        return new TokenKeyFiles(byName);
    }

    /** In the order in which a key moves, so that none is missed while it does. */
    private static List<Path> files(Folder folder) {
        RotatingKey key = new RotatingKey(folder.tokenKey());
        return List.of(key.next(), key.current(), key.previous());
    }
}
