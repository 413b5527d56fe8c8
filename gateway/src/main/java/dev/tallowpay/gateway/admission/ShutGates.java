package dev.tallowpay.gateway.admission;

import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The routes whose gates have just refused a call for a reason that holds for every caller. Only a reply makes room at
 * a gate, so until one comes there is no need to build another call and ask.
 */
final class ShutGates {
    /** A gate must still be asked now and then: that is when it notices a stall, and lets a probe through. */
    private static final long HOLDS_NANOS = Duration.ofMillis(1).toNanos();

    private record Refusal(Cause cause, long at) {}

    private final @Nullable Refusal[][] latest;

    ShutGates(int shards) {
        latest = new Refusal[Flow.values().length][shards];
    }

    /** {@code atOnce} is whether the reply came before the call returned, and so from this gateway's own gate. */
    void note(Flow flow, int shard, Reply reply, boolean atOnce, long now) {
        if (!atOnce) {
            latest[flow.ordinal()][shard] = null;
        } else if (reply instanceof Reply.Refused(Cause cause)
                && (cause == Cause.OVERLOADED || cause == Cause.STALLED)) {
            latest[flow.ordinal()][shard] = new Refusal(cause, now);
        }
    }

    /** Why a call would be refused now; null if it might not be. */
    @Nullable
    Cause causeAt(Flow flow, int shard, long now) {
        Refusal refusal = latest[flow.ordinal()][shard];
        return refusal != null && now - refusal.at() < HOLDS_NANOS ? refusal.cause() : null;
    }
}
