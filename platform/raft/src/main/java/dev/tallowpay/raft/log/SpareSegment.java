package dev.tallowpay.raft.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The file of the next segment, written ahead of time. A sync that overwrites has no size and no blocks to record, and so
 * costs about half of one that appends. A retired segment's file serves best, as it has its blocks already. It needs zeros
 * only if its records could pass for the rest of a torn frame. Use it on the log's I/O thread.
 */
final class SpareSegment {
    private static final System.Logger LOG = System.getLogger(SpareSegment.class.getName());

    /** Each step is synced, so that the log's own syncs never wait behind much. */
    private static final int STEP_BYTES = 256 << 10;

    private static final Duration REST = Duration.ofMillis(2);

    private final Path folder;
    private final Path file;
    private final int bytes;
    private final ExecutorService background;
    private @Nullable CompletableFuture<Boolean> filled;

    /** For the background thread: the file has just been retired from this log, so no later segment has its frames' number. */
    private boolean isRetired;

    SpareSegment(Path folder, int bytes, ExecutorService background) {
        this.folder = folder;
        file = folder.resolve("spare");
        this.bytes = bytes;
        this.background = background;
    }

    /**
     * The segment in use has this length. A log that is hardly used never pays for a spare.
     *
     * @param framesAreBound all later frames have a sum of their records
     */
    void segmentReached(long length, boolean framesAreBound) {
        if (filled == null && length >= bytes / 4 && !background.isShutdown()) {
            filled = CompletableFuture.supplyAsync(() -> fill(framesAreBound), background);
        }
    }

    /** Gives the spare this name, if it is ready, and says whether it was. The log never waits for it. */
    boolean become(Path segment) throws IOException {
        if (filled != null && filled.isDone()) {
            boolean ready = filled.join();
            filled = null;
            if (ready && Files.notExists(segment)) {
                Files.move(file, segment, StandardCopyOption.ATOMIC_MOVE);
                return true;
            }
        }
        return false;
    }

    /** On the background thread: removes a segment from the log, and keeps its file if there is no spare. */
    void retire(Path segment) throws IOException {
        if (Files.exists(segment) && Files.notExists(file)) {
            Files.move(segment, file, StandardCopyOption.ATOMIC_MOVE);
            isRetired = true;
        } else {
            Files.deleteIfExists(segment);
        }
        Folders.sync(folder);
    }

    private boolean fill(boolean framesAreBound) {
        boolean mayStay = framesAreBound && isRetired;
        isRetired = false;
        try (FileChannel out = FileChannel.open(file, CREATE, READ, WRITE);
                Arena memory = Arena.ofConfined()) {
            ByteBuffer step = memory.allocate(Math.min(bytes, STEP_BYTES)).asByteBuffer();
            // Before any write: a crash must not bring back a retired segment's name.
            Folders.sync(folder);
            out.truncate(bytes);
            long kept = mayStay ? out.size() / step.capacity() * step.capacity() : 0;
            // A frame ends within a page, which the log's own write would else have to wait for.
            for (long at = 0; at < kept; at += step.capacity()) {
                out.read(step.clear(), at);
            }
            ByteBuffer zeros = memory.allocate(step.capacity()).asByteBuffer();
            for (long at = kept; at < bytes && !background.isShutdown(); at += zeros.capacity()) {
                Disk.SYSTEM.write(file, out, zeros.clear(), at);
                out.force(false);
                LockSupport.parkNanos(REST.toNanos());
            }
            return !background.isShutdown();
        } catch (IOException e) {
            boolean deleted = file.toFile().delete();
            LOG.log(Level.DEBUG, "Going on without a spare segment (deleted: {0}): {1}", deleted, e);
            return false;
        }
    }
}
