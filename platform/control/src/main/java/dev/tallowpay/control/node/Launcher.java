package dev.tallowpay.control.node;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Node;
import java.util.Set;

/** Starts and stops a host's processes. No call waits for one. */
public interface Launcher {
    /** The ids of the nodes that are running, whoever started them. One that is stopping still counts. */
    Set<Integer> running();

    /** The same, for a caller that must not miss a node which somebody else has started since the last look. */
    default Set<Integer> runningNow() {
        return running();
    }

    /** The newest storage format that the nodes which it starts will know. */
    int newestFormat();

    /** Whether the nodes of other hosts keep their folders in the same directory. */
    boolean sharesDirectory();

    /**
     * The node gets the view to {@linkplain ViewCache#install install}. Data of another store group that is left in its
     * folder is set aside, and never deleted.
     */
    void start(Node node, ClusterState view);

    void stop(int node);
}
