package dev.tallowpay.store.replica;

import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.raft.log.Disk;
import java.nio.file.Path;
import java.time.Duration;

/**
 * What a replica needs from its process.
 *
 * @param patience how long a voter may be silent before it is voted out
 * @param dataDir holds everything that this replica persists: {@code log/}, {@code state/} and, while
 *     one is in transit, {@code snapshots/}
 * @param watermark a file outside {@code dataDir} that says how far the data has come
 */
public record StoreSettings(
        Path dataDir,
        Path watermark,
        Disk disk,
        ApplyPriority priority,
        Duration patience,
        Converter converter,
        long heapBytes) {
    /** The only disk that a production node uses. */
    public static StoreSettings in(Path dataDir) {
        Path watermark = dataDir.resolveSibling("seats").resolve(dataDir.getFileName() + ".watermark");
        return new StoreSettings(
                dataDir,
                watermark,
                Disk.SYSTEM,
                ApplyPriority.FIXED,
                RaftConfig.PATIENCE,
                Converter.NONE,
                Runtime.getRuntime().maxMemory());
    }

    public StoreSettings with(ApplyPriority priority) {
        return new StoreSettings(dataDir, watermark, disk, priority, patience, converter, heapBytes);
    }

    public StoreSettings withConverter(Converter converter) {
        return new StoreSettings(dataDir, watermark, disk, priority, patience, converter, heapBytes);
    }
}
