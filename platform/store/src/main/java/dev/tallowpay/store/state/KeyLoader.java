package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Adds the keys that were stored before this start to the shard's filter, on a thread of its own. */
final class KeyLoader implements AutoCloseable {
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("key-loader").daemon().factory());
    private final Database database;
    private final KeyHashes hashes;
    private final ShardKeyFilter filter;

    private final int[] batch = new int[KeyHashes.PER_PAGE];
    private int batched;

    /** Call before any entry is applied. */
    KeyLoader(Database database, KeyHashes hashes, ShardKeyFilter filter) {
        this.database = database;
        this.hashes = hashes;
        this.filter = filter;
        if (!hashes.isWhole()) {
            thread.execute(() -> load(this::readKeys));
        } else if (filter.isUsefulWith(hashes.count())) {
            thread.execute(() -> load(this::readHashes));
        }
        thread.shutdown();
    }

    /** A filter that is not loaded passes every key on, so damage can be left for the scrub to find and repair. */
    private static void load(Runnable read) {
        try {
            read.run();
        } catch (StorageException e) {
            if (!StateFiles.isDamage(e)) {
                throw e;
            }
        }
    }

    private void readHashes() {
        boolean finished = database.scanValues(StorageKeys.KEY_HASHES, page -> {
            filter.addAll(KeyHashes.parse(page));
            return !Thread.currentThread().isInterrupted();
        });
        if (finished) {
            filter.markLoaded();
        }
    }

    private void readKeys() {
        for (int slot = 0; slot < Placement.SLOTS; slot++) {
            if (!database.scanKeys(StorageKeys.onceKeysOf(slot), this::add)) {
                return;
            }
        }
        if (handOver(true)) {
            filter.markLoaded();
        }
    }

    /** Returns whether to go on. */
    private boolean add(byte[] key) {
        batch[batched++] = StorageKeys.shortHash(key);
        return batched < batch.length || handOver(false);
    }

    /** Returns false if the loader is being closed. */
    private boolean handOver(boolean last) {
        int[] found = Arrays.copyOf(batch, batched);
        batched = 0;
        filter.addAll(found);
        try {
            hashes.supply(found);
            if (last) {
                hashes.endSupply();
            }
            return true;
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Waits for the thread, because the database and the filter's memory must outlive it. */
    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
    }
}
