package dev.tallowpay.control.state;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.control.wire.Predecessor;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.files.Sha256;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

    /** Whether a store group was founded or removed that the other does not know of. Unlike versions, those never repeat. */
    public static boolean knowsMoreOfGroups(ClusterState view, ClusterState than) {
        return view.getNextGroup() > than.getNextGroup()
                || !new Cluster(than).formerGroups().containsAll(new Cluster(view).formerGroups());
    }

    /**
     * Whether the later is of a cluster that was recovered from the earlier's, with all that this knows of where the data is
     * and of removed issuers. Whoever knows more of those must never pass for a part of the new cluster.
     */
    public static boolean succeeds(ClusterState later, ClusterState earlier) {
        return recordOf(earlier, later)
                .filter(predecessor -> earlier.getVersion() <= predecessor.getVersion()
                        || (earlier.getVersion() < later.getVersion()
                                && earlier.getSpec().getIssuerRemovals()
                                        <= later.getSpec().getIssuerRemovals()
                                && placementSha256(earlier).equals(predecessor.getPlacementSha256())))
                .isPresent();
    }

    /** Whether the view is later than the one of its cluster that a recovery began from. */
    public static boolean isAheadOfRecovery(ClusterState view, ClusterState recovered) {
        return recordOf(view, recovered)
                .filter(predecessor -> view.getVersion() > predecessor.getVersion())
                .isPresent();
    }

    /** Whether the view is of a recovery that the other has missed, or of a later one still. */
    public static boolean hasGoneOnWithout(ClusterState view, ClusterState other) {
        return isRecoveredFrom(view, other)
                || (view.hasPredecessor()
                        && view.getIdentity().getCluster()
                                == other.getIdentity().getCluster()
                        && !sameCluster(view.getIdentity(), other.getIdentity())
                        && view.getVersion() > other.getVersion());
    }

    /** The hosts that may have a view of this cluster: its own, and those that have left. */
    public static List<Host> holders(ClusterState view) {
        Set<Endpoint> taken =
                view.getHostsList().stream().map(Cluster::endpoint).collect(Collectors.toSet());
        return Stream.concat(
                        view.getHostsList().stream(),
                        view.getDepartedList().stream().filter(host -> !taken.contains(Cluster.endpoint(host))))
                .toList();
    }

    /** From any version of the other's cluster. */
    public static boolean isRecoveredFrom(ClusterState view, ClusterState other) {
        return recordOf(other, view).isPresent();
    }

    /** What the later says of the earlier's cluster, if it was recovered from that. */
    private static Optional<Predecessor> recordOf(ClusterState earlier, ClusterState later) {
        return Stream.iterate(later.getPredecessor(), Predecessor::hasIdentity, Predecessor::getEarlier)
                .filter(predecessor -> sameCluster(predecessor.getIdentity(), earlier.getIdentity()))
                .findFirst();
    }

    public static String placementSha256(ClusterState view) {
        Cluster cluster = new Cluster(view);
        ClusterState.Builder placement = ClusterState.newBuilder()
                .addAllNodes(cluster.nodes(node -> node.getTier() == Tier.STORE && node.hasSeat()))
                .addAllSlots(view.getSlotsList())
                .setMove(view.getMove())
                .setNextGroup(view.getNextGroup());
        cluster.storeGroups(_ -> true)
                .forEach(group -> placement.addGroups(group.toBuilder().clearPreferredSeat()));
        return Sha256.of(placement.build().toByteArray());
    }
}
