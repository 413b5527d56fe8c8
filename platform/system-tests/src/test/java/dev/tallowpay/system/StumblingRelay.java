package dev.tallowpay.system;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Fails every write on its way to a gateway in three ways, and every read in the first. It refuses the first attempt,
 * hides the answer to the second, and crashes the caller once the third has been answered.
 */
final class StumblingRelay implements AutoCloseable {
    private static final List<String> PASSED_ON = List.of("Authorization", "Idempotency-Key", "Deadline-Ms");

    private final Map<String, Integer> attempts = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpClient http = HttpClient.newHttpClient();
    private final HttpServer server;
    private final URI gateway;
    private final Runnable crash;

    StumblingRelay(URI gateway, Runnable crash) throws IOException {
        this.gateway = gateway;
        this.crash = crash;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(threads);
        server.createContext("/v1/", this::relay);
        server.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private void relay(HttpExchange exchange) throws IOException {
        var headers = exchange.getRequestHeaders();
        String key = headers.getFirst("Idempotency-Key");
        String call =
                headers.getFirst("Authorization") + exchange.getRequestURI().getPath() + key;
        int attempt = attempts.merge(call, 1, Integer::sum);
        var request = HttpRequest.newBuilder(gateway.resolve(exchange.getRequestURI()))
                .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                                exchange.getRequestBody().readAllBytes()));
        PASSED_ON.stream().filter(headers::containsKey).forEach(name -> request.header(name, headers.getFirst(name)));
        try (exchange) {
            if (attempt == 1) {
                exchange.getResponseHeaders().set("Outcome", "refused");
                exchange.sendResponseHeaders(503, -1);
                return;
            }
            var answer = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                    .join();
            if (key != null && attempt <= 3) {
                if (attempt == 3) {
                    crash.run();
                }
                exchange.sendResponseHeaders(502, -1);
                return;
            }
            answer.headers()
                    .firstValue("Outcome")
                    .ifPresent(outcome -> exchange.getResponseHeaders().set("Outcome", outcome));
            exchange.sendResponseHeaders(answer.statusCode(), 0);
            exchange.getResponseBody().write(answer.body());
        }
    }

    @Override
    public void close() {
        server.stop(0);
        http.shutdownNow();
        threads.shutdownNow();
    }
}
