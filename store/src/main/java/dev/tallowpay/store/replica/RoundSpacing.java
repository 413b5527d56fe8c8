package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.net.InetAddress;

/**
 * A round of replication costs three syncs and a dozen wake-ups whatever it carries, so rounds are spaced out. A lone
 * caller hardly waits, and a crowd shares the cost.
 */
final class RoundSpacing {
    private static final long PER_REQUEST_NANOS = 1_000_000;
    private static final long MAX_FOR_REQUESTS_NANOS = 8_000_000;

    /** Many shards with a few requests each would otherwise fill a machine with rounds. */
    private static final long SYNCS_PER_S_OF_A_MACHINE = 6_000;

    private final long leastNanos;

    RoundSpacing(Roster roster, Peer self) {
        InetAddress own = self.address().getAddress();
        long replicasHere = roster.tier(Tier.STORE).stream()
                .map(replica -> replica.address().getAddress())
                .filter(address -> address.equals(own) || address.isLoopbackAddress())
                .count();
        leastNanos = replicasHere * 1_000_000_000 / SYNCS_PER_S_OF_A_MACHINE;
    }

    /** The time from a round with this many requests to the next. */
    long nanosAfter(long requests) {
        return Math.max(leastNanos, Math.min(MAX_FOR_REQUESTS_NANOS, requests * PER_REQUEST_NANOS));
    }
}
