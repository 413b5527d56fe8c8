package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.StateMachine.isAhead;

import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.control.wire.ReplicaReport;
import java.util.List;

/**
 * What is known of the writes that a group has applied. Its replicas may not have heard each other, so no replica's own
 * verdict on its log shows that it has them.
 *
 * @param marked the last write of the group's mark
 */
record AppliedWrites(List<ReplicaReport> witnesses, LogPosition marked) {
    /** Whether this replica is known to have them all. */
    boolean areOn(ReplicaReport replica) {
        // Without a log's end there is only what it has applied, and on a sound follower that trails the mark.
        return !replica.getBelowWatermark()
                && !(replica.hasLogEnd() && isAhead(marked, replica.getLogEnd()))
                && witnesses.stream().allMatch(witness -> reachesWatermark(replica, witness));
    }

    private static boolean reachesWatermark(ReplicaReport replica, ReplicaReport witness) {
        // A leader's report may be older than its followers'.
        if (replica.hasLeader()
                && replica.getLeader().getTerm() >= witness.getWatermark().getTerm()) {
            return true;
        }
        return witness.hasWatermark()
                ? !isAhead(witness.getWatermark(), replica.hasLogEnd() ? replica.getLogEnd() : replica.getApplied())
                : !witness.getBelowWatermark();
    }
}
