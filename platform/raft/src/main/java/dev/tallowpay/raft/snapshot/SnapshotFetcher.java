package dev.tallowpay.raft.snapshot;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.raft.wire.Chunk;
import dev.tallowpay.raft.wire.ChunkRequest;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Pulls a snapshot from a peer, on a thread that exists only during a transfer. It asks for one small chunk at
 * a time and paces itself, so entries that share the link and the disks never wait behind much. Call it from
 * one thread.
 */
public final class SnapshotFetcher implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(SnapshotFetcher.class.getName());

    private static final long BYTES_PER_SECOND = 64 << 20;
    /** One large sync would hold up the log of every process on the same file system. */
    private static final long SYNC_EVERY_BYTES = 4 << 20;

    private static final Duration REPEAT_AFTER = Duration.ofMillis(500);
    private static final int MAX_REPEATS = 20;
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(1);

    /** Is given the complete, synced folder and its index, and returns when it is done with it. */
    @FunctionalInterface
    public interface Installer {
        void install(Path folder, long index) throws IOException, InterruptedException;
    }

    private final Path folder;
    private final BiConsumer<Integer, ChunkRequest> peers;
    private final FileCheck check;
    private final Installer installer;
    private final BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(4);

    private @Nullable Thread thread;
    private volatile int wantedSource;

    /** The callbacks run on the transfer's thread. */
    public SnapshotFetcher(Path folder, BiConsumer<Integer, ChunkRequest> peers, FileCheck check, Installer installer) {
        this.check = check;
        this.folder = folder;
        this.peers = peers;
        this.installer = installer;
    }

    public boolean active() {
        return thread != null && thread.isAlive();
    }

    /** Starts a transfer unless one is under way. That one carries on while its own source answers. */
    public void fetchFrom(int source) {
        wantedSource = source;
        if (!active()) {
            thread = Thread.ofPlatform().name("snapshot-in").daemon().start(() -> run(source));
        }
    }

    public void onChunk(Chunk chunk) {
        if (!chunks.offer(chunk)) {
            LOG.log(Level.DEBUG, "Dropped a chunk; it is asked for again if it is needed");
        }
    }

    private void run(int source) {
        try {
            try {
                fetch(source);
            } finally { // Half a snapshot may be what has filled the disk.
                Folders.delete(folder);
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Gave up a snapshot from replica {0}: {1}", source, e);
            LockSupport.parkNanos(REST_AFTER_FAILURE.toNanos());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void fetch(int source) throws IOException, InterruptedException {
        LOG.log(Level.INFO, "Fetching a snapshot from replica {0}", source);
        chunks.clear();
        Folders.delete(folder);
        Folders.create(folder);
        ChunkRequest.Builder request = ChunkRequest.newBuilder()
                .setTransfer(ThreadLocalRandom.current().nextLong() | 1);
        Chunk last;
        try (PendingChecks checks = new PendingChecks(check)) {
            last = fetchFile(source, request, checks);
            while (!last.getEndsSnapshot()) {
                last = fetchFile(source, request.setFile(last.getFile() + 1).setOffset(0), checks);
            }
            while (!checks.passWithin(REPEAT_AFTER)) {
                // So that the source keeps the log that follows.
                peers.accept(source, request.build());
                chunks.clear();
            }
        }
        Folders.sync(folder);
        installer.install(folder, last.getIndex());
    }

    /** Returns the file's last chunk. */
    private Chunk fetchFile(int source, ChunkRequest.Builder request, PendingChecks checks)
            throws IOException, InterruptedException {
        checks.throwIfFailed();
        Chunk chunk = ask(source, request.build());
        Path file = folder.resolve(chunk.getName());
        if (!folder.equals(file.normalize().getParent())) {
            throw new IOException("not a file name: " + chunk.getName());
        }
        try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
            while (true) {
                Disk.SYSTEM.write(file, channel, chunk.getData().asReadOnlyByteBuffer(), chunk.getOffset());
                long length = chunk.getOffset() + chunk.getData().size();
                if (chunk.getEndsFile() || length % SYNC_EVERY_BYTES == 0) {
                    channel.force(false);
                }
                Thread.sleep(Duration.ofSeconds(chunk.getData().size()).dividedBy(BYTES_PER_SECOND));
                if (chunk.getEndsFile()) {
                    checks.add(file);
                    return chunk;
                }
                chunk = ask(source, request.setOffset(length).build());
            }
        }
    }

    private Chunk ask(int source, ChunkRequest request) throws IOException, InterruptedException {
        for (int repeats = 0; repeats < MAX_REPEATS && (repeats < 2 || wantedSource == source); repeats++) {
            peers.accept(source, request);
            Chunk chunk;
            while ((chunk = chunks.poll(REPEAT_AFTER.toMillis(), TimeUnit.MILLISECONDS)) != null) {
                if (answers(chunk, request)) {
                    return chunk;
                }
            }
        }
        throw new IOException("it does not answer");
    }

    private static boolean answers(Chunk chunk, ChunkRequest request) {
        return chunk.getTransfer() == request.getTransfer()
                && chunk.getFile() == request.getFile()
                && chunk.getOffset() == request.getOffset()
                && chunk.getCrc32C() == Transfers.checksum(chunk.getData());
    }

    @Override
    public void close() {
        Transfers.end(thread);
    }
}
