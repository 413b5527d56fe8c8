package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;

/** Which shard this is, in a cluster that was founded with this placement. A shard that was added later has no slot in it. */
record ShardId(int number, Placement founding) {
    ShardId {
        if (number < 0 || number >= Placement.SLOTS) {
            throw new IllegalArgumentException("there is no shard " + number);
        }
    }
}
