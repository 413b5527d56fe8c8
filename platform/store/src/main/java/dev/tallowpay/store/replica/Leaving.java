package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.Console;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The commands that are about to stop this replica. Each says so before it looks at the rest of the group, so of two at once,
 * at least one sees the other. Use on the loop.
 */
final class Leaving {
    /** Outlasts the draining of the tiers that are stopped first. It ends the word of a command that has died. */
    private static final Duration LEASE = Duration.ofMinutes(2);

    private final Clock clock;
    private final Map<String, Long> saidAtNanos = new HashMap<>();

    Leaving(Clock clock) {
        this.clock = clock;
    }

    /** Takes {@code leave ID} and {@code stay ID}, where the id is the command's own. */
    Console before(Console rest) {
        return words -> {
            switch (words.getFirst()) {
                case "leave" -> saidAtNanos.put(words.get(1), clock.nanos());
                case "stay" -> saidAtNanos.remove(words.get(1));
                default -> {
                    return rest.answer(words);
                }
            }
            return CompletableFuture.completedFuture(new byte[0]);
        };
    }

    void addTo(Map<String, Object> facts) {
        saidAtNanos.values().removeIf(at -> clock.nanos() - at > LEASE.toNanos());
        if (!saidAtNanos.isEmpty()) {
            facts.put("leaving", true);
        }
    }
}
