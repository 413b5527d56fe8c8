package dev.tallowpay.policies.rivals;

import com.netflix.concurrency.limits.Limit;
import com.netflix.concurrency.limits.Limiter;
import com.netflix.concurrency.limits.limit.AIMDLimit;
import com.netflix.concurrency.limits.limit.Gradient2Limit;
import com.netflix.concurrency.limits.limit.VegasLimit;
import com.netflix.concurrency.limits.limiter.SimpleLimiter;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Netflix's concurrency-limits on every call between tiers. The limiter sits with the caller, where it also
 * sees time spent in the callee's socket. Deadlines are the product's own, which unlike gRPC's keep running
 * while a call waits unread. Only devices retry.
 */
public final class NetflixPolicy extends RivalPolicy {
    private static final int MAX_LIMIT = 2_000;

    private final Supplier<Limit> algorithm;

    private NetflixPolicy(Supplier<Limit> algorithm) {
        this.algorithm = algorithm;
    }

    /** What a limiter uses when it is given no algorithm. */
    public static NetflixPolicy defaults() {
        return new NetflixPolicy(VegasLimit::newDefault);
    }

    /** Updated on every sample, so that it regrows within a few round trips of a stall's end. */
    public static NetflixPolicy aimd() {
        return new NetflixPolicy(() -> AIMDLimit.newBuilder()
                .initialLimit(500)
                .minLimit(500)
                .maxLimit(MAX_LIMIT)
                .timeout(250, TimeUnit.MILLISECONDS)
                .build());
    }

    /** Tolerant of the swings in latency that batching causes. */
    public static NetflixPolicy gradient() {
        return new NetflixPolicy(() -> Gradient2Limit.newBuilder()
                .initialLimit(200)
                .minLimit(200)
                .maxConcurrency(MAX_LIMIT)
                .rttTolerance(2)
                .build());
    }

    SimpleLimiter<Call> limiter(Node node) {
        return SimpleLimiter.newBuilder()
                .limit(algorithm.get())
                .nanoClock(node.loop()::nanos)
                .build();
    }

    @Override
    Service guard(Node node, Flow flow, Service wire) {
        SimpleLimiter<Call> limiter = limiter(node);
        showLimit(node, flow, limiter::getLimit);
        return (call, done) -> {
            Limiter.Listener permit = limiter.acquire(call).orElse(null);
            if (permit == null) {
                done.accept(new Reply.Refused(Cause.OVERLOADED));
                return;
            }
            wire.call(call, reply -> {
                release(permit, reply);
                done.accept(reply);
            });
        };
    }

    static void release(Limiter.Listener permit, Reply reply) {
        if (reply instanceof Reply.Answer) {
            permit.onSuccess();
        } else {
            permit.onDropped();
        }
    }
}
