package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Seeding;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.cluster.TokenKeyFiles;
import dev.tallowpay.files.Folders;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes a new cluster from a backup. Every replica starts with its shard's checkpoint, and an empty log. */
public final class Restore {
    private Restore() {}

    /**
     * What a restore came to.
     *
     * @param began the backup holds every write that was acknowledged before this instant
     * @param keysFrom where the token keys were taken from; empty if all had been retired, and the folder has a new one
     * @param seeded how many of all the store nodes are this machine's
     * @param issuers the providers whose tokens the new cluster accepts
     */
    public record Result(Instant began, Optional<Path> keysFrom, int seeded, int storeNodes, List<Issuer> issuers) {}

    public static Result run(Path from, Path dir, Optional<String> host, Optional<String> keyChoice)
            throws IOException {
        try (BackupFolder backup = BackupFolder.forReading(from)) {
            Contents contents = backup.contents();
            LatestKeys latest = LatestKeys.of(from, backup.cluster(), contents, keyChoice);
            TokenKeyFiles keys = latest.found().map(LatestKeys.Found::keys).orElse(new TokenKeyFiles(Map.of()));
            try (Seeding seeding = Seeding.begin(dir, contents.cluster().with(keys), contents.cut(), host)) {
                seeding.dropTokenKeys(latest.retired());
                List<Slot> stores = seeding.stores();
                Shards.each(stores.size(), index -> {
                    Slot store = stores.get(index);
                    Path checkpoint = seeding.emptyCheckpoint(store);
                    Contents.Shard shard = contents.shards().get(store.group());
                    for (Contents.Item item : shard.files()) {
                        backup.blobs().extract(item, checkpoint);
                    }
                    verifyPosition(backup, shard, store.group());
                    Folders.sync(checkpoint);
                    seeding.seed(store, checkpoint, shard.index());
                    return store;
                });
                if (host.isEmpty()) {
                    verifyOthers(backup, contents, stores);
                }
                KeyNews.inherit(seeding.cluster(), latest);
                seeding.finish();
                return new Result(
                        Instant.parse(contents.began()),
                        latest.found().map(LatestKeys.Found::place),
                        stores.size(),
                        contents.shards().size() * Roster.REPLICAS,
                        seeding.cluster().topology().access().issuers());
            }
        }
    }

    /** A restore is also how a backup is tested, on a machine that may have none of its replicas. */
    private static void verifyOthers(BackupFolder backup, Contents contents, List<Slot> seeded) throws IOException {
        Shards.each(contents.shards().size(), shard -> {
            if (seeded.stream().noneMatch(store -> store.group() == shard)) {
                for (Contents.Item item : contents.shards().get(shard).files()) {
                    if (!backup.blobs().intact(item.blob())) {
                        throw new IOException("the backup is damaged: " + item.blob() + " does not match its checksum");
                    }
                }
                verifyPosition(backup, contents.shards().get(shard), shard);
            }
            return shard;
        });
    }

    /** Checksums show only that the files are as they were fetched, and earlier releases checked no more than that. */
    private static void verifyPosition(BackupFolder backup, Contents.Shard shard, int group) throws IOException {
        try (Aliases checkpoint = backup.blobs().asCheckpoint(shard.files())) {
            try {
                StateFiles.verifyPosition(checkpoint.folder(), shard.index());
            } catch (IOException e) {
                throw new IOException(
                        "the backup is damaged in store group %s: %s".formatted(group, e.getMessage()), e);
            }
        }
    }
}
