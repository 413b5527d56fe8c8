package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.seed.Seeding;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.gateway.auth.Issuer;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Makes a new cluster from a saved cut. Every replica starts with its shard's checkpoint, and an empty log. */
public final class Restore {
    private Restore() {}

    /**
     * What a restore came to.
     *
     * @param began it holds every write that was acknowledged before this instant
     *
     * @param seeded how many of all the store nodes are this machine's
     * @param access whose tokens the new cluster accepts, and its guards
     * @param leftOut the other providers of the cut
     * @param otherAuthority another authority than before signs its gateways' certificates
     */
    public record Result(
            Instant began, int seeded, int storeNodes, Access access, List<Issuer> leftOut, boolean otherAuthority) {}

    public static Result run(Path from, Path dir, Optional<String> host) throws IOException {
        try (SavedCut cut = BackupCut.open(from)) {
            return run(cut, dir, host);
        }
    }

    public static Result run(SavedCut cut, Path dir, Optional<String> host) throws IOException {
        try (Seeding seeding = Seeding.begin(dir, cut.blueprint(), cut.id(), cut.datedThrough(), host)) {
            Topology topology = seeding.cluster().topology();
            cut.requireFit(topology);
            List<Issuer> leftOut = cut.blueprint().access().issuers().stream()
                    .filter(saved -> !topology.access().issuers().contains(saved))
                    .toList();
            List<Slot> stores = seeding.stores();
            Shards.each(cut.groups(), group -> {
                List<Slot> replicas =
                        stores.stream().filter(store -> store.group() == group).toList();
                if (!replicas.isEmpty()) {
                    seed(cut, seeding, replicas);
                } else if (host.isEmpty()) {
                    verify(cut, group, dir.resolve("verifying-" + group));
                }
                return group;
            });
            seeding.finish();
            return new Result(
                    cut.time(),
                    stores.size(),
                    cut.groups().size() * topology.resilience().replicas(),
                    topology.access(),
                    leftOut,
                    seeding.leavesAuthorityOf(cut.blueprint()));
        }
    }

    /** The first of a group's replicas gets the checkpoint, and the others a copy of that. */
    private static void seed(SavedCut cut, Seeding seeding, List<Slot> replicas) throws IOException {
        Path checkpoint = seeding.emptyCheckpoint(replicas.getFirst());
        long index = cut.extract(replicas.getFirst().group(), checkpoint, seeding.downloads(replicas.getFirst()));
        for (Slot other : replicas.subList(1, replicas.size())) {
            Path copy = seeding.emptyCheckpoint(other);
            try (DirectoryStream<Path> files = Files.newDirectoryStream(checkpoint)) {
                for (Path file : files) {
                    Folders.sync(Files.copy(file, copy.resolve(file.getFileName())));
                }
            }
            Folders.sync(copy);
            seeding.seed(other, copy, index);
        }
        Folders.sync(checkpoint);
        seeding.seed(replicas.getFirst(), checkpoint, index);
    }

    /** A restore is also how a backup is tested, on a machine that may have none of its replicas. */
    private static void verify(SavedCut cut, int group, Path scratch) throws IOException {
        Folders.delete(scratch);
        try {
            Privacy.close(Files.createDirectory(scratch));
            cut.verify(group, scratch);
        } finally {
            Folders.delete(scratch);
        }
    }
}
