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
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The log's I/O thread. It writes one frame at a time, and tries until the frame is durable. */
final class LogWriter implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(LogWriter.class.getName());
    private static final Duration RETRY = Duration.ofMillis(100);
    private static final Duration HUNG = Duration.ofSeconds(5);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final Path folder;
    private final Disk disk;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log").daemon().factory());

    /** Freeing a segment's blocks can take 50 ms, and all three replicas do it at the same entry. */
    private final ExecutorService chores = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-files").daemon().factory());

    private final SpareSegment spare;

    private @Nullable Path openFile;
    /** Of the open file. Zeros or old frames may follow. */
    private long written;

    private boolean wasSpare;

    private @Nullable FileChannel channel;
    private volatile boolean failing;
    private volatile long writingSinceNanos;
    private volatile boolean writing;

    LogWriter(Path folder, int segmentBytes, Disk disk) {
        spare = new SpareSegment(folder, segmentBytes, chores);
        this.folder = folder;
        this.disk = disk;
    }

    boolean failing() {
        return failing;
    }

    boolean hangs() {
        return writing && System.nanoTime() - writingSinceNanos > HUNG.toNanos();
    }

    /** Runs {@code durable} on the I/O thread. */
    void write(Path file, int offset, ByteBuffer frame, Runnable durable) {
        thread.execute(() -> {
            writingSinceNanos = System.nanoTime();
            writing = true;
            while (!tryWrite(file, offset, frame)) {
                if (thread.isShutdown()) {
                    return;
                }
                LockSupport.parkNanos(RETRY.toNanos());
            }
            writing = false;
            durable.run();
        });
    }

    /**
     * After a failed sync the kernel may mark the pages clean without having written them, and a second sync
     * would then succeed. So a retry cuts the frame off and writes all of it again.
     */
    private boolean tryWrite(Path file, int offset, ByteBuffer frame) {
        try {
            FileChannel out = open(file);
            if (failing) {
                out.truncate(offset);
            }
            disk.write(file, out, frame.duplicate(), offset);
            disk.sync(file, out, (long) offset + frame.limit());
            written = (long) offset + frame.limit();
            spare.segmentReached(written, LogFormat.frameVersion(frame, 0) == LogFormat.BOUND_VERSION);
            if (failing) {
                failing = false;
                LOG.log(Level.INFO, "The log in {0} can be written again", folder);
            }
            return true;
        } catch (IOException e) {
            if (!failing) {
                failing = true;
                LOG.log(Level.ERROR, "Cannot write " + file + "; acknowledging nothing until it works", e);
            }
            return false;
        }
    }

    private FileChannel open(Path file) throws IOException {
        if (channel == null || !file.equals(openFile)) {
            finishFile();
            wasSpare |= spare.become(file);
            channel = FileChannel.open(file, CREATE, WRITE);
            Folders.sync(folder);
            openFile = file;
        }
        return channel;
    }

    /** Only the newest segment may hold anything but whole frames, so the rest goes before another begins. */
    private void finishFile() throws IOException {
        if (channel != null && openFile != null && wasSpare) {
            channel.truncate(written).force(true);
            wasSpare = false;
        }
        closeFile();
    }

    private void closeFile() throws IOException {
        if (channel != null) {
            openFile = null;
            channel.close();
        }
    }

    /** Deletes every segment up to this one, oldest first, so that a failure never leaves a gap. */
    void deleteThrough(Segment segment) {
        chores.execute(() -> {
            long oldest = segment.number();
            while (Files.exists(new Segment(folder, oldest - 1).file())) {
                oldest--;
            }
            try {
                for (long number = oldest; number <= segment.number(); number++) {
                    spare.retire(new Segment(folder, number).file());
                }
            } catch (IOException e) {
                LOG.log(Level.WARNING, "Cannot delete old segments in " + folder, e);
            }
        });
    }

    /** Lets the write in flight finish, unless the disk hangs. */
    @Override
    public void close() throws IOException {
        thread.shutdown();
        chores.shutdown();
        try {
            thread.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            chores.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        if (thread.isTerminated()) {
            closeFile();
        }
    }
}
