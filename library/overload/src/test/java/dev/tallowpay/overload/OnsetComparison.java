package dev.tallowpay.overload;

import com.netflix.concurrency.limits.Limiter;
import com.netflix.concurrency.limits.limiter.SimpleLimiter;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * In real time, offers 400 calls a second for 20 s to a pool of ten threads that take 50 ms a call, and prints the latency
 * of those that were served. The arguments are {@code tallowpay} or {@code netflix}, a seed, and for how many seconds
 * a quarter of that load comes first.
 */
final class OnsetComparison {
    private OnsetComparison() {}

    public static void main(String[] args) throws InterruptedException {
        Supplier<Optional<Runnable>> guard = args[0].equals("netflix") ? netflix() : tallowpay();
        var random = new SplittableRandom(Long.parseLong(args[1]));
        ExecutorService pool = Executors.newFixedThreadPool(10);
        Queue<Long> latencies = new ConcurrentLinkedQueue<>();
        long start = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(args[2]));
        long at = System.nanoTime();
        for (; at - start < 20e9; at += (long) (random.nextExponential() * 1e9 / (at - start < 0 ? 100 : 400))) {
            LockSupport.parkNanos(at - System.nanoTime());
            long arrivedAt = System.nanoTime();
            guard.get()
                    .ifPresent(done -> pool.execute(() -> {
                        LockSupport.parkNanos(50_000_000);
                        done.run();
                        if (arrivedAt - start >= 0) {
                            latencies.add(System.nanoTime() - arrivedAt);
                        }
                    }));
        }
        pool.shutdown();
        pool.awaitTermination(1, TimeUnit.MINUTES);
        long[] sorted = latencies.stream().mapToLong(Long::longValue).sorted().toArray();
        System.out.printf(
                Locale.ROOT,
                "served %d, median %.0f ms, p99 %.0f ms%n",
                sorted.length,
                sorted[sorted.length / 2] / 1e6,
                sorted[sorted.length * 99 / 100] / 1e6);
    }

    private static Supplier<Optional<Runnable>> tallowpay() {
        var door = new Door(Position.EDGE, Clock.SYSTEM);
        return () -> door.enter(Request.of(name -> null, System.nanoTime()), 0) instanceof Stay.Admitted stay
                ? Optional.of(stay::answered)
                : Optional.empty();
    }

    private static Supplier<Optional<Runnable>> netflix() {
        Limiter<String> limiter = SimpleLimiter.newBuilder().build();
        return () -> limiter.acquire("").map(listener -> listener::onSuccess);
    }
}
