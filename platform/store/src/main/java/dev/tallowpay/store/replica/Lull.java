package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.store.requests.RequestHeads;

/** Decides when a replica has so little to do that its group may {@linkplain Raft#rest rest}. Use on the loop. */
final class Lull {
    /** One second. */
    private static final int QUIET_TICKS = 20;

    private final ReplicaParts parts;

    private long quietTicks;

    Lull(ReplicaParts parts) {
        this.parts = parts;
    }

    /** The other tiers' polls never stop, so they end no lull. */
    void called(Call call) {
        if (quietTicks > 0 && (call.context().flow().live() || RequestHeads.isCommand(call.body()))) {
            quietTicks = 0;
            parts.raft.stir();
        }
    }

    /** Call at the end of a tick. */
    void restIfQuiet() {
        if (++quietTicks > QUIET_TICKS && isSettled()) {
            parts.ticker.restFor(parts.raft.rest());
        }
    }

    /** Call in each turn. */
    void endIfStirred() {
        if (!parts.raft.rests()) {
            parts.ticker.stir();
        }
    }

    private boolean isSettled() {
        return parts.backlog.requests() == 0
                && !parts.delivery.behind()
                && parts.readout.ready()
                && (parts.raft.state() != Raft.State.LEADER || (parts.intake.open() && parts.trust.isTrusted()));
    }
}
