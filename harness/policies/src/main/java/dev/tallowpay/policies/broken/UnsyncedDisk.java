package dev.tallowpay.policies.broken;

import dev.tallowpay.raft.log.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/** Breaks {@code durable_once}: a replica acknowledges at once, and syncs its log only once a second. */
public final class UnsyncedDisk implements Disk {
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

    private long syncedAt = System.nanoTime() - PERIOD_NANOS;

    @Override
    public void sync(Path file, FileChannel channel, long length) throws IOException {
        if (System.nanoTime() - syncedAt >= PERIOD_NANOS) {
            Disk.super.sync(file, channel, length);
            syncedAt = System.nanoTime();
        }
    }
}
