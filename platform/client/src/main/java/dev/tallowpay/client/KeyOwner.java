package dev.tallowpay.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Keeps all sends of one write to one account. In another, its key would be a new one, and pay again. Thread-safe. */
final class KeyOwner {
    /** Not even a copy that a proxy sent unseen can have taken effect with such a token. */
    private static final Set<String> POWERLESS = Set.of("invalid_token", "forbidden");

    private final Map<Bearer, Long> sends = new HashMap<>();

    /** Whether a send may begin with this token. If so, its result is to be told to {@link #ended}. */
    synchronized boolean admit(Bearer bearer) {
        boolean same = sends.keySet().stream().allMatch(bearer::sameAccountAs);
        if (same) {
            sends.merge(bearer, 1L, Long::sum);
        }
        return same;
    }

    synchronized void ended(Bearer bearer, Result<?> result) {
        if (result.outcome() == Outcome.REFUSED
                && POWERLESS.contains(result.problem().orElseThrow().code())) {
            sends.computeIfPresent(bearer, (same, count) -> count == 1 ? null : count - 1);
        }
    }
}
