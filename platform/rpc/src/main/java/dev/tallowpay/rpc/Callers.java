package dev.tallowpay.rpc;

import java.util.Set;

/**
 * The nodes that have been in touch with a node in the last second.
 *
 * @param heard they have sent it anything
 * @param seeking they keep pinging it, as a caller does that finds nobody serving
 */
public record Callers(Set<Peer> heard, Set<Peer> seeking) {
    public static final Callers NONE = new Callers(Set.of(), Set.of());
}
