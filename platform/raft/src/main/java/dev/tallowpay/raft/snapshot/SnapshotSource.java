package dev.tallowpay.raft.snapshot;

import com.google.protobuf.ByteString;
import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.log.Blocks;
import dev.tallowpay.raft.wire.Chunk;
import dev.tallowpay.raft.wire.ChunkRequest;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves checkpoints to one peer, a chunk for each request, on a thread that exists only during a transfer.
 * Call it from one thread.
 */
public final class SnapshotSource implements AutoCloseable {
    static final int CHUNK_BYTES = 256 << 10;

    private static final System.Logger LOG = System.getLogger(SnapshotSource.class.getName());

    /** Also the time that the peer has, after its last chunk, to install it and start on the log. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

    /** Writes the state machine into a new, flat folder, and returns the index that it holds. May block. */
    @FunctionalInterface
    public interface Checkpointer {
        long checkpoint(Path folder) throws IOException;
    }

    private final Path folder;
    private final Checkpointer checkpointer;
    private final FileCheck check;
    private final Consumer<Chunk> peer;
    /** A request that does not fit is dropped, and the peer repeats it. */
    private final BlockingQueue<ChunkRequest> requests = new ArrayBlockingQueue<>(2);

    private @Nullable Thread thread;
    private volatile long neededAfter = Long.MAX_VALUE;

    /** {@code peer} is called on the transfer's thread. */
    public SnapshotSource(Path folder, Checkpointer checkpointer, FileCheck check, Consumer<Chunk> peer) {
        this.check = check;
        this.folder = folder;
        this.checkpointer = checkpointer;
        this.peer = peer;
    }

    /** The peer will need the log after this index. */
    public long neededAfter() {
        return neededAfter;
    }

    public void onRequest(ChunkRequest request) {
        // A thread that was ending may have left the queue full.
        boolean _ = requests.offer(request);
        if (thread == null || !thread.isAlive()) {
            thread = Thread.ofPlatform().name("snapshot-out").daemon().start(this::run);
        }
    }

    private void run() {
        try {
            try {
                serve();
            } finally {
                neededAfter = Long.MAX_VALUE;
                requests.clear();
                Folders.delete(folder);
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot serve a snapshot from " + folder, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void serve() throws IOException, InterruptedException {
        long transfer = 0;
        List<Path> files = List.of();
        PendingChecks checks = new PendingChecks(check);
        try {
            ChunkRequest request;
            while ((request = requests.poll(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) != null) {
                if (request.getTransfer() != transfer && request.getFile() == 0 && request.getOffset() == 0) {
                    transfer = request.getTransfer();
                    checks.close();
                    checks = new PendingChecks(check);
                    files = takeCheckpoint();
                }
                if (request.getTransfer() == transfer) {
                    checks.throwIfFailed();
                    checks.add(files.get(request.getFile()));
                    peer.accept(read(files, request));
                }
            }
        } finally {
            checks.close();
        }
    }

    private List<Path> takeCheckpoint() throws IOException {
        neededAfter = 0;
        Folders.delete(folder);
        neededAfter = checkpointer.checkpoint(folder);
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    private Chunk read(List<Path> files, ChunkRequest request) throws IOException {
        Path path = files.get(request.getFile());

        try (FileChannel file = FileChannel.open(path)) {
            long left = file.size() - request.getOffset();
            ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(left, CHUNK_BYTES));
            // The peer's check finds such zeros, and it may have those bytes itself.
            int _ = Blocks.readOrZero(file::read, request.getOffset(), bytes);
            ByteString data = ByteString.copyFrom(bytes);
            return Chunk.newBuilder()
                    .setTransfer(request.getTransfer())
                    .setFile(request.getFile())
                    .setOffset(request.getOffset())
                    .setIndex(neededAfter)
                    .setName(path.getFileName().toString())
                    .setData(data)
                    .setCrc32C(Transfers.checksum(data))
                    .setEndsFile(left <= CHUNK_BYTES)
                    .setEndsSnapshot(left <= CHUNK_BYTES && request.getFile() == files.size() - 1)
                    .build();
        }
    }

    /** Ends any transfer, and waits until its checkpoint is deleted. */
    @Override
    public void close() {
        Transfers.end(thread);
    }
}
