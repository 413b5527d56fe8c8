package dev.tallowpay.rpc;

import java.util.Set;

/**
 * The tiers that have been in touch with a node in the last second.
 *
 * @param heard any of their nodes has sent it anything
 * @param seeking one of their nodes keeps pinging it, as a caller does that finds nobody serving
 */
public record Callers(Set<Tier> heard, Set<Tier> seeking) {
    public static final Callers NONE = new Callers(Set.of(), Set.of());
}
