package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Tells this machine's nodes from those of others. A folder that has no host's name may play several, and a name may pass
 * to a new machine, so the address counts too.
 */
final class OwnHosts {
    private final Optional<String> name;
    private final Map<String, Boolean> ownAddresses = new ConcurrentHashMap<>();

    OwnHosts(Optional<String> name) {
        this.name = name;
    }

    /** If it has never had one of the addresses, they are taken to be mistakes, which a launch then reports. */
    Predicate<Posting> in(ClusterMap map) {
        List<String> addresses = map.postings().stream()
                .filter(this::isNamed)
                .map(Posting::address)
                .distinct()
                .toList();
        return node -> isNamed(node)
                && (addresses.equals(List.of(node.address()))
                        || has(node.address())
                        || (addresses.stream().noneMatch(this::has) && !ownAddresses.containsValue(true)));
    }

    private boolean isNamed(Posting node) {
        return name.map(node.host()::equals).orElse(true);
    }

    boolean has(String address) {
        return ownAddresses.computeIfAbsent(address, OwnHosts::canListenOn);
    }

    private static boolean canListenOn(String address) {
        try {
            new ServerSocket(0, 1, InetAddress.getByName(address)).close();
            return true;
        } catch (IOException anotherMachines) {
            return false;
        }
    }
}
