package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Placement;

/** The placement of a store's shard: replica N holds seat N modulo the size, and replaces its earlier holders. */
public record Seats(int size) implements Placement {
    public static final Seats THREE = new Seats(3);

    @Override
    public boolean wants(int replica) {
        return true;
    }

    @Override
    public boolean replaces(int successor, int earlier) {
        return earlier < successor && rank(earlier) == rank(successor);
    }

    @Override
    public int rank(int replica) {
        return replica % size;
    }
}
