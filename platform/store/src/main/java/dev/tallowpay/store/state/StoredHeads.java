package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;

/** Every owner's head, for their cache. */
record StoredHeads(Database database) implements CacheLoader.Source {
    @Override
    public void giveTo(Visitor visitor) {
        boolean wantsMore = true;
        for (int slot = 0; slot < Placement.SLOTS && wantsMore; slot++) {
            wantsMore = database.scanUncached(StorageKeys.headsOf(slot), visitor);
        }
    }
}
