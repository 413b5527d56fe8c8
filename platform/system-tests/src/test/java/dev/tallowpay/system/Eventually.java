package dev.tallowpay.system;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for what must happen in the end. The limit only ends a hung test; it is no measure of speed. */
final class Eventually {
    private static final Duration LIMIT = Duration.ofSeconds(90);
    private static final Duration POLL = Duration.ofMillis(50);

    private Eventually() {}

    static <T> T get(String what, Supplier<Optional<T>> attempt) {
        long deadline = System.nanoTime() + LIMIT.toNanos();
        while (System.nanoTime() - deadline < 0) {
            Optional<T> result = attempt.get();
            if (result.isPresent()) {
                return result.get();
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        throw new AssertionError("waited in vain for " + what);
    }

    static void until(String what, BooleanSupplier condition) {
        get(what, () -> Optional.of(condition.getAsBoolean()).filter(holds -> holds));
    }
}
