package dev.tallowpay.raft;

import java.time.Duration;

/**
 * A replica's place in its group.
 *
 * @param self its number among the {@link Holders}
 * @param mayBegin whether its disk was prepared for a new group. Only the founders' three such disks begin one
 * @param patience how long a voter may be silent before it is voted out
 */
public record RaftConfig(int self, boolean mayBegin, Witnesses witnesses, Duration patience) {
    public static final int REPLICAS = 3;

    /** Longer than a restart or a stall, since two voters survive no failure. See journal/membership.md. */
    public static final Duration PATIENCE = Duration.ofSeconds(30);
}
