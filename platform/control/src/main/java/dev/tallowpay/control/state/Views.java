package dev.tallowpay.control.state;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Identity;

/** Which of two copies of a cluster's state may take the other's place. */
public final class Views {
    private Views() {}

    /** A charter may not know its cluster's id yet. */
    public static boolean sameCluster(Identity one, Identity other) {
        return one.getIncarnation() == other.getIncarnation()
                && (one.getCluster() == other.getCluster() || one.getCluster() == 0 || other.getCluster() == 0);
    }

    public static boolean isNewer(ClusterState view, ClusterState than) {
        return sameCluster(view.getIdentity(), than.getIdentity()) && view.getVersion() > than.getVersion();
    }

    /**
     * Whether the later is of a cluster that was recovered from the earlier's, with all that this knows. Whoever knows
     * more has gone on with the old cluster, and must never pass for a part of the new one.
     */
    public static boolean succeeds(ClusterState later, ClusterState earlier) {
        return later.hasPredecessor()
                && sameCluster(later.getPredecessor().getIdentity(), earlier.getIdentity())
                && earlier.getVersion() <= later.getPredecessor().getVersion();
    }
}
