package dev.tallowpay.rpc;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * One slot of the cluster. Its process may come and go; the slot and its address stay.
 *
 * @param index the position within its tier, from 0
 * @param address unresolved while its machine's name is, and then every dial fails
 * @param id tells it from any earlier node that had its name and address
 */
public record Peer(Tier tier, int index, InetSocketAddress address, int id) {
    /** Outside a real cluster. */
    public Peer(Tier tier, int index, InetSocketAddress address) {
        this(tier, index, address, 0);
    }

    /** Each message is looked up by its peer, and a record's own methods are slow until the second compiler has seen them. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Peer peer
                && index == peer.index
                && id == peer.id
                && tier == peer.tier
                && address.equals(peer.address);
    }

    @Override
    public int hashCode() {
        return 31 * index + tier.ordinal();
    }

    public String name() {
        return tier.label() + "-" + index;
    }

    public boolean sharesMachineWith(Peer other) {
        return machine().equals(other.machine());
    }

    public boolean isOnLoopback() {
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }

    /** Equal for the nodes of one machine. */
    InetSocketAddress machine() {
        return address.isUnresolved()
                ? InetSocketAddress.createUnresolved(address.getHostString(), 0)
                : new InetSocketAddress(address.getAddress(), 0);
    }
}
