package dev.tallowpay.store.replica;

import dev.tallowpay.store.format.UnknownFormatException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The one thread that may touch the state machine. It does what it is given in order; any thread may give it work. */
final class ApplyThread {
    /** Its queue is bounded by {@link Delivery}. The thread ends by itself once work stops coming. */
    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("apply").daemon().factory());

    private boolean closed;
    private boolean failed;

    /** Work that leaves the state as it was if the disk fails it. */
    interface DiskWork<T> {
        T run() throws IOException;
    }

    /** The wait can be interrupted, because after a close the work is never done. */
    <T> T await(DiskWork<T> work) throws IOException {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> {
            try {
                result.complete(work.run());
            } catch (IOException e) {
                result.completeExceptionally(e);
                // A peer's snapshot is of a later format, and so would the next be.
                if (e.getCause() instanceof UnknownFormatException unknown) {
                    throw unknown;
                }
            }
        });
        return resultOf(result);
    }

    /** Blocks. */
    static <T> T resultOf(CompletableFuture<T> result) throws IOException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the replica is stopping");
        }
    }

    /** A failure goes to the process's uncaught-exception handler, and nothing is applied on top of it. */
    void execute(Runnable work) {
        thread.execute(() -> {
            if (!closed && !failed) {
                failed = true;
                work.run();
                failed = false;
            }
        });
    }

    /** Work given after this is dropped. */
    void executeLast(Runnable work) {
        execute(() -> {
            closed = true;
            work.run();
        });
    }
}
