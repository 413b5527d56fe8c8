package dev.tallowpay.raft.snapshot;

import dev.tallowpay.raft.wire.Chunk;
import dev.tallowpay.raft.wire.ChunkRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves checkpoints to one peer, a chunk for each request, on a thread that exists only during a transfer.
 * Call it from one thread.
 */
public final class SnapshotSource implements AutoCloseable {
    /** Also the time that the peer has, after its last chunk, to install it and start on the log. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration REMEMBER_FOR = Duration.ofHours(1);

    /** Writes the state machine into a new, flat folder, and returns the index that it holds. May block. */
    @FunctionalInterface
    public interface Checkpointer {
        long checkpoint(Path folder) throws IOException;
    }

    private final OutgoingFiles files;
    private final Consumer<Chunk> peer;
    /** A request that does not fit is dropped, and the peer repeats it. */
    private final BlockingQueue<ChunkRequest> requests = new ArrayBlockingQueue<>(2);

    private @Nullable Thread thread;
    private long askedAtNanos = System.nanoTime();

    /**
     * @param lookForDamage is given each file that is sent, on a thread of its own. A source must learn of its own damage,
     *     even if its peer finds it first
     * @param peer is called on the transfer's thread
     */
    public SnapshotSource(Path folder, Checkpointer checkpointer, Consumer<Path> lookForDamage, Consumer<Chunk> peer) {
        Executor checks = Transfers.checkingThread();
        files = new OutgoingFiles(
                folder, checkpointer, file -> checks.execute(() -> lookForDamage.accept(file)), TransferSizes.USUAL);
        this.peer = peer;
    }

    /** The peer will need the log after this index. */
    public long neededAfter() {
        return files.neededAfter();
    }

    public void onRequest(ChunkRequest request) {
        askedAtNanos = System.nanoTime();
        // A thread that was ending may have left the queue full.
        boolean _ = requests.offer(request);
        if (thread == null || !thread.isAlive()) {
            thread = Thread.ofPlatform().name("snapshot-out").daemon().start(this::run);
        }
    }

    /** Whether the peer has asked for nothing in so long that what is remembered for its next round may go. */
    public boolean unused() {
        return System.nanoTime() - askedAtNanos > REMEMBER_FOR.toNanos() && (thread == null || !thread.isAlive());
    }

    private void run() {
        try {
            ChunkRequest request;
            while ((request = requests.poll(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) != null) {
                peer.accept(files.answer(request));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            requests.clear();
            files.release();
        }
    }

    /** Ends any transfer, and waits until its checkpoint is deleted. */
    @Override
    public void close() {
        Transfers.end(thread);
    }
}
