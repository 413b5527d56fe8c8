package dev.tallowpay.cluster.layout;

import dev.tallowpay.cluster.topology.Host;
import java.net.URI;

/** A member of the control group, or a host's agent. No request passes through either. */
public record ControlDaemon(int id, String name, Host host, int linkPort, URI adminUrl) implements Daemon {
    public static final String AGENT = "agent";

    public boolean isAgent() {
        return id == 0;
    }

    @Override
    public String kind() {
        return isAgent() ? AGENT : "control";
    }
}
