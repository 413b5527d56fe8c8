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
import java.util.ArrayDeque;
import java.util.Deque;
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

    private static final String RETIRED = "retired-";

    /**
     * A flush retires a dozen segments at once. Deleting them would stall the disk, and their successors would need zeros. See
     * journal/rolling-merges.md.
     */
    private static final int MOST_RETIRED = 16;

    /** On a disk with less room, only the next spare is kept. */
    private static final long ROOM_PER_KEPT_BYTE = 4;

    private final Path folder;
    private final Path file;
    private final int bytes;
    private final ExecutorService background;
    private @Nullable CompletableFuture<Boolean> filled;

    /** For the background thread: files that this process has retired, so that no later segment has their frames' number. */
    private final Deque<Path> retired = new ArrayDeque<>();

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

    /** On the background thread: removes a segment from the log, and keeps its file for a later spare. */
    void retire(Path segment) throws IOException {
        boolean hasRoom = folder.toFile().getUsableSpace() > ROOM_PER_KEPT_BYTE * MOST_RETIRED * bytes;
        int most = hasRoom ? MOST_RETIRED : Files.exists(file) ? 0 : 1;
        if (Files.exists(segment)) {
            Path name = folder.resolve(RETIRED + segment.toFile().getName().replaceFirst("\\..*", ""));
            retired.add(Files.move(segment, name, StandardCopyOption.ATOMIC_MOVE));
        }
        while (retired.size() > most) {
            Files.deleteIfExists(retired.remove());
        }
        Folders.sync(folder);
    }

    /** Makes a retired file the spare, and says whether there was one. Those that an earlier process has left are deleted. */
    private boolean takeRetired() {
        try {
            for (Path left : Folders.list(folder)) {
                if (left.toFile().getName().startsWith(RETIRED) && !retired.contains(left)) {
                    Files.delete(left);
                }
            }
            if (!retired.isEmpty()) {
                Files.move(retired.removeLast(), file, StandardCopyOption.ATOMIC_MOVE);
                return true;
            }
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "Going on without a retired segment: {0}", e);
        }
        return false;
    }

    private boolean fill(boolean framesAreBound) {
        boolean mayStay = takeRetired() && framesAreBound;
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
