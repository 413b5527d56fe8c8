package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.store.requests.TickRequest;
import java.time.Duration;

/** Has a leader put ticks into its log, one at a time, so that the group's time moves and what is due is done. Use on the loop. */
final class Ticks {

    private static final Duration LIMIT = Duration.ofSeconds(5);

    private final Service replica;
    private final int shard;
    private final Clock clock;
    private long proposedAt;
    private boolean underWay;

    Ticks(Service replica, int shard, Clock clock) {
        this.replica = replica;
        this.shard = shard;
        this.clock = clock;
        proposedAt = clock.nanos();
    }

    /** Call it while this replica does not lead. */
    void rest() {
        proposedAt = clock.nanos();
    }

    void proposeIfDue(Duration after) {
        if (underWay || clock.nanos() - proposedAt < after.toNanos()) {
            return;
        }
        underWay = true;
        proposedAt = clock.nanos();
        var context = CallContext.of(Flow.SETTLEMENT, Deadline.after(LIMIT, clock), new Trace(0, 0));
        replica.call(
                new Call(context, shard, TickRequest.noEarlierThan(0).build().toByteArray()), _ -> underWay = false);
    }
}
