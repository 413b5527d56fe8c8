package dev.tallowpay.node;

import dev.tallowpay.overload.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The keys that a replica has confirmed so lately that a gateway may hold a {@link TokenKeyLease} on its word. Such a gateway may
 * be frozen, and in no map, so only waiting ends the lease. Use on the loop only.
 */
final class GrantedLeases {
    private final Clock clock;
    private final Map<KeyPrints, Long> grantedAt = new HashMap<>();

    GrantedLeases(Clock clock) {
        this.clock = clock;
    }

    void grant(KeyPrints keys) {
        forgetEnded();
        grantedAt.put(keys, clock.nanos());
    }

    /** The keys in use under the leases that may still hold, and that would not be renewed. */
    List<String> outlived(Predicate<KeyPrints> admitted) {
        forgetEnded();
        return grantedAt.keySet().stream()
                .filter(admitted.negate())
                .map(KeyPrints::current)
                .toList();
    }

    private void forgetEnded() {
        long now = clock.nanos();
        grantedAt.values().removeIf(at -> now - at >= TokenKeyLease.TERM.toNanos());
    }
}
