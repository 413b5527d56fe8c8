package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Headroom;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The urgent closes that this gateway has told to come back, with or without a slot. The {@link Headroom} keeps room for them. */
final class AwaitedCloses {
    /** A caller who reads the hint in whole seconds is this late. One who has not come by then went elsewhere, or gave up. */
    private static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();

    private record Awaited(int shard, long until) {}

    private final Clock clock;
    private final Map<Long, Awaited> byIntention = new HashMap<>();

    AwaitedCloses(Clock clock) {
        this.clock = clock;
    }

    void expect(Head close, long afterNanos) {
        if (byIntention.size() < Headroom.ROOM) {
            byIntention.put(close.intention(), new Awaited(close.shard(), clock.nanos() + afterNanos + GRACE_NANOS));
        }
    }

    void arrived(Head close) {
        byIntention.remove(close.intention());
    }

    /** Leaves out those of the given shards: they may ask for ever, and must not cost other shards their spare. */
    int countBeside(BitSet closedShards) {
        long now = clock.nanos();
        byIntention.values().removeIf(close -> now - close.until > 0);
        return (int) byIntention.values().stream()
                .filter(close -> !closedShards.get(close.shard))
                .count();
    }
}
