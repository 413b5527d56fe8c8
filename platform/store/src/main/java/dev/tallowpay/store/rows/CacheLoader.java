package dev.tallowpay.store.rows;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.table.Visitor;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Fills a cache after a start. Found one at a time by the applying thread, a value costs several times what the rest of
 * its write does, so a busy shard would stay overloaded for tens of seconds. See journal/cold-store.md.
 *
 * <p>A thread of its own reads the values, and the applying thread offers them to the cache.
 */
final class CacheLoader implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(CacheLoader.class.getName());

    private static final int BATCH = 128;

    /** A batch of long rows, such as carts, ends early. So the queue has 2 MiB, and one more row for each batch. */
    private static final int BATCH_BYTES = 8 << 10;

    /** Taking this many holds up the applying thread for a few milliseconds. */
    private static final int QUEUED_BATCHES = 256;

    /** Gives values as they stood when the state was opened, or later. */
    interface Source {
        void giveTo(Visitor visitor) throws IOException;
    }

    private record Batch(List<byte[]> keys, List<byte[]> values) {
        Batch() {
            this(new ArrayList<>(BATCH), new ArrayList<>(BATCH));
        }
    }

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("cache-loader").daemon().factory());
    private final BlockingQueue<Batch> loaded = new ArrayBlockingQueue<>(QUEUED_BATCHES);
    private final Cache cache;
    private final LoadPace pace;
    private final Clock clock;
    private final long beganNanos;
    private long rowsTaken;

    /** The loading thread's. */
    private Batch filling = new Batch();

    private int fillingBytes;

    /** An interrupt would close the files under the applying thread. */
    private volatile boolean stopped;

    /** Call before any entry is applied. */
    CacheLoader(Cache cache, LoadPace pace, Clock clock, Source source) {
        this.cache = cache;
        this.pace = pace;
        this.clock = clock;
        beganNanos = clock.nanos();
        cache.beginOffers();
        thread.execute(() -> load(source));
        thread.shutdown();
    }

    /** For the applying thread, between commands. Returns whether more may come. */
    boolean poll() {
        long due = pace.rowsDue(cache.misses(), clock.nanos() - beganNanos);
        for (int left = loaded.size(); left > 0 && rowsTaken < due; left--) {
            Batch batch = loaded.remove();
            rowsTaken += batch.keys().size();
            if (!cache.offer(batch.keys(), batch.values())) {
                stopped = true;
            }
        }
        boolean last = thread.isTerminated() && loaded.isEmpty();
        if (last) {
            cache.endOffers();
        }
        return !last;
    }

    /** Waits for the thread, because the files must outlive it. */
    @Override
    public void close() {
        stopped = true;
        loaded.clear();
        thread.close();
    }

    private void load(Source source) {
        try {
            source.giveTo((key, value) -> {
                filling.keys().add(key);
                filling.values().add(value);
                fillingBytes += key.length + value.length;
                return (filling.keys().size() < BATCH && fillingBytes < BATCH_BYTES) || handOver();
            });
            handOver();
        } catch (IOException | StorageException e) {
            // Damage is for the shard's own reads and the scrub to report.
            LOG.log(Level.WARNING, "Left a cache partly filled: {0}", e.getMessage());
        }
    }

    /** Returns whether more is wanted. */
    private boolean handOver() {
        try {
            loaded.put(filling);
            filling = new Batch();
            fillingBytes = 0;
            return !stopped;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
