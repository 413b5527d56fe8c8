package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.seed.Blueprint;
import dev.tallowpay.cluster.topology.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;

/** One cut of a cluster, wherever it is kept. Several threads may ask at once, each about a group of its own. */
public interface SavedCut extends Closeable {
    /** Tells it from every other cut. */
    String id();

    /** It holds every write that was acknowledged before this. */
    Instant time();

    /** It holds every log entry that its group has dated up to then. */
    default Instant datedThrough() {
        return time();
    }

    Blueprint blueprint();

    Set<Integer> groups();

    /** Throws {@link InputException} if a cluster of this topology could not use it. */
    default void requireFit(Topology topology) {}

    /**
     * Puts the group's checkpoint into an empty folder, checked and synced, and returns the index of its last entry.
     *
     * @param downloads a place on the same file system, for what a repeat should not have to fetch again
     */
    long extract(int group, Path folder, Path downloads) throws IOException;

    /** Checks it as {@link #extract} does. It may use an empty folder for that. */
    default void verify(int group, Path scratch) throws IOException {
        extract(group, Files.createDirectory(scratch.resolve("checkpoint")), scratch.resolve("downloads"));
    }
}
