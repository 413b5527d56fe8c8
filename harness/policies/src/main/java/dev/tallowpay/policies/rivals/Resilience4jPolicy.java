package dev.tallowpay.policies.rivals;

import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import io.github.resilience4j.bulkhead.Bulkhead;
import io.github.resilience4j.bulkhead.BulkheadConfig;
import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Resilience4j around every call between tiers, in the order that its documentation gives: breaker, time
 * limit, bulkhead. Only devices retry. The library has no notion of a deadline, so none is carried.
 */
public final class Resilience4jPolicy extends TimeoutPolicy {
    private final CircuitBreakerConfig breakers;
    private final BulkheadConfig bulkheads;
    private final Function<Tier, Duration> timeoutAt;

    private Resilience4jPolicy(
            CircuitBreakerConfig breakers, BulkheadConfig bulkheads, Function<Tier, Duration> timeoutAt) {
        this.breakers = breakers;
        this.bulkheads = bulkheads;
        this.timeoutAt = timeoutAt;
    }

    /** 25 calls at once, 1 s each; open for 60 s when half of the last 100 fail. */
    public static Resilience4jPolicy defaults() {
        return new Resilience4jPolicy(
                CircuitBreakerConfig.ofDefaults(), BulkheadConfig.ofDefaults(), tier -> Duration.ofSeconds(1));
    }

    /** A breaker that forgets within a second, room for a burst, and timeouts that shorten with depth. */
    public static Resilience4jPolicy tuned() {
        return new Resilience4jPolicy(
                CircuitBreakerConfig.custom()
                        .waitDurationInOpenState(Duration.ofMillis(250))
                        .build(),
                BulkheadConfig.custom().maxConcurrentCalls(3_000).build(),
                tier -> Duration.ofMillis(1_000 - 100L * tier.ordinal()));
    }

    @Override
    Service guard(Node node, Flow flow, Service wire) {
        Bulkhead bulkhead = Bulkhead.of(flow.label(), bulkheads);
        showLimit(node, flow, bulkheads::getMaxConcurrentCalls);
        Service once = timed(node.loop(), timeoutAt.apply(node.self().tier()), wire);
        CircuitBreaker breaker = CircuitBreaker.of(flow.label(), breakers);
        Exception failure = new Exception("no answer");
        return (call, done) -> {
            if (!breaker.tryAcquirePermission()) {
                done.accept(new Reply.Refused(Cause.STALLED));
                return;
            }
            // A full bulkhead is no failure of the callee, so the breaker does not count it.
            if (!bulkhead.tryAcquirePermission()) {
                breaker.releasePermission();
                done.accept(new Reply.Refused(Cause.OVERLOADED));
                return;
            }
            long start = node.loop().nanos();
            once.call(call, reply -> {
                bulkhead.onComplete();
                long took = node.loop().nanos() - start;
                if (reply instanceof Reply.Answer) {
                    breaker.onSuccess(took, TimeUnit.NANOSECONDS);
                } else {
                    breaker.onError(took, TimeUnit.NANOSECONDS, failure);
                }
                done.accept(reply);
            });
        };
    }
}
