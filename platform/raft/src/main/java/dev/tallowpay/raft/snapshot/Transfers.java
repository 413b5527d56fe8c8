package dev.tallowpay.raft.snapshot;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What the two ends of a transfer share. */
final class Transfers {
    private static final Duration END_TIMEOUT = Duration.ofSeconds(1);

    private Transfers() {}

    static int checksum(ByteString data) {
        CRC32C crc = new CRC32C();
        crc.update(data.toByteArray());
        return (int) crc.getValue();
    }

    /** A large file takes longer to check than the other end would wait in silence. The thread ends when it is idle. */
    static Executor checkingThread() {
        return new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("snapshot-check").daemon().factory());
    }

    /** Interrupts a transfer's thread and waits for it, though not for one that is stuck on the disk. */
    static void end(@Nullable Thread thread) {
        if (thread != null) {
            thread.interrupt();
            try {
                thread.join(END_TIMEOUT);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
