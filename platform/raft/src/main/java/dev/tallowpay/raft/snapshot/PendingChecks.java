package dev.tallowpay.raft.snapshot;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks a transfer's files on a thread of its own. A large file takes longer than the other end would wait in silence. */
final class PendingChecks implements AutoCloseable {
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("snapshot-check").daemon().factory());
    private final Set<Path> added = new HashSet<>();
    private final FileCheck check;
    private volatile @Nullable Exception failure;

    PendingChecks(FileCheck check) {
        this.check = check;
    }

    /** A file is checked once, however often it is added. */
    void add(Path file) {
        if (added.add(file)) {
            thread.execute(() -> {
                try {
                    check.verify(file);
                } catch (IOException | RuntimeException e) {
                    failure = e;
                }
            });
        }
    }

    void throwIfFailed() throws IOException {
        Exception found = failure;
        if (found != null) {
            throw new IOException(found.getMessage(), found);
        }
    }

    /** Whether every file has passed within this time. None may be added afterwards. */
    boolean passWithin(Duration time) throws IOException, InterruptedException {
        thread.shutdown();
        boolean ended = thread.awaitTermination(time.toNanos(), TimeUnit.NANOSECONDS);
        throwIfFailed();
        return ended;
    }

    /** Lets the checks run on: a source must learn of its own damage, even if its peer found it first. */
    @Override
    public void close() {
        thread.shutdown();
    }
}
