package dev.tallowpay.raft.snapshot;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The checks of one round's files, which run while it fetches the next. */
final class PendingChecks implements AutoCloseable {
    private final IncomingFiles files;
    private final Executor thread;
    private final Semaphore ended = new Semaphore(0);

    private int added;
    private volatile boolean abandoned;
    private volatile @Nullable Exception failure;

    PendingChecks(IncomingFiles files, Executor thread) {
        this.files = files;
        this.thread = thread;
    }

    void add(String name) {
        thread.execute(() -> {
            try {
                if (!abandoned) {
                    files.verify(name);
                }
            } catch (IOException | RuntimeException e) {
                failure = e;
            } finally {
                ended.release();
            }
        });
        added++;
    }

    void throwIfFailed() throws BadSourceException {
        Exception found = failure;
        if (found != null) {
            throw new BadSourceException(found);
        }
    }

    /** Whether every file has passed within this time. */
    boolean passWithin(Duration time) throws BadSourceException, InterruptedException {
        if (ended.tryAcquire(added, time.toNanos(), TimeUnit.NANOSECONDS)) {
            added = 0;
        }
        throwIfFailed();
        return added == 0;
    }

    /** Waits for the check under way, which may mend or delete a file that the next round would write. */
    @Override
    public void close() {
        abandoned = true;
        ended.acquireUninterruptibly(added);
    }
}
