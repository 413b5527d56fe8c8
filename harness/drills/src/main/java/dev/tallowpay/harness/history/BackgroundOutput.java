package dev.tallowpay.harness.history;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written by a thread of its own. The history shares a disk with stores that sync all the
 * time, and an event loop that waited for that disk would send its requests in bunches.
 */
final class BackgroundOutput extends OutputStream {
    /** About half a minute of one busy loop's history. Beyond it the loop waits, and the run shows the lag. */
    private static final int MAX_QUEUED_BYTES = 64 << 20;

    /** Left to itself, Linux gathers gigabytes and then writes them at once, ahead of the stores' syncs. */
    private static final int SYNC_EVERY_BYTES = 2 << 20;

    private final FileOutputStream file;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("history").daemon().factory());
    private final Semaphore room = new Semaphore(MAX_QUEUED_BYTES);
    private volatile @Nullable IOException failure;

    /** For the writer's thread. */
    private int unsyncedBytes;

    BackgroundOutput(Path path) throws IOException {
        file = new FileOutputStream(path.toFile());
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        room.acquireUninterruptibly(length);
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        writer.execute(() -> {
            try {
                file.write(copy);
                unsyncedBytes += length;
                if (unsyncedBytes >= SYNC_EVERY_BYTES) {
                    unsyncedBytes = 0;
                    file.getFD().sync();
                }
            } catch (IOException e) {
                failure = e;
            }
            room.release(length);
        });
    }

    /** Waits for all that was written, and throws if any of it failed. */
    @Override
    public void close() throws IOException {
        writer.close();
        file.close();
        IOException failed = failure;
        if (failed != null) {
            throw new IOException("the history could not be written: " + failed.getMessage(), failed);
        }
    }
}
