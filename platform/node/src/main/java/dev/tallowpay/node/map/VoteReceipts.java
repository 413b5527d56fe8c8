package dev.tallowpay.node.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.files.UserState;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The names of the latest papers in a {@link BallotBox}. They are kept in the user's state directory, so they stay when
 * the cluster's folder goes back to an old copy. They are only evidence: a host that cannot keep them votes without.
 */
record VoteReceipts(MapFolder maps) {
    /** A folder that has no host's name, such as the copy that was handed out, may have voted as any. */
    List<Path> list() {
        try {
            Path all = ofAllHosts();
            Path own = dir();
            List<Path> dirs = own.equals(all) ? entries(all) : List.of(own);
            return Stream.concat(Stream.of(all), dirs.stream())
                    .flatMap(dir -> entries(dir).stream())
                    .toList();
        } catch (IOException none) {
            return List.of();
        }
    }

    void add(String name, List<Path> superseded) {
        try {
            Path dir = dir();
            Folders.create(dir);
            Folders.sync(Files.write(dir.resolve(name), new byte[0]));
            Folders.sync(dir);
            for (Path old : superseded) {
                Files.deleteIfExists(old);
            }
        } catch (IOException e) {
            System.getLogger(VoteReceipts.class.getName())
                    .log(Level.DEBUG, "cannot note a vote outside the cluster''s folder: {0}", e.toString());
        }
    }

    private static List<Path> entries(Path dir) {
        try (Stream<Path> files = Files.list(dir)) {
            return files.toList();
        } catch (IOException none) {
            return List.of();
        }
    }

    /** Hosts may share a home folder, and each have the cluster at the same path. */
    private Path dir() throws IOException {
        Path host = maps.dir().resolveSibling("run").resolve("host");
        return Files.exists(host) ? ofAllHosts().resolve(Sha256.of(host)) : ofAllHosts();
    }

    /** A copy of the folder elsewhere has votes of its own, and so has another cluster that takes its place. */
    private Path ofAllHosts() throws IOException {
        Path real = maps.dir().toRealPath();
        String voter = Files.readString(maps.dir().resolveSibling("cluster.id")).strip() + " " + real;
        return UserState.dir().resolve("votes").resolve(Sha256.of(voter.getBytes(UTF_8)));
    }
}
