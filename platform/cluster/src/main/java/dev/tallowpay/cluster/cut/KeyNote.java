package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.TokenKeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's folder last said of its token keys. Its fields are the format of the file.
 *
 * @param author tells the folder from its copies, from that of a cloned machine, and from other hosts' folders with the same path
 * @param at when it said so
 * @param confirmed when a backup last found that all running gateways accept exactly the folder's keys
 * @param inUse the fingerprint of its {@code token.key}; empty if the note does not say
 * @param held the fingerprints of the keys that it accepted
 * @param retired the fingerprints of the keys that it, or a cluster that it was restored from, has given up
 * @param keys left out where no other secrets are kept
 * @param sources the backups that it descends from
 */
record KeyNote(
        String cluster,
        String folder,
        String author,
        String at,
        String confirmed,
        String inUse,
        Set<String> held,
        Set<String> retired,
        @Nullable TokenKeyFiles keys,
        List<Source> sources) {
    /** A backup, and the cluster that it is of. */
    record Source(String cluster, String backup) {}

    static String authorOf(Cluster cluster) throws IOException {
        // Not the device, whose number may change at a boot.
        return "%s %s %s %s %s"
                .formatted(
                        cluster.id(),
                        cluster.host().orElse(""),
                        MachinePrint.of(Path.of("/")),
                        Files.getAttribute(cluster.dir(), "unix:ino"),
                        cluster.dir());
    }

    Instant instant() {
        return Instant.parse(at);
    }

    /** The keys that were held and are not among these have been retired. */
    KeyNote holding(TokenKeyFiles now) {
        Set<String> gone = new TreeSet<>(held);
        gone.removeAll(now.fingerprints());
        gone.addAll(retired);
        return new KeyNote(cluster, folder, author, at, confirmed, now.inUse(), now.fingerprints(), gone, now, sources);
    }

    /** The folder knows best, if it is still there and has not gone back to a copy from before this note. */
    KeyNote refreshed() {
        Path dir = Path.of(folder);
        return TokenKeyFiles.survivingIn(dir, cluster)
                .filter(_ -> NoteBoard.in(dir, cluster).notes().stream()
                        .anyMatch(own ->
                                own.author.equals(author) && !own.instant().isBefore(instant())))
                .map(this::holding)
                .orElse(this);
    }

    KeyNote confirmedNow() {
        return new KeyNote(cluster, folder, author, at, at, inUse, held, retired, keys, sources);
    }

    KeyNote retiring(Set<String> all) {
        return new KeyNote(cluster, folder, author, at, confirmed, inUse, held, all, keys, sources);
    }

    KeyNote withoutKeys() {
        return new KeyNote(cluster, folder, author, at, confirmed, inUse, held, retired, null, sources);
    }

    Optional<TokenKeyFiles> knownKeys() {
        return Optional.ofNullable(keys);
    }
}
