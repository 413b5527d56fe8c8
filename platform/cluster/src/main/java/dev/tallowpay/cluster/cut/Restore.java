package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Seeding;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Makes a new cluster from a backup. Every replica starts with its shard's checkpoint, and an empty log. */
public final class Restore {
    private Restore() {}

    /**
     * What a restore came to.
     *
     * @param began the backup holds every write that was acknowledged before this instant
     * @param keysFrom where the token keys were taken from
     */
    public record Result(Instant began, Path keysFrom) {}

    public static Result run(Path from, Path dir, Optional<String> host) throws IOException {
        try (BackupFolder backup = BackupFolder.forReading(from)) {
            Contents contents = backup.contents();
            LatestKeys latest = LatestKeys.of(from, contents);
            try (Seeding seeding = Seeding.begin(dir, contents.cluster().with(latest.keys()), contents.cut(), host)) {
                List<Slot> stores = seeding.stores();
                Shards.each(stores.size(), index -> {
                    Slot store = stores.get(index);
                    Path checkpoint = seeding.emptyCheckpoint(store);
                    Contents.Shard shard = contents.shards().get(store.group());
                    for (Contents.Item item : shard.files()) {
                        backup.blobs().extract(item, checkpoint);
                    }
                    Folders.sync(checkpoint);
                    seeding.seed(store, checkpoint, shard.index());
                    return store;
                });
                seeding.finish();
            }
            return new Result(Instant.parse(contents.began()), latest.place());
        }
    }
}
