package dev.tallowpay.rpc;

import java.util.List;

/**
 * What a node proves to its peers.
 *
 * @param keys the link key, and up to two more during a rotation; two nodes link if they have one in common
 * @param terms the settings on which all nodes must agree; nodes with different terms do not link
 */
public record Credentials(List<byte[]> keys, String terms) {
    public static Credentials of(byte[] key) {
        return new Credentials(List.of(key), "");
    }
}
