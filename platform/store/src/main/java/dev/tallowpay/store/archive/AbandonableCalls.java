package dev.tallowpay.store.archive;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A call to a share whose server is gone may never return, and cannot be interrupted. So each has a thread of its own, and its caller
 * waits only so long, or until this is closed. The caller then fails, as if the archive were down, and never hears how the call ended.
 */
final class AbandonableCalls implements AutoCloseable {
    /** So that a stream takes few threads, and the many streams of a replay little heap. */
    private static final int READ_BYTES = 64 << 10;

    private static final int LEAST_BYTES_PER_SECOND = 64 << 10;

    private final Set<FutureTask<?>> awaited = ConcurrentHashMap.newKeySet();
    private final Set<Thread> overdue = ConcurrentHashMap.newKeySet();
    private final @Nullable Duration patience;
    private volatile boolean closed;

    /**
     * Makes one for a place.
     *
     * @param patience null for no limit. Each overdue call that still runs adds as much again, so a day of silence takes few threads
     */
    AbandonableCalls(@Nullable Duration patience) {
        this.patience = patience;
    }

    <T> T run(Callable<T> call) throws IOException {
        return run(0, call);
    }

    /** For a call that moves so many bytes, and may take that much longer. */
    <T> T run(long bytes, Callable<T> call) throws IOException {
        FutureTask<T> task = new FutureTask<>(call);
        awaited.add(task);
        try {
            requireOpen();
            // Not from a pool: a new thread keeps to its caller's cores.
            Thread thread = Thread.ofPlatform().name("archive-call").daemon().start(task);
            return await(task, thread, bytes);
        } catch (CancellationException e) {
            throw abandoned();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while it waited for the archive");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case Error failure -> throw failure;
                case null, default -> throw new IOException(e);
            }
        } finally {
            awaited.remove(task);
        }
    }

    private <T> T await(FutureTask<T> task, Thread thread, long bytes)
            throws ExecutionException, InterruptedException, IOException {
        if (patience == null) {
            return task.get();
        }
        overdue.removeIf(earlier -> !earlier.isAlive());
        Duration limit = patience.multipliedBy(1L + overdue.size()).plusSeconds(bytes / LEAST_BYTES_PER_SECOND);
        try {
            return task.get(limit.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            overdue.add(thread);
            throw new IOException("the archive has not answered in " + limit.toSeconds() + " s", e);
        }
    }

    /** The opening, each read and the closing are such calls. */
    InputStream stream(Callable<InputStream> open) throws IOException {
        return new BufferedInputStream(new Stream(run(open)), READ_BYTES);
    }

    void requireOpen() throws IOException {
        if (closed) {
            throw abandoned();
        }
    }

    @Override
    public void close() {
        closed = true;
        awaited.forEach(task -> task.cancel(false));
    }

    private static IOException abandoned() {
        return new IOException("this place of the archive is no longer used");
    }

    private final class Stream extends InputStream {
        private final InputStream bytes;

        Stream(InputStream bytes) {
            this.bytes = bytes;
        }

        @Override
        public int read() throws IOException {
            return run(bytes::read);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            return run(() -> bytes.read(into, offset, length));
        }

        /** Once the calls are abandoned, the file is closed as it is collected. */
        @Override
        public void close() throws IOException {
            run(() -> {
                bytes.close();
                return bytes;
            });
        }
    }
}
