package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Blueprint;
import java.util.List;

/**
 * What a backup consists of. Its fields are the format of backup.json.
 *
 * @param began every write that was acknowledged before this instant is in it
 */
record Contents(int version, String cut, String began, Blueprint cluster, List<Shard> shards) {
    static final int VERSION = 1;

    /** A checkpoint, the replica that it came from, and the last log entry in it. */
    record Shard(String source, long index, List<Item> files) {}

    /** A file of a checkpoint, and its name among the backup's blobs. */
    record Item(String name, long bytes, String blob) {}

    List<Item> allFiles() {
        return shards.stream().flatMap(shard -> shard.files().stream()).toList();
    }

    long bytes() {
        return allFiles().stream().mapToLong(Item::bytes).sum();
    }
}
