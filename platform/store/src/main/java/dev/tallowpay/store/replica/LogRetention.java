package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.store.format.KnownCommands;

/** Cuts the log as far as this replica, its peers and its backup can spare it. Use it on the loop. */
record LogRetention(
        FileLog log, Raft raft, Applier applier, Snapshots snapshots, Delivery delivery, ShippedReplica shipped) {
    /** Kept so that a replica that was away briefly needs no snapshot. */
    private static final int KEEP_SEGMENTS = 16;

    /** Kept at most for a peer or an archive that is catching up; beyond that it must start again from a snapshot. */
    private static final int MAX_SEGMENTS = 256;

    void compact() {
        if (applier.progress().format() >= KnownCommands.RECORD_FORMAT) {
            log.reuseFiles();
        }
        if (log.endsInDamage()) {
            raft.requestSync();
        }
        long own = Math.min(Math.min(applier.progress().durableIndex(), snapshots.keptAfter()), delivery.delivered());
        // A peer can start again from a snapshot, but not if this disk fills up for its sake.
        long needed = Math.min(shipped.neededAfter(), Math.min(raft.neededAfter(), snapshots.neededAfter()));
        long spare = lacksRoom() ? own : Math.min(own, needed);
        log.compact(spare, KEEP_SEGMENTS);
        log.compact(own, MAX_SEGMENTS);
    }

    boolean diskFailing() {
        return lacksRoom() || log.hangs();
    }

    private boolean lacksRoom() {
        return log.failing() || snapshots.outOfRoom() || !(applier.progress().hasRoom() || applier.damaged());
    }
}
