package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.function.IntUnaryOperator;

/** Finds ports for a cluster's further nodes, and keeps other finders off them until it is closed. */
public final class FreePorts implements AutoCloseable {
    private static final int LAST_PORT = 65_535;

    private final boolean pinned;
    private final List<Ports.Lease> leases = new ArrayList<>();

    public FreePorts(Topology topology) {
        pinned = topology.basePort().isPresent();
    }

    /** Gives the first of so many in a row. With a {@code base_port} they follow the map's last, as every host knows. */
    public IntUnaryOperator beside(ClusterMap map) {
        SortedSet<Integer> used = PortNumbers.used(map);
        return count -> {
            if (!pinned) {
                leases.add(Ports.leaseAvoiding(count, used));
                return leases.getLast().basePort();
            }
            if (used.last() + count > LAST_PORT) {
                throw new InputException("base_port leaves no room for " + count + " more ports");
            }
            return used.last() + 1;
        };
    }

    /** Whether a node follows itself at one address, however that is spelt, so that it may be holding the ports now. */
    public static boolean handsOver(Posting from, Posting to) {
        try {
            return from.isSameNodeAs(to)
                    && (from.address().equals(to.address())
                            || InetAddress.getByName(from.address()).equals(InetAddress.getByName(to.address())));
        } catch (UnknownHostException e) {
            return false;
        }
    }

    /** Throws unless this machine could start the node. */
    public static void requireFor(Slot slot) {
        for (int port : PortNumbers.of(slot.posting()).toArray()) {
            String address = port == slot.adminUrl().getPort()
                    ? slot.adminUrl().getHost()
                    : slot.host().address();
            try {
                new ServerSocket(port, 1, InetAddress.getByName(address)).close();
            } catch (IOException e) {
                throw new InputException(
                        "%s could not listen on port %s of %s: %s. If this machine is one of several, name it with --host"
                                .formatted(slot.name(), port, address, e.getMessage()));
            }
        }
    }

    @Override
    public void close() {
        leases.forEach(Ports.Lease::close);
    }
}
