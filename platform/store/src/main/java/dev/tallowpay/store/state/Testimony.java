package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.Transaction;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Gives a witness to the writes that concern no other shard. They are followed by a send that changes nothing, which its
 * destination recollects like any other. Only reads look at this, so replicas need not agree on it.
 */
final class Testimony {
    /** A shard that is up takes a send within about one pull. */
    private static final long OVERDUE_MILLIS = 300;

    private static final int NOBODY = -1;

    private final Holdings shard;
    private boolean due;

    /** Where the latest send went. It witnesses nothing until it has arrived. */
    private int addressee = NOBODY;

    Testimony(Holdings shard) {
        this.shard = shard;
    }

    /** Call before a write, since that may make a send of its own. */
    void changing() {
        due = true;
    }

    void sent(int destination) {
        due = false;
        addressee = destination;
    }

    /**
     * A send to the first of these shards that has a slot, if one is due.
     *
     * @param waitingMillis for how long the oldest send to a shard has been without a receipt
     */
    Optional<Transaction> toOneOf(IntStream witnesses, IntToLongFunction waitingMillis) {
        if (!due && (addressee == NOBODY || waitingMillis.applyAsLong(addressee) < OVERDUE_MILLIS)) {
            return Optional.empty();
        }
        return witnesses
                .filter(witness -> !shard.placement().slotsOf(witness).isEmpty())
                .mapToObj(this::sendTo)
                .findFirst();
    }

    private Transaction sendTo(int witness) {
        String owner = IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> "witness:" + n)
                .filter(name -> shard.placement().shardOf(name) == witness)
                .findFirst()
                .orElseThrow();
        Send.Builder send = Send.newBuilder()
                .setOwner(owner)
                .setEpoch(ThreadLocalRandom.current().nextLong() | 1);
        return Transaction.newBuilder()
                .setOwner(Shelves.OWNER)
                .addBranches(Branch.newBuilder().addSends(send))
                .build();
    }
}
