package dev.tallowpay.cluster.start;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.folder.HandOut;
import dev.tallowpay.store.archive.ArchiveSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Whether a folder from {@code init} may found its cluster. A copy of it may have done so on machines that are gone, which
 * no host here can know. So it may only while it is fresh, and only once for each archive.
 */
record FoundingPermit(Cluster cluster) {
    private static final Duration VALID_FOR = Duration.ofHours(1);

    /**
     * Returns what is in the way, if anything is. The same folder can take it again.
     *
     * @throws IOException if the archive fails, which may pass
     */
    Optional<String> take() throws IOException {
        HandOut handOut = new HandOut(cluster.folder());
        Optional<Instant> issued = handOut.issued();
        Optional<String> expiry = issued.flatMap(FoundingPermit::expiry);
        Optional<ArchiveSettings> archive = ArchiveSettings.of(cluster.view());
        return issued.isEmpty() || expiry.isPresent() || archive.isEmpty()
                ? expiry
                : claim(handOut, archive.get().location());
    }

    private static Optional<String> expiry(Instant issued) {
        return Optional.of(
                        "this folder was made by 'init' at %s, so a copy of it may have begun its cluster already. If so, restore a backup. If not, run 'init --renew' on any one host"
                                .formatted(issued))
                .filter(_ -> Duration.between(issued, Instant.now()).abs().compareTo(VALID_FOR) > 0);
    }

    private Optional<String> claim(HandOut handOut, ArchiveLocation location) throws IOException {
        try (ObjectStore archive = location.open()) {
            return archive.putOnce(
                            "founded/" + handOut.id().orElseThrow(),
                            handOut.copyId().getBytes(UTF_8))
                    ? Optional.empty()
                    : Optional.of(taken(location));
        } catch (IOException e) {
            throw new IOException("a new cluster begins once its archive can be written: " + e.getMessage(), e);
        }
    }

    /** Hosts that start together all try, and all but one lose. */
    private String taken(ArchiveLocation location) {
        return cluster.layout().agents().stream().allMatch(cluster::isLocal)
                ? "the archive %s shows that a copy of this folder has begun its cluster. If its hosts are lost, restore it. For a new cluster, 'init' an empty folder"
                        .formatted(location.url())
                : "another host is founding the cluster. If that never ends, this folder was used before: restore from %s, or 'init' an empty folder"
                        .formatted(location.url());
    }
}
