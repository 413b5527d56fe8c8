package dev.tallowpay.store.archive;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Tier;

/**
 * From where a replica sees the archive.
 *
 * @param isOnlyHost no other host runs a store node
 * @param specVersion of its view
 */
public record Viewpoint(String host, boolean isOnlyHost, long specVersion) {
    public static final Viewpoint ONLY_HOST = new Viewpoint("", true, 0);

    public static Viewpoint of(ClusterState view, String host) {
        return new Viewpoint(
                host,
                new Cluster(view)
                        .nodes(Tier.STORE).stream()
                                .filter(Cluster::shouldRun)
                                .map(Node::getHost)
                                .allMatch(host::equals),
                view.getSpecVersion());
    }
}
