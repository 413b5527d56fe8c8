package dev.tallowpay.cluster.topology;

import dev.tallowpay.rpc.Tier;
import java.net.InetAddress;
import java.util.Set;

/**
 * A machine, and the tiers that it takes a share of.
 *
 * @param address an IP address or a DNS name, which the machine's nodes listen on and peers dial
 * @param zone empty leaves it to the cluster
 */
public record Host(String name, String address, Set<Tier> tiers, String zone) {
    /** How many zones there are where the topology names none. */
    public static final int ZONES = 3;

    /** The one host of a topology that names none. */
    public static final Host LOCAL = new Host("local", "127.0.0.1", Set.of(Tier.values()), "");

    /** A DNS name counts as another machine, so that every host comes to the same answer. */
    public boolean isLoopback() {
        return isLoopback(address);
    }

    static boolean isLoopback(String address) {

        try {
            return InetAddress.ofLiteral(address).isLoopbackAddress();
        } catch (IllegalArgumentException notALiteral) {
            return address.equals("localhost");
        }
    }
}
