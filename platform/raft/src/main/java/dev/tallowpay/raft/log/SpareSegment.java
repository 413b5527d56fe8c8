package dev.tallowpay.raft.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.lang.System.Logger.Level;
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
 * The file of the next segment, filled with zeros ahead of time. A sync that overwrites has no size and no blocks to
 * record, and so costs about half of one that appends. A retired segment's file serves best, as it has its blocks and
 * cached pages already. It too is filled, or its records could pass for the rest of a torn frame. Use it on the log's I/O
 * thread.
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

    SpareSegment(Path folder, int bytes, ExecutorService background) {
        this.folder = folder;
        file = folder.resolve("spare");
        this.bytes = bytes;
        this.background = background;
    }

    /** The segment in use has this length. A log that is hardly used never pays for a spare. */
    void segmentReached(long length) {
        if (filled == null && length >= bytes / 4 && !background.isShutdown()) {
            filled = CompletableFuture.supplyAsync(this::fill, background);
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
        } else {
            Files.deleteIfExists(segment);
        }
        Folders.sync(folder);
    }

    private boolean fill() {
        ByteBuffer zeros = ByteBuffer.allocate(Math.min(bytes, STEP_BYTES));
        try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
            // Before any zeros: a crash must not bring back a retired segment's name.
            Folders.sync(folder);
            out.truncate(bytes);
            for (int at = 0; at < bytes && !background.isShutdown(); at += zeros.capacity()) {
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
