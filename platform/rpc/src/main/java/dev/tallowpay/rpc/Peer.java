package dev.tallowpay.rpc;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * One slot of the cluster. Its process may come and go; the slot and its address stay.
 *
 * @param index the position within its tier, from 0
 * @param address unresolved while its machine's name is, and then every dial fails
 */
public record Peer(Tier tier, int index, InetSocketAddress address) {
    public String name() {
        return tier.label() + "-" + index;
    }

    public boolean sharesMachineWith(Peer other) {
        return machine().equals(other.machine());
    }

    public boolean isOnLoopback() {
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }

    /**
     * What this node binds to dial that address, since firewalls go by it. Null for the other family of addresses, which
     * its own cannot reach, so that the kernel chooses.
     */
    public @Nullable InetSocketAddress sourceFor(InetSocketAddress target) {
        return address.getAddress().getClass().isInstance(target.getAddress()) ? machine() : null;
    }

    /** Equal for the nodes of one machine. */
    InetSocketAddress machine() {
        return address.isUnresolved()
                ? InetSocketAddress.createUnresolved(address.getHostString(), 0)
                : new InetSocketAddress(address.getAddress(), 0);
    }
}
