package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;
import java.util.stream.IntStream;

/** Every owner's head, for their cache. */
record StoredHeads(Database database) implements CacheLoader.Source {
    @Override
    public void giveTo(Visitor visitor) {
        database.scanUncached(
                IntStream.range(0, Placement.SLOTS)
                        .mapToObj(StorageKeys::headsOf)
                        .toList(),
                visitor);
    }
}
