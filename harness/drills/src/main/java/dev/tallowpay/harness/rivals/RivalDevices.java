package dev.tallowpay.harness.rivals;

import dev.tallowpay.harness.load.RetryRule;
import dev.tallowpay.policies.PolicyName;
import dev.tallowpay.policies.rivals.NaivePolicy;
import io.github.resilience4j.core.IntervalFunction;
import io.github.resilience4j.retry.RetryConfig;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How devices retry under each comparison policy. */
public final class RivalDevices {
    private static final int TUNED_TRIES = 5;
    private static final Duration TUNED_FIRST_WAIT = Duration.ofSeconds(6);

    private RivalDevices() {}

    /** Returns null for a policy whose devices run our own client. */
    public static RetryRule.@Nullable Factory of(PolicyName policy) {
        return switch (policy) {
            case NAIVE -> devices -> backoff(NaivePolicy.TRIES, IntervalFunction.of(NaivePolicy.BACKOFF));
            case RESILIENCE4J_DEFAULTS ->
                devices -> backoff(RetryConfig.ofDefaults().getMaxAttempts(), IntervalFunction.ofDefaults());
            case RESILIENCE4J ->
                devices -> backoff(TUNED_TRIES, IntervalFunction.ofExponentialRandomBackoff(TUNED_FIRST_WAIT, 2, 0.9));
            case NETFLIX_DEFAULTS ->
                devices -> new GrpcRetry(devices, 4, Duration.ofMillis(100), Duration.ofSeconds(1));
            case NETFLIX, NETFLIX_GRADIENT ->
                devices -> new GrpcRetry(devices, TUNED_TRIES, TUNED_FIRST_WAIT, Duration.ofSeconds(30));
            case NETFLIX_SPREAD, WAITING, RETRY_BUDGET -> devices -> spread();
            default -> null;
        };
    }

    private static RetryRule backoff(int tries, IntervalFunction waitMillis) {
        return (device, attempts, status, hintNanos, patienceLeftNanos, random) ->
                attempts < tries ? TimeUnit.MILLISECONDS.toNanos(waitMillis.apply(attempts)) : RetryRule.GIVE_UP;
    }

    /**
     * Returns at a uniformly random moment of the patience that is left. Devices that cannot talk to each
     * other can do no better at keeping the peak low; the price is a long wait even after a short fault.
     */
    private static RetryRule spread() {
        long lastAnswerNanos = TimeUnit.MILLISECONDS.toNanos(500);
        return (device, attempts, status, hintNanos, patienceLeftNanos, random) ->
                attempts < TUNED_TRIES && patienceLeftNanos > lastAnswerNanos
                        ? random.nextLong(patienceLeftNanos - lastAnswerNanos)
                        : RetryRule.GIVE_UP;
    }
}
