package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;

/** Which shard this is, and of how many. */
record ShardId(int number, Placement placement) {
    ShardId {
        if (number < 0 || number >= placement.shards()) {
            throw new IllegalArgumentException("there is no shard " + number + " among " + placement.shards());
        }
    }

    int shards() {
        return placement.shards();
    }

    int shardOf(byte[] storageKey) {
        return placement.shardOfSlot(StorageKeys.slot(storageKey));
    }

    int shardOf(String owner) {
        return placement.shardOf(owner);
    }
}
