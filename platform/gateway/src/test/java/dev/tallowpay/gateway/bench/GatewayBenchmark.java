package dev.tallowpay.gateway.bench;

import com.sun.management.ThreadMXBean;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.http.IoThreads;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Http1Wire;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.kit.Wire;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The CPU that a gateway's threads spend on one checkout, kernel included, with nothing behind them. Run it with
 * bench/gateway/run.
 *
 * <p>Arguments: any of {@code http1}, {@code tls}, {@code huffman}, {@code refuse}, {@code parsed} or {@code unread}
 * (refuse after parsing the body, or before checking the token), {@code reconnect} (a connection for each request),
 * {@code batch=N} (requests that each of six callers sends at once) and {@code rate=N} (a second; otherwise, flat out).
 * With {@code helpers=N} the gateway may use that many I/O threads, and with {@code always} it does at any load.
 */
public final class GatewayBenchmark {
    private static final int CLIENTS = 6;
    private static final int RECORDED = 4_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final List<String> options;
    private final LongAdder answered = new LongAdder();
    private final LongAdder waitedNanos = new LongAdder();
    private volatile boolean running = true;
    private volatile boolean warm;

    private GatewayBenchmark(List<String> options) {
        this.options = options;
    }

    public static void main(String[] args) throws Exception {
        new GatewayBenchmark(List.of(args)).run();
    }

    private void run() throws Exception {
        Tls tls = options.contains("tls") ? new Tls() : null;
        try (TestGateway gateway = new TestGateway(
                        new StubEdge(options), HttpLimits.DEFAULT, ioThreads(), tls == null ? null : tls.server());
                ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> clients = new ArrayList<>();
            for (int i = 0; i < CLIENTS; i++) {
                clients.add(threads.submit(() -> drive(gateway, tls)));
            }
            Thread.sleep(6_000);
            warm = true;
            Thread.sleep(number("rate", 0) == 0 ? 0 : 3_000);
            measure(gateway.onLoop(() -> Thread.currentThread().getName()));
            running = false;
            for (Future<?> client : clients) {
                client.get();
            }
        }
    }

    private IoThreads ioThreads() {
        IoThreads usual = IoThreads.upTo(number("helpers", 0));
        return options.contains("always") ? new IoThreads(usual.helpers(), -1, -1, usual.period(), 1) : usual;
    }

    private void measure(String loopName) throws InterruptedException {
        long[] ids = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(loopName))
                .mapToLong(Thread::threadId)
                .toArray();
        double[] micros = new double[5];
        long count = 0;
        long allocated = -sum(THREADS.getThreadAllocatedBytes(ids));
        waitedNanos.reset();
        for (int i = 0; i < micros.length; i++) {
            long cpu = sum(THREADS.getThreadCpuTime(ids));
            long before = answered.sum();
            Thread.sleep(500);
            long done = answered.sum() - before;
            micros[i] = (sum(THREADS.getThreadCpuTime(ids)) - cpu) / 1e3 / done;
            count += done;
        }
        allocated += sum(THREADS.getThreadAllocatedBytes(ids));
        Arrays.sort(micros);
        System.out.printf(
                "%-40s %7.2f us CPU (%.2f to %.2f) %,6d bytes allocated %,9d requests/s %,6d us mean wait%n",
                options,
                micros[2],
                micros[0],
                micros[4],
                allocated / count,
                2 * count / micros.length,
                waitedNanos.sum() / count / 1_000);
    }

    private boolean drive(TestGateway gateway, @Nullable Tls tls) throws IOException {
        boolean reconnect = options.contains("reconnect");
        int batch = number("batch", reconnect ? 1 : 200);
        int rate = number("rate", 0);
        long period = rate == 0 ? 0 : 1_000_000_000L * batch * CLIENTS / rate;
        while (running) {
            Socket socket = tls == null ? gateway.socket() : tls.over(gateway.socket());
            try (Wire wire = options.contains("http1")
                    ? new Http1Wire(socket)
                    : new Http2Wire(socket, options.contains("huffman"))) {
                Recording requests = new Recording(wire, reconnect ? 1 : RECORDED, batch);
                long next = System.nanoTime();
                do {
                    exchange(wire, requests, batch);
                    next = warm ? next + period : System.nanoTime();
                    LockSupport.parkNanos(next - System.nanoTime());
                } while (running && !reconnect);
            }
        }
        return true;
    }

    /** The first answer of each batch is checked. */
    private void exchange(Wire wire, Recording requests, int batch) throws IOException {
        long sentAt = System.nanoTime();
        requests.sendBatch();
        Answer answer = wire.read();
        if (!answer.body().contains(options.contains("refuse") ? "\"status\":503" : "\"total\":2598")) {
            throw new IllegalStateException("wrong answer: " + answer);
        }
        for (int i = 1; i < batch; i++) {
            wire.skipAnswer();
        }
        answered.add(batch);
        waitedNanos.add(batch * (System.nanoTime() - sentAt));
    }

    private int number(String name, int otherwise) {
        return options.stream()
                .filter(option -> option.startsWith(name + "="))
                .mapToInt(option -> Integer.parseInt(option.substring(name.length() + 1)))
                .findAny()
                .orElse(otherwise);
    }

    private static long sum(long[] values) {
        return Arrays.stream(values).sum();
    }
}
