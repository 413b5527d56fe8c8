package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.TokenKeyFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;

/**
 * The newest token keys that a restore can find, and where. A copy of a backup hears of no rotation, but it names the
 * cluster's folder and the backup that it is a copy of, and those do.
 */
record LatestKeys(TokenKeyFiles keys, Path place) {
    static LatestKeys of(Path backup, Contents contents) {
        return Optional.ofNullable(contents.places())
                .flatMap(places -> inCluster(Path.of(places.cluster()), places.clusterId())
                        .or(() -> inBackup(Path.of(places.backup()), places.clusterId(), contents)))
                .orElseGet(() -> new LatestKeys(contents.cluster().tokenKeys(), backup));
    }

    private static Optional<LatestKeys> inCluster(Path dir, String cluster) {
        return TokenKeyFiles.survivingIn(dir, cluster).map(keys -> new LatestKeys(keys, dir));
    }

    private static Optional<LatestKeys> inBackup(Path dir, String cluster, Contents copied) {
        try {
            Contents contents = BackupFolder.contentsOf(dir);
            boolean later = contents.places() != null
                    && contents.places().clusterId().equals(cluster)
                    && !Instant.parse(contents.began()).isBefore(Instant.parse(copied.began()));
            return later ? Optional.of(new LatestKeys(contents.cluster().tokenKeys(), dir)) : Optional.empty();
        } catch (IOException | InputException gone) {
            return Optional.empty();
        }
    }
}
