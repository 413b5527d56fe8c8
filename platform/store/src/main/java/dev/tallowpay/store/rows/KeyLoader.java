package dev.tallowpay.store.rows;

import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.Failures;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.table.StorageKeys;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Adds the keys that were stored before this start to the shard's filter, on a thread of its own. */
final class KeyLoader implements AutoCloseable {
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("key-loader").daemon().factory());

    /** Call before any entry is applied. */
    KeyLoader(Database database, long hashes, ShardKeyFilter filter) {
        if (hashes == 0) {
            filter.markLoaded();
        } else if (filter.isUsefulWith(hashes)) {
            thread.execute(() -> load(database, filter));
        }
        thread.shutdown();
    }

    /** A filter that is not loaded passes every key on, so damage can be left for the scrub to find and repair. */
    private static void load(Database database, ShardKeyFilter filter) {
        try {
            boolean finished = database.scanValues(StorageKeys.KEY_HASHES, page -> {
                filter.addAll(KeyHashes.parse(page));
                return !Thread.currentThread().isInterrupted();
            });
            if (finished) {
                filter.markLoaded();
            }
        } catch (StorageException e) {
            if (!Failures.isDamage(e)) {
                throw e;
            }
        }
    }

    boolean isOver() {
        return thread.isTerminated();
    }

    /** Waits for the thread, because the database and the filter's memory must outlive it. */
    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
    }
}
