package dev.tallowpay.rpc;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * One slot of the cluster. Its process may come and go; the slot and its address stay.
 *
 * @param index the position within its tier, from 0
 */
public record Peer(Tier tier, int index, InetSocketAddress address) {
    public String name() {
        return tier.label() + "-" + index;
    }

    InetAddress machine() {
        return address.getAddress();
    }
}
