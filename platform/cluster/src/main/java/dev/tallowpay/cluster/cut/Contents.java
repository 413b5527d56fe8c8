package dev.tallowpay.cluster.cut;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tallowpay.cluster.seed.Blueprint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a backup consists of. Its fields are the format of backup.json.
 *
 * @param began every write that was acknowledged before this instant is in it
 * @param datedThroughMs the cut by the groups' own time. Releases that know no format after 8 would refuse it
 */
@JsonIgnoreProperties("places")
record Contents(
        int version,
        String cut,
        String began,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long datedThroughMs,
        Blueprint cluster,
        List<Shard> shards) {
    static final int VERSION = 2;
    static final int DATED_FORMAT = 9;

    /**
     * A checkpoint, the replica that it came from, and the last log entry in it.
     *
     * @param group earlier releases left it out, and listed the groups from 0 on
     */
    record Shard(@Nullable Integer group, String source, long index, List<Item> files) {}

    /** A file of a checkpoint, and its name among the backup's blobs. */
    record Item(String name, long bytes, String blob) {}

    Map<Integer, Shard> byGroup() {
        Map<Integer, Shard> byGroup = new TreeMap<>();
        shards.forEach(shard -> byGroup.put(Objects.requireNonNullElse(shard.group(), byGroup.size()), shard));
        return byGroup;
    }

    List<Item> allFiles() {
        return shards.stream().flatMap(shard -> shard.files().stream()).toList();
    }

    long bytes() {
        return allFiles().stream().mapToLong(Item::bytes).sum();
    }
}
