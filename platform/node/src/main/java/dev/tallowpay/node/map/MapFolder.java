package dev.tallowpay.node.map;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The newest map that a machine has heard of. All its nodes and commands write here, and a lock would let a frozen one
 * stop the rest. So each map has a file named by its stamp, and the highest counts.
 */
public record MapFolder(Path dir) {
    private static final Pattern NAME = Pattern.compile("\\p{XDigit}{16}");
    private static final String RIVAL = ".rival";

    public Optional<ClusterMap> read() throws IOException {
        while (true) {
            List<Long> stamps = stamps();
            if (stamps.isEmpty()) {
                return Optional.empty();
            }
            Path file = file(stamps.getLast());
            try {
                ClusterMap map = MapText.parse(Files.readString(file));
                if (map.stamp() != stamps.getLast()) {
                    throw new IllegalArgumentException("its checksum does not match");
                }
                return Optional.of(map);
            } catch (NoSuchFileException superseded) {
                // Its successor is there already.
            } catch (IllegalArgumentException | CharacterCodingException e) {
                throw new IOException(file + " is damaged; copy " + dir + " from another host: " + e.getMessage(), e);
            }
        }
    }

    /** Keeps the map if its version is the highest. */
    public void offer(ClusterMap map) throws IOException {
        List<Long> stamps = stamps();
        if (stamps.isEmpty() || ClusterMap.versionOf(stamps.getLast()) < map.version()) {
            replace(stamps, map);
        }
    }

    /** Keeps the map in place of any other of its version, too. */
    public void prefer(ClusterMap map) throws IOException {
        long stamp = map.stamp();
        List<Long> stamps = stamps();
        if (stamps.isEmpty()
                || (stamps.getLast() != stamp && ClusterMap.versionOf(stamps.getLast()) <= map.version())) {
            replace(stamps.stream().filter(other -> other != stamp).toList(), map);
        }
    }

    /** Keeps a map of the other side of a split, which says where that side's nodes are. */
    void noteRival(String text) throws IOException {
        write(dir.resolve(RIVAL), text);
    }

    public Optional<ClusterMap> rival() throws IOException {
        Path file = dir.resolve(RIVAL);
        return Files.exists(file) ? Optional.of(MapText.parse(Files.readString(file))) : Optional.empty();
    }

    private void replace(List<Long> old, ClusterMap map) throws IOException {
        write(file(map.stamp()), MapText.format(map));
        for (long stamp : old) {
            Files.deleteIfExists(file(stamp));
        }
    }

    /** In one step that outlasts a power cut, beside any other writer. */
    static void write(Path file, String text) throws IOException {
        Path parent = file.resolveSibling(".").normalize();
        Folders.create(parent);
        Path draft = Files.writeString(Files.createTempFile(parent, ".", ".draft"), text);
        Folders.sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(parent);
    }

    private List<Long> stamps() throws IOException {
        if (!Files.isDirectory(dir)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(dir)) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .filter(NAME.asMatchPredicate())
                    .map(HexFormat::fromHexDigitsToLong)
                    .sorted()
                    .toList();
        }
    }

    public Path file(long stamp) {
        return dir.resolve(HexFormat.of().toHexDigits(stamp));
    }
}
