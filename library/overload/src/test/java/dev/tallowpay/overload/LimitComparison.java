package dev.tallowpay.overload;

import com.netflix.concurrency.limits.Limit;
import com.netflix.concurrency.limits.limit.AIMDLimit;
import com.netflix.concurrency.limits.limit.Gradient2Limit;
import com.netflix.concurrency.limits.limit.VegasLimit;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/** Prints a table of limit algorithms behind the same gate, on the same simulated traffic: the worst of three seeds. */
final class LimitComparison {
    private LimitComparison() {}

    public static void main(String[] args) {
        Map<String, BiFunction<Duration, Clock, ConcurrencyLimit>> limits = new LinkedHashMap<>();
        limits.put("reported delay", QueueDelayLimit::new);
        limits.put("inferred delay", InferredDelayLimit::new);
        limits.put(
                "AIMD, 50 ms timeout",
                (target, clock) -> new Borrowed(AIMDLimit.newBuilder()
                        .minLimit(2)
                        .maxLimit(5000)
                        .timeout(50, TimeUnit.MILLISECONDS)
                        .build()));
        limits.put(
                "Gradient2",
                (target, clock) -> new Borrowed(Gradient2Limit.newBuilder()
                        .minLimit(2)
                        .maxConcurrency(5000)
                        .build()));
        limits.put("Vegas", (target, clock) -> new Borrowed(VegasLimit.newDefault()));
        System.out.println(
                "| Limit | 3x load: goodput | 3x load: p99 ms | 80 ms hiccup: refused | 30x slower: good after 2 s | after 15 s |");
        limits.forEach((name, limit) -> System.out.printf(
                "| %s | %.0f%% | %.0f | %.1f%% | %.0f%% | %.0f%% |%n",
                name,
                seeds(limit, rig -> overload(rig).goodPerSecond(540, 600) / 10)
                        .min()
                        .orElseThrow(),
                seeds(limit, rig -> overload(rig).p99Millis(540, 600)).max().orElseThrow(),
                seeds(limit, rig -> 100 - 100 * hiccup(rig).goodShare(10, 11))
                        .max()
                        .orElseThrow(),
                seeds(limit, rig -> 100 * slower(rig).goodShare(12, 13)).min().orElseThrow(),
                seeds(limit, rig -> 100 * slower(rig).goodShare(25, 26)).min().orElseThrow()));
    }

    private static DoubleStream seeds(
            BiFunction<Duration, Clock, ConcurrencyLimit> limit, ToDoubleFunction<Rig> figure) {
        return LongStream.rangeClosed(1, 3).mapToDouble(seed -> figure.applyAsDouble(new Rig(limit, seed)));
    }

    private static Traffic overload(Rig rig) {
        Traffic traffic = rig.send(rig.backend(1000, 0.01), t -> 3000);
        rig.time.runUntil(603);
        return traffic;
    }

    private static Traffic hiccup(Rig rig) {
        Backend backend = rig.backend(2000, 0.01);
        backend.freeze(10, 0.08);
        Traffic traffic = rig.send(backend, t -> 1200);
        rig.time.runUntil(15);
        return traffic;
    }

    private static Traffic slower(Rig rig) {
        Traffic traffic = rig.send(
                new Backend(rig.time, 2000, () -> rig.around(rig.time.seconds() < 10 ? 0.01 : 0.3)), t -> 2000);
        rig.time.runUntil(30);
        return traffic;
    }

    /** One of Netflix's algorithms, fed every sample. In-flight work is estimated by Little's law. */
    private static final class Borrowed implements ConcurrencyLimit {
        @Override
        public ConcurrencyLimit stricter() {
            return new QueueDelayLimit(Rig.TARGET, () -> 0);
        }

        private final Limit limit;
        private final RateMeter completions = new RateMeter(0);
        private boolean reached;

        Borrowed(Limit limit) {
            this.limit = limit;
        }

        @Override
        public double current() {
            return limit.getLimit();
        }

        @Override
        public void sample(long now, int weight, long latencyNanos, long queuedNanos) {
            completions.record(now);
            int inFlight =
                    reached ? limit.getLimit() : (int) Math.ceil(completions.perSecond(now) * latencyNanos / 1e9);
            reached = false;
            limit.onSample(now - latencyNanos, latencyNanos, inFlight, false);
        }

        @Override
        public void reached() {
            reached = true;
        }

        @Override
        public void resume(long now) {}
    }
}
