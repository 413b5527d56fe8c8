package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Adds the keys that were stored before this start to the shard's filter, slowly, on a thread of its own. */
final class KeyScan implements AutoCloseable {
    /** A restart needs the CPU and the disk for other things first. */
    private static final Duration DELAY = Duration.ofSeconds(15);

    /** The rest follows the time that the work took, so a busy machine or disk is asked for less. */
    private static final int REST_FOR_EACH_OF_WORK = 4;

    interface Sleep {
        void forTime(Duration time) throws InterruptedException;
    }

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("key-scan").daemon().factory());

    /** Call before anything is added to the database. */
    KeyScan(Database database, ShardKeyFilter filter, Sleep sleep) {
        if (database.sizeBytes() == 0) {
            filter.scannedUntil(Placement.SLOTS);
        } else {
            thread.execute(() -> scan(database, filter, sleep));
        }
        thread.shutdown();
    }

    private static void scan(Database database, ShardKeyFilter filter, Sleep sleep) {
        try {
            sleep.forTime(DELAY);
            for (int slot = 0; slot < Placement.SLOTS; slot++) {
                long start = System.nanoTime();
                boolean whole = database.scanKeys(StorageKeys.onceKeysOf(slot), key -> {
                    filter.add(key);
                    return !Thread.currentThread().isInterrupted();
                });
                if (!whole) {
                    return;
                }
                filter.scannedUntil(slot + 1);
                sleep.forTime(Duration.ofNanos(REST_FOR_EACH_OF_WORK * (System.nanoTime() - start)));
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /** Waits for the thread, because the database and the filter's memory must outlive it. */
    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
    }
}
