package dev.tallowpay.gateway.bench;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Http1Wire;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The CPU that the HTTP edge spends on one checkout, kernel included, with nothing behind it. Every request has a
 * new token, key and trace. Run it with bench/gateway/run.
 *
 * <p>Arguments: any of {@code http1}, {@code tls}, {@code huffman}, {@code
 * refuse}, {@code parsed} or {@code unread} (refuse after parsing the body, or before checking the token), {@code
 * single} (one request at a time on each connection) and {@code reconnect} (a connection for each).
 */
public final class GatewayBenchmark {
    private static final int CLIENTS = 6;
    private static final int BATCH = 100;

    private final List<String> options;
    private final LongAdder answered = new LongAdder();
    private volatile boolean running = true;

    private GatewayBenchmark(List<String> options) {
        this.options = options;
    }

    public static void main(String[] args) throws Exception {
        new GatewayBenchmark(List.of(args)).run();
    }

    private void run() throws Exception {
        Tls tls = options.contains("tls") ? new Tls() : null;
        Verdict refusal = new Verdict(new Reply.Refused(Cause.STALLED), 1_500_000_000, "t".repeat(32));
        Edge edge = new Edge() {
            @Override
            public void submit(Attempt attempt, Consumer<Verdict> done) {
                done.accept(options.contains("refuse") ? refusal : TestGateway.receipt(attempt));
            }

            @Override
            public boolean dismisses(Flow flow, long arrivedAt, Deadline deadline) {
                return options.contains("unread");
            }

            @Override
            public boolean turnAway(Head head, Consumer<Verdict> done) {
                boolean early = options.contains("refuse") && !options.contains("parsed");
                if (early) {
                    done.accept(refusal);
                }
                return early;
            }
        };
        try (TestGateway gateway = new TestGateway(edge, HttpLimits.DEFAULT, tls == null ? null : tls.server());
                ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> clients = new ArrayList<>();
            for (int i = 0; i < CLIENTS; i++) {
                clients.add(threads.submit(() -> drive(gateway, tls)));
            }
            Thread.sleep(6_000);
            measure(gateway);
            running = false;
            for (Future<?> client : clients) {
                client.get();
            }
        }
    }

    private void measure(TestGateway gateway) throws InterruptedException {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long loop = gateway.onLoop(() -> Thread.currentThread().threadId());
        double[] micros = new double[5];
        long count = 0;
        long allocated = -threads.getThreadAllocatedBytes(loop);
        for (int second = 0; second < micros.length; second++) {
            long cpu = threads.getThreadCpuTime(loop);
            long before = answered.sum();
            Thread.sleep(1_000);
            long done = answered.sum() - before;
            micros[second] = (threads.getThreadCpuTime(loop) - cpu) / 1e3 / done;
            count += done;
        }
        allocated += threads.getThreadAllocatedBytes(loop);
        Arrays.sort(micros);
        System.out.printf(
                "%-28s %7.2f us CPU (%.2f to %.2f) %,8d bytes allocated %,9d requests/s%n",
                options, micros[2], micros[0], micros[4], allocated / count, count / micros.length);
    }

    private boolean drive(TestGateway gateway, @Nullable Tls tls) throws IOException {
        TokenMint mint = new TokenMint(Call.TOKEN_KEY);
        boolean reconnect = options.contains("reconnect");
        int batch = reconnect || options.contains("single") ? 1 : BATCH;
        while (running) {
            Socket socket = tls == null ? gateway.socket() : tls.over(gateway.socket());
            try (Wire wire = options.contains("http1")
                    ? new Http1Wire(socket)
                    : new Http2Wire(socket, options.contains("huffman"))) {
                do {
                    exchange(wire, mint, batch);
                } while (running && !reconnect);
            }
        }
        return true;
    }

    private void exchange(Wire wire, TokenMint mint, int batch) throws IOException {
        ByteArrayOutputStream requests = new ByteArrayOutputStream();
        for (int i = 0; i < batch; i++) {
            requests.write(wire.encode(checkout(mint)));
        }
        wire.write(requests.toByteArray());
        for (int i = 0; i < batch; i++) {
            Answer answer = wire.read();
            if (!answer.body().contains(options.contains("refuse") ? "\"status\":503" : "\"total\":2598")) {
                throw new IllegalStateException("wrong answer: " + answer);
            }
        }
        answered.add(batch);
    }

    private static Call checkout(TokenMint mint) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String key = new UUID(random.nextLong(), random.nextLong()).toString();
        String token =
                mint.mint("shopper:s" + random.nextInt(2_000_000), Instant.now().plusSeconds(3_600));
        List<Map.Entry<String, String>> headers = List.of(
                Map.entry("authorization", "Bearer " + token),
                Map.entry("content-type", "application/json"),
                Map.entry("idempotency-key", key),
                Map.entry("traceparent", "00-" + key.replace("-", "") + "-b7ad6b7169203331-01"),
                Map.entry("deadline-ms", "2000"),
                Map.entry("attempt", "1"),
                Map.entry("patience-ms", "30000"));
        return new Call("POST", "/v1/checkouts", headers, new byte[0]).body(Call.CHECKOUT);
    }
}
