package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Adds the keys that were stored before this start to the shard's filter, on a thread of its own. It spends about as
 * much CPU as is being spent on searches for want of it: next to none while the owners' own filters are enough.
 */
final class KeyScan implements AutoCloseable {
    /** A restart needs the CPU and the disk for other things first. */
    static final Duration DELAY = Duration.ofSeconds(30);

    /** One search costs as much as scanning this many keys. */
    private static final int KEYS_PER_SEARCH = 32;

    /** Finding the start of a slot costs as much as this many searches. */
    private static final int SEARCHES_PER_SLOT = 8;

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("key-scan").daemon().factory());
    private final Database database;
    private final ShardKeyFilter filter;
    private int keysInSlot;

    /** Call before anything is added to the database. */
    KeyScan(Database database, ShardKeyFilter filter, Duration delay) {
        this.database = database;
        this.filter = filter;
        if (database.sizeBytes() == 0) {
            filter.scannedUntil(Placement.SLOTS);
        } else {
            thread.execute(() -> scanAfter(delay));
        }
        thread.shutdown();
    }

    private void scanAfter(Duration delay) {
        try {
            Thread.sleep(delay);
            for (int slot = 0; slot < Placement.SLOTS; slot++) {
                filter.awaitUnanswered(SEARCHES_PER_SLOT + keysInSlot / KEYS_PER_SEARCH);
                keysInSlot = 0;
                if (!database.scanKeys(StorageKeys.onceKeysOf(slot), this::add)) {
                    return;
                }
                filter.scannedUntil(slot + 1);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether to go on. */
    private boolean add(byte[] key) {
        filter.add(key);
        keysInSlot++;
        return !Thread.currentThread().isInterrupted();
    }

    /** Waits for the thread, because the database and the filter's memory must outlive it. */
    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
    }
}
