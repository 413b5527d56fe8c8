package dev.tallowpay.harness.load;

import com.sun.management.ThreadMXBean;
import dev.tallowpay.files.Folders;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.policies.record.HarnessClock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.LongUnaryOperator;

/** What an attempt costs the generator, with nothing behind the gateway. Arguments: {@code pay}, {@code refuse} or {@code book}, and a rate. */
public final class GeneratorBenchmark {
    private static final Duration WARM_UP = Duration.ofSeconds(8);
    private static final Duration MEASURED = Duration.ofSeconds(4);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Sample(long attempts, long loopNanos, long allNanos, long bytes) {
        static Sample of(LoadGenerator generator) {
            long process = ProcessHandle.current()
                    .info()
                    .totalCpuDuration()
                    .orElseThrow()
                    .toNanos();
            return new Sample(
                    generator.progress().attempts(),
                    sum("load", THREADS::getThreadCpuTime),
                    process - sum("canned", THREADS::getThreadCpuTime),
                    sum("load", THREADS::getThreadAllocatedBytes));
        }
    }

    private GeneratorBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Stream stream = Stream.steady(
                "checkouts", Population.ours("shoppers", 2_000_000), Integer.parseInt(arguments[1]), Mix.CHECKOUT);
        var workload = new Workload(1, MEASURED.plusMillis(300), new Market(50_000, 20, 0, 0, 0), List.of(stream));
        Path folder = Files.createTempDirectory("generator");
        var settings = new LoadGenerator.Settings(new Part(folder, 0), 1, HarnessClock.anchor(0), null, _ -> {});
        try (CannedGateway gateway = arguments[0].equals("pay") ? paying() : refusing(arguments[0].equals("book"));
                var generator = LoadGenerator.open(
                        new Target(List.of(gateway.url()), new byte[32], 0, null, false), workload, settings)) {
            generator.reserveMemory();
            // The run would wait for the last booked caller.
            Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
                generator.run(Instant.now().plus(WARM_UP), () -> false);
                return null;
            }));
            report(arguments[0], generator);
        } finally {
            Folders.delete(folder);
        }
    }

    private static void report(String name, LoadGenerator generator) throws InterruptedException {
        Thread.sleep(WARM_UP);
        Sample first = Sample.of(generator);
        Thread.sleep(MEASURED);
        Sample last = Sample.of(generator);
        double attempts = (double) (last.attempts - first.attempts);
        System.out.printf(
                "%s: %,.0f attempts/s; each %.2f CPU-us in the loops, %.2f in all, %,.0f bytes allocated%n",
                name,
                attempts / (double) MEASURED.toSeconds(),
                (double) (last.loopNanos - first.loopNanos) / 1e3 / attempts,
                (double) (last.allNanos - first.allNanos) / 1e3 / attempts,
                (double) (last.bytes - first.bytes) / attempts);
    }

    private static long sum(String threadName, LongUnaryOperator figure) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(threadName))
                .mapToLong(thread -> figure.applyAsLong(thread.threadId()))
                .sum();
    }

    private static CannedGateway paying() throws IOException {
        return new CannedGateway(
                "{\"order_id\":\"0123456789abcdef0123456789abcdef\",\"total\":2598,\"request_id\":\"k4294967296.1\"}",
                ":status",
                "201",
                "content-type",
                "application/json",
                "outcome",
                "applied",
                "x-request-id",
                "k4294967296.1");
    }

    private static CannedGateway refusing(boolean booked) throws IOException {
        return new CannedGateway(
                "{\"status\":429,\"code\":\"overloaded\",\"detail\":\"this attempt did nothing; send the same request after Retry-After\"}",
                ":status",
                "429",
                "outcome",
                "refused",
                "retry-after",
                "1",
                "retry-after-ms",
                "20000",
                booked ? "retry-ticket" : "vary",
                "0123456789abcdef0123456789abcdef");
    }
}
