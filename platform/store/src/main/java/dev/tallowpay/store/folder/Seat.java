package dev.tallowpay.store.folder;

import dev.tallowpay.rpc.Roster;

/**
 * The place that a data folder belongs to.
 *
 * @param replica 0, 1 or 2
 */
public record Seat(long cluster, int shard, int replica) {
    /** The seat of the store node with this number. */
    public static Seat of(long cluster, int node) {
        return new Seat(cluster, node / Roster.REPLICAS, node % Roster.REPLICAS);
    }
}
