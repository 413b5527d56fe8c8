package dev.tallowpay.store.trust;

import dev.tallowpay.raft.EntryId;
import java.util.HashSet;
import java.util.Set;

/** A ledger that remembers the watermark of its last answer, and hands it back to each process that it reaches. */
final class Caller {
    private final Set<SimulatedReplica> reached = new HashSet<>();

    boolean away;

    private EntryId memory = EntryId.ORIGIN;

    EntryId memory() {
        return memory;
    }

    void restart() {
        memory = EntryId.ORIGIN;
    }

    /** Returns whether it has a connection. */
    boolean dial(SimulatedReplica replica) {
        if (!away && replica.isAwake() && replica.isReachable() && reached.add(replica)) {
            replica.run(() -> replica.watermark.hear(memory));
        }
        return !away && reached.contains(replica);
    }

    void pay(SimulatedReplica leader) {
        if (dial(leader)) {
            leader.run(() -> leader.pay(() -> {
                EntryId told = leader.watermark.latest();
                memory = memory.position().covers(told.position()) ? memory : told;
            }));
        }
    }
}
