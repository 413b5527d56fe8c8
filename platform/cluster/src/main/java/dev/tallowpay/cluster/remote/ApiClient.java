package dev.tallowpay.cluster.remote;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.layout.Slot;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.UnaryOperator;

/** Sends single attempts to a cluster's gateways, as any caller. It never retries; applications use the client library. */
public final class ApiClient implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final UnaryOperator<String> tokens;
    private final HttpClient http;

    public ApiClient(Cluster cluster) {
        this(cluster, HttpClient.Version.HTTP_1_1);
    }

    public ApiClient(Cluster cluster, HttpClient.Version version) {
        this(cluster, HttpClient.newBuilder().version(version), subject -> cluster.token(subject, Duration.ofDays(1)));
    }

    /** @param tokens gives a subject's token */
    public ApiClient(Cluster cluster, HttpClient.Builder builder, UnaryOperator<String> tokens) {
        builder.proxy(HttpClient.Builder.NO_PROXY).connectTimeout(TIMEOUT);
        this.tokens = tokens;
        this.http = (cluster.topology().tls() ? builder.sslContext(cluster.clientTls()) : builder).build();
    }

    /**
     * Sends one request and waits for its answer.
     *
     * @param request a method and a path, such as {@code GET /v1/account}
     * @param headers names and values in turn
     */
    public HttpResponse<String> send(Slot gateway, String subject, String request, String body, String... headers)
            throws IOException {
        String[] methodAndPath = request.split(" ", 2);
        HttpRequest.Builder builder = HttpRequest.newBuilder(gateway.url().resolve(methodAndPath[1]))
                .method(methodAndPath[0], HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + tokens.apply(subject))
                .timeout(TIMEOUT);
        if (headers.length > 0) {
            builder.headers(headers);
        }
        try {
            return http.send(builder.build(), HttpResponse.BodyHandlers.ofString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("interrupted", e);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
