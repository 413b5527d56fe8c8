package dev.tallowpay.cluster.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tallowpay.cluster.folder.Folder;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** Answers an orchestrator's probes for the whole host, and tells Prometheus the nodes' admin ports, which differ. */
record ProbePort(Folder folder, BooleanSupplier ready) {
    private static final String TEXT = "text/plain; charset=utf-8";

    void open(InetSocketAddress address) throws IOException {
        try {
            HttpServer server = HttpServer.create(address, 0, "/", this::answer);
            server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
            server.start();
        } catch (BindException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            boolean isReady = ready.getAsBoolean();
            switch (exchange.getRequestURI().getPath()) {
                case "/livez" -> send(exchange, 200, TEXT, "alive");
                case "/readyz" -> send(exchange, isReady ? 200 : 503, TEXT, isReady ? "ready" : "not ready");
                case "/targets" -> sendTargets(exchange);
                default -> send(exchange, 404, TEXT, "try /livez, /readyz or /targets");
            }
        }
    }

    /** Prometheus takes any list for the whole cluster, and keeps the last one only after an error. */
    private void sendTargets(HttpExchange exchange) throws IOException {
        Optional<String> targets = folder.text(folder.scrapeTargets());
        if (targets.isPresent()) {
            send(exchange, 200, "application/json", targets.get());
        } else {
            send(exchange, 503, TEXT, "this host knows no cluster yet");
        }
    }

    private static void send(HttpExchange exchange, int status, String type, String text) throws IOException {
        byte[] body = (text + "\n").getBytes(UTF_8);
        exchange.getResponseHeaders().set("Content-Type", type);
        if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(status, -1);
        } else {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
