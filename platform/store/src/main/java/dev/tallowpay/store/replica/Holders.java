package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Placement;
import dev.tallowpay.rpc.Roster;

/**
 * How a shard's replicas are numbered, and which should vote. A shard has three seats. The founders hold them in generation
 * 0, and whoever takes a seat over has a later generation, so no number is used twice. The founders are 0, 1 and 2.
 *
 * @param preferredSeat its holder leads while all is well
 */
record Holders(int preferredSeat) implements Placement {
    static int of(int seat, int generation) {
        return generation * Roster.REPLICAS + seat;
    }

    static int seat(int holder) {
        return holder % Roster.REPLICAS;
    }

    static int generation(int holder) {
        return holder / Roster.REPLICAS;
    }

    @Override
    public int size() {
        return Roster.REPLICAS;
    }

    @Override
    public boolean wants(int replica) {
        return true;
    }

    @Override
    public boolean replaces(int successor, int earlier) {
        return earlier < successor && seat(earlier) == seat(successor);
    }

    @Override
    public int rank(int replica) {
        return Math.floorMod(replica - preferredSeat, Roster.REPLICAS);
    }
}
