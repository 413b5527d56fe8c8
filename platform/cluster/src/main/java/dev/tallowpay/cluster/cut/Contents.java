package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Blueprint;
import dev.tallowpay.cluster.TokenKeyFiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a backup consists of. Its fields are the format of backup.json.
 *
 * @param began every write that was acknowledged before this instant is in it
 * @param places a backup of release 0.4.0 has none
 */
record Contents(
        int version,
        String cut,
        String began,
        Blueprint cluster,
        List<Shard> shards,
        @Nullable Places places) {
    static final int VERSION = 1;

    /** The folders that the backup was made from and in. The author is as in a {@link KeyNote}. */
    record Places(
            String clusterId, String cluster, @Nullable String author, String backup) {}

    /** A checkpoint, the replica that it came from, and the last log entry in it. */
    record Shard(String source, long index, List<Item> files) {}

    /** A file of a checkpoint, and its name among the backup's blobs. */
    record Item(String name, long bytes, String blob) {}

    Contents with(TokenKeyFiles keys) {
        return new Contents(version, cut, began, cluster.with(keys), shards, places);
    }

    boolean wasTakenBy(String author) {
        return places != null && author.equals(places.author());
    }

    List<Item> allFiles() {
        return shards.stream().flatMap(shard -> shard.files().stream()).toList();
    }

    long bytes() {
        return allFiles().stream().mapToLong(Item::bytes).sum();
    }
}
