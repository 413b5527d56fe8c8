package dev.tallowpay.store.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The filling of a shard's caches after a start. */
final class Warmup implements AutoCloseable {
    private final List<CacheLoader> loaders = new ArrayList<>();

    /** Call before any entry is applied. */
    Warmup(Database database, Storage storage) throws IOException {
        if (storage.stored().getAppliedIndex() > 0) {
            HeadCache accounts = storage.accounts();
            loaders.add(new CacheLoader(
                    accounts, new StoredAccounts(storage.archive(), storage.origins(), accounts.mostCells())));
            loaders.add(new CacheLoader(storage.heads().cache(), new StoredHeads(database)));
        }
    }

    /** Call it often, between commands. Loading comes first, since a write that misses the cache costs as much as many offers. */
    void poll() {
        loaders.removeIf(loader -> !loader.poll());
    }

    boolean isOver() {
        return loaders.isEmpty();
    }

    @Override
    public void close() {
        loaders.forEach(CacheLoader::close);
    }
}
