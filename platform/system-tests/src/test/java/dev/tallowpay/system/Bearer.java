package dev.tallowpay.system;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.system.TestCluster.Answer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls gateways with one token, whatever becomes of its key. */
final class Bearer implements AutoCloseable {
    private final HttpClient http;
    private final String token;

    Bearer(Cluster cluster, String subject) {
        this(cluster.token(subject, Duration.ofHours(1)), cluster);
    }

    Bearer(String token, Cluster cluster) {
        this.token = token;
        HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        http = (cluster.topology().tls() ? client.sslContext(cluster.clientTls()) : client).build();
    }

    /** The first definite status that each gateway gives a read of the account. */
    List<Integer> statuses(List<Slot> gateways) {
        return gateways.stream()
                .map(gateway -> Eventually.get(
                                "an answer of " + gateway.name(),
                                () -> Optional.of(read(gateway).join()).filter(Answer::definite))
                        .status())
                .toList();
    }

    CompletableFuture<Answer> read(Slot gateway) {
        return read(gateway, "/v1/account");
    }

    CompletableFuture<Answer> read(Slot gateway, String path) {
        return send(HttpRequest.newBuilder(gateway.url().resolve(path)));
    }

    CompletableFuture<Answer> post(URI gateway, String path, String key, String body) {
        return send(HttpRequest.newBuilder(gateway.resolve(path))
                .headers("Idempotency-Key", key, "Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    private CompletableFuture<Answer> send(HttpRequest.Builder request) {
        request.headers("Authorization", "Bearer " + token, "Deadline-Ms", "30000")
                .timeout(Duration.ofSeconds(60));
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .handle((answer, failure) -> answer == null
                        ? new Answer(0, "unknown", false, TextNode.valueOf(String.valueOf(failure)))
                        : new Answer(
                                answer.statusCode(),
                                answer.headers().firstValue("Outcome").orElse(""),
                                false,
                                TextNode.valueOf(answer.body())));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
