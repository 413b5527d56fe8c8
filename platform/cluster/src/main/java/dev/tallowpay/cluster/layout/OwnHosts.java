package dev.tallowpay.cluster.layout;

import dev.tallowpay.cluster.topology.Host;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Tells this machine's hosts from the others. A folder that has no host's name plays all whose addresses its machine has. */
public final class OwnHosts {
    private final Optional<String> name;
    private final Map<String, Boolean> ownAddresses = new ConcurrentHashMap<>();

    public OwnHosts(Optional<String> name) {
        this.name = name;
    }

    /** If the machine has none of the addresses, they are taken to be mistakes, which a launch then reports. */
    public Set<String> among(List<Host> hosts) {
        if (name.isPresent()) {
            return Set.of(name.get());
        }
        List<Host> own = hosts.stream()
                .filter(host -> ownAddresses.computeIfAbsent(host.address(), OwnHosts::canListenOn))
                .toList();
        return (ownAddresses.containsValue(true) ? own : hosts)
                .stream().map(Host::name).collect(Collectors.toSet());
    }

    public static boolean canListenOn(String address) {
        try {
            new ServerSocket(0, 1, InetAddress.getByName(address)).close();
            return true;
        } catch (IOException anotherMachines) {
            return false;
        }
    }
}
