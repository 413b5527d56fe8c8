package dev.tallowpay.harness.load;

import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * The device side of a comparison policy: it takes the place of our client's retry logic.
 *
 * <p>An instance serves the devices of one event loop, numbered from 0, and is called on that loop
 * only. It may keep state for each device, but none that devices share.
 */
public interface RetryRule {
    long GIVE_UP = -1;

    /** Makes a rule for the given number of devices. */
    interface Factory extends IntFunction<RetryRule> {}

    /**
     * How many nanoseconds to wait before the next attempt, or {@link #GIVE_UP}. The generator gives
     * up by itself when the wait would outlast the caller's patience.
     *
     * @param attempts how many attempts this request has had, the failed one included
     * @param status the HTTP status, or 0 after a timeout or a reset
     * @param hintNanos the answer's {@code Retry-After-Ms}, or 0 without one
     */
    long afterFailure(
            int device, int attempts, int status, long hintNanos, long patienceLeftNanos, RandomGenerator random);

    /** Told of each definite answer. */
    default void afterAnswer(int device) {}
}
