package dev.tallowpay.bench;

import com.netflix.concurrency.limits.Limiter;
import com.netflix.concurrency.limits.limit.Gradient2Limit;
import com.netflix.concurrency.limits.limiter.SimpleLimiter;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Gate;
import dev.tallowpay.overload.QueueDelayLimit;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Route;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.UnansweredException;
import io.github.resilience4j.bulkhead.Bulkhead;
import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * What it costs to admit one call and to record its success, with nothing in between. All threads share one
 * instance. A refusal fails the run, so no library gains by its cheaper path.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 400, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 4, time = 400, timeUnit = TimeUnit.MILLISECONDS)
@Fork(3)
public class CallCost {
    private static final Map<String, String> FIELDS = Map.of("Attempt", "1", "Deadline-Ms", "2000");

    private final Gate gate = new Gate(new QueueDelayLimit(Duration.ofMillis(40), Clock.SYSTEM), Clock.SYSTEM);
    private final RetryBudget budget = new RetryBudget(Clock.SYSTEM);
    private final Door door = new Door(Position.EDGE, Clock.SYSTEM);
    private final Route route = new Route("peer", Clock.SYSTEM);

    private final Limiter<Void> netflix =
            SimpleLimiter.newBuilder().limit(Gradient2Limit.newDefault()).build();
    private final CircuitBreaker breaker = CircuitBreaker.ofDefaults("peer");
    private final Bulkhead bulkhead = Bulkhead.ofDefaults("peer");

    @Benchmark
    public void gate() {
        ((Gate.Permit) gate.enter(Claim.ANONYMOUS, false)).answered(0);
    }

    @Benchmark
    public void gateAndBudget() {
        budget.fund(RetryBudget.MAX_SHARE);
        gate();
    }

    /** All that an adapter does for a request at the edge that makes one call, but for the protocol's own work. */
    @Benchmark
    public String doorAndRoute() throws UnansweredException {
        var stay = (Stay.Admitted) door.enter(Request.of(FIELDS::get, System.nanoTime()), 0);
        route.leave(stay.errand()).replied(null, name -> null);
        stay.answered();
        return door.retryShare();
    }

    @Benchmark
    public void concurrencyLimits() {
        netflix.acquire(null).orElseThrow().onSuccess();
    }

    @Benchmark
    public void resilience4j() {
        breaker.acquirePermission();
        long startedAt = breaker.getCurrentTimestamp();
        bulkhead.acquirePermission();
        bulkhead.onComplete();
        breaker.onSuccess(breaker.getCurrentTimestamp() - startedAt, breaker.getTimestampUnit());
    }
}
