package dev.tallowpay.cluster.layout;

import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.control.wire.Endpoint;
import java.net.URI;

/** A place for one of a cluster's processes: a node of the four tiers, a member of the control group, or an agent. */
public sealed interface Daemon permits Slot, ControlDaemon {
    /** No other node of the cluster has had it. An agent, which is no node, has 0. */
    int id();

    /** While a node moves, two have its name. */
    String name();

    /** Its {@code tier} in cluster.json. */
    String kind();

    Host host();

    /** The port on its host's address that other processes dial. */
    int linkPort();

    URI adminUrl();

    default Endpoint endpoint() {
        return Endpoint.newBuilder()
                .setAddress(host().address())
                .setPort(linkPort())
                .build();
    }
}
