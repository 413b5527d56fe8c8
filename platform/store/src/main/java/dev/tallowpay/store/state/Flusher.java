package dev.tallowpay.store.state;

import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.Failures;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves applied entries to disk, a buffer at a time, on a thread of its own. The replicated log is what
 * makes them durable, so no answer waits for this. A flush that fails is tried again, and until it has
 * worked reads go on finding its writes in the buffer.
 */
final class Flusher implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Flusher.class.getName());

    private static final long RETRY_NANOS = Duration.ofMillis(500).toNanos();

    /** Opening the database holds up the applying thread. */
    private static final long REOPEN_EVERY_NANOS = Duration.ofSeconds(5).toNanos();

    /** An attempt to add the writes of every entry up to an index. It yields its failure, if any. */
    private record Flush(
            Storage.Flush writes, long index, long startNanos, CompletableFuture<Optional<IOException>> failure) {}

    /** Work on the files of one flush. */
    interface Look<T> {
        T take() throws IOException;
    }

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("flush").daemon().factory());
    private final Database database;
    private final Storage storage;
    private final int bufferBytes;
    private final FlushSchedule schedule;
    private final Shard shard;
    private final Runnable endOtherReaders;

    private @Nullable Flush flush;
    private long durableIndex;
    private List<String> durableParts;

    /** Ends the pause before a flush. */
    private CountDownLatch hurry = new CountDownLatch(0);

    private long reopenedNanos = System.nanoTime() - REOPEN_EVERY_NANOS;
    private boolean failing;

    /** @param endOtherReaders returns once no other thread reads the database */
    Flusher(Database database, MemoryBudget budget, Shard shard, Runnable endOtherReaders) {
        this.endOtherReaders = endOtherReaders;
        this.database = database;
        this.storage = shard.storage();
        this.bufferBytes = budget.bufferBytes();
        this.schedule = new FlushSchedule(budget.replayBytes(), new SplittableRandom(), System.nanoTime());
        this.shard = shard;
        this.durableParts = Stream.concat(
                        storage.record().getOpenPartsList().stream(), storage.record().getSealedPartsList().stream())
                .toList();

        this.durableIndex = shard.appliedIndex();
    }

    boolean isFlushing() {
        return flush != null;
    }

    long durableIndex() {
        return durableIndex;
    }

    /** The files that hold the open segment as of that entry. */
    List<String> durableParts() {
        return durableParts;
    }

    /** False once the second buffer is full as well. */
    boolean hasRoom() {
        return (flush == null || !schedule.isFarAhead(fullness()))
                && storage.recent().hasRoom();
    }

    /** Call it after each entry, in place of {@link #poll}. */
    void applied(LogEntry entry, long tookNanos) {
        schedule.applied(entry.commandBytes(), tookNanos);
        poll();
    }

    /** Takes note of a flush that has ended, and starts one that is due. Call it between entries. */
    void poll() {
        long now = System.nanoTime();
        noteEnd(now);
        if (durableIndex < shard.appliedIndex()
                && schedule.isDue(fullness(), storage.recent().hasOnlyTheOpenSegment(), now)) {
            hurry.countDown();
            if (flush == null) {
                begin(Duration.ZERO, false);
            }
        }
    }

    private void noteEnd(long now) {
        if (flush != null && flush.failure().isDone()) {
            IOException failure = await(flush);
            if (failure != null && now - flush.startNanos() >= RETRY_NANOS) {
                retry(flush, failure, now);
            }
        }
        if (flush == null) {
            reopenIfDue(now);
        }
    }

    /**
     * Flushes now, and then has the flushing thread look at the disk, which holds exactly the last entry, in rows. Call it just
     * after that entry. It never waits, so it yields nothing if another flush is under way.
     *
     * @param byAll every replica does so after this entry, so each writes at a time of its own
     */
    <T> Optional<CompletableFuture<T>> flushAndThen(boolean byAll, Look<T> look) {
        noteEnd(System.nanoTime());
        if (flush == null) {
            begin(byAll ? schedule.drawPause() : Duration.ZERO, true);
        }
        if (flush != null
                && (flush.index() != shard.appliedIndex() || storage.rows().hasPages())) {
            hurry.countDown();
            return Optional.empty();
        }
        CompletableFuture<Optional<IOException>> failure =
                flush == null ? CompletableFuture.completedFuture(Optional.empty()) : flush.failure();

        return Optional.of(CompletableFuture.supplyAsync(
                () -> {
                    try {
                        if (failure.join().isPresent()) {
                            throw failure.join().get();
                        }
                        return look.take();
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                thread));
    }

    /** One that has failed stays, to be tried again. */
    void awaitFlush() {
        if (flush != null) {
            await(flush);
        }
    }

    /** Blocks until everything applied is on disk, in rows. */
    void flushAll() throws IOException {
        if (flush != null && await(flush) != null) {
            start(flush.writes(), flush.index());
        }
        while (flush != null || lacksRows()) {
            IOException failure = flush == null ? null : await(flush);
            if (failure != null) {
                throw new IOException("cannot flush: " + failure.getMessage(), failure);
            }
            begin(Duration.ZERO, true);
        }
    }

    /** Waits for a flush under way, because the database must outlive it. */
    @Override
    public void close() {
        hurry.countDown();
        thread.close();
    }

    private boolean lacksRows() {
        return durableIndex < shard.appliedIndex() || storage.rows().hasPages();
    }

    private void begin(Duration pause, boolean asRows) {
        schedule.began(System.nanoTime());
        if (lacksRows()) {
            CountDownLatch ended = new CountDownLatch(1);
            hurry = ended;
            thread.execute(() -> rest(pause, ended));
            start(shard.beginFlush(asRows), shard.appliedIndex());
        }
    }

    private static void rest(Duration pause, CountDownLatch ended) {
        try {
            var _ = ended.await(pause.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** 1 or more once what has gathered must be flushed. */
    private double fullness() {
        return storage.fullness(bufferBytes);
    }

    private void start(Storage.Flush writes, long index) {
        flush = new Flush(
                writes, index, System.nanoTime(), CompletableFuture.supplyAsync(() -> tryAdding(writes), thread));
    }

    private static Optional<IOException> tryAdding(Storage.Flush writes) {
        try {
            writes.write();
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e);
        }
    }

    /** Returns the failure, or null after putting the flush behind us. */
    private @Nullable IOException await(Flush awaited) {
        hurry.countDown();
        IOException failure = awaited.failure().join().orElse(null);
        if (failure == null) {
            storage.endFlush(awaited.writes());
            durableIndex = awaited.index();
            durableParts = awaited.writes().parts().names();
            flush = null;
            if (failing) {
                LOG.log(Level.INFO, "Flushing works again");
                failing = false;
            }
        }
        return failure;
    }

    private void retry(Flush failed, IOException failure, long now) {
        if (!failing) {
            LOG.log(Level.WARNING, "Cannot flush, and will keep trying: {0}", failure.getMessage());
        }
        if (database.stopped() && Failures.isDamage(failure)) {
            throw new StorageException("cannot merge", failure);
        }
        reopenIfDue(now);
        failing = true;
        start(failed.writes(), failed.index());
    }

    private void reopenIfDue(long now) {
        if (!database.stopped() || now - reopenedNanos < REOPEN_EVERY_NANOS) {
            return;
        }
        endOtherReaders.run();
        try {
            database.reopen(durableIndex);
        } catch (IOException e) {
            if (Failures.isDamage(e)) {
                throw new StorageException("cannot flush", e);
            }
            LOG.log(Level.WARNING, "Cannot open the database again, and will keep trying: {0}", e.getMessage());
        }
        reopenedNanos = System.nanoTime();
    }
}
