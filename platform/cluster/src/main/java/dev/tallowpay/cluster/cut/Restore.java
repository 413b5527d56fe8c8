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

    /** Returns the instant up to which the backup holds every acknowledged write. */
    public static Instant run(Path from, Path dir, Optional<String> host) throws IOException {
        try (BackupFolder backup = BackupFolder.forReading(from)) {
            Contents contents = backup.contents();
            try (Seeding seeding = Seeding.begin(dir, contents.cluster(), contents.cut(), host)) {
                List<Slot> stores = seeding.stores();
                Shards.each(stores.size(), index -> {
                    Slot store = stores.get(index);
                    Path checkpoint = seeding.emptyCheckpoint(store);
                    for (Contents.Item item :
                            contents.shards().get(store.group()).files()) {
                        backup.blobs().extract(item, checkpoint);
                    }
                    Folders.sync(checkpoint);
                    seeding.seed(store, checkpoint);
                    return store;
                });
                seeding.finish();
            }
            return Instant.parse(contents.began());
        }
    }
}
