package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the machines of a drill in step, so that none audits while another still writes, or stops
 * its nodes while another still reads. They have no channel but the cluster under test: a machine
 * that sends load closes a key when it reaches a point, and all machines poll for those keys.
 */
final class Rendezvous {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration REQUEST_LIMIT = Duration.ofSeconds(3);

    /** Preloading and auditing can be slow, so the wait is long as long as the cluster answers. */
    private static final Duration WAIT_LIMIT = Duration.ofHours(2);

    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(90);

    /** Long enough for every other machine to have polled several times. */
    private static final Duration LINGER = Duration.ofSeconds(4);

    private final Cluster cluster;
    private final Placing placing;
    private final Consumer<String> notes;
    private int turn;

    Rendezvous(Cluster cluster, Placing placing, Consumer<String> notes) {
        this.cluster = cluster;
        this.placing = placing;
        this.notes = notes;
    }

    /** Returns when every machine that sends load has reached this point. */
    void meet(String point) throws IOException, InterruptedException {
        if (!placing.shared()) {
            return;
        }
        notes.accept("waiting until all machines have " + point);
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (cluster.topology().tls()) {
            builder.sslContext(cluster.clientTls());
        }
        try (HttpClient http = builder.build()) {
            if (placing.sendsLoad()) {
                awaitClosed(
                        http,
                        "POST",
                        "%s-%d/close".formatted(point, placing.part().index()));
            }
            for (int part = 0; part < placing.loadParts(); part++) {
                awaitClosed(http, "GET", point + "-" + part);
            }
        }
    }

    /** Returns when this machine's nodes are no longer needed. */
    void part() throws IOException, InterruptedException {
        if (placing.shared()) {
            meet("audited");
            Thread.sleep(LINGER);
        }
    }

    private void awaitClosed(HttpClient http, String method, String key) throws IOException, InterruptedException {
        Instant began = Instant.now();
        Instant answered = began;
        String trouble = "the key stayed open";
        while (Instant.now().isBefore(began.plus(WAIT_LIMIT)) && Instant.now().isBefore(answered.plus(SILENCE_LIMIT))) {
            try {
                if (state(http, method, key).equals("not_applied")) {
                    return;
                }
                answered = Instant.now();
            } catch (IOException e) {
                trouble = e.toString();
            }
            Thread.sleep(POLL);
        }
        throw new IOException("gave up waiting for the other machines at '%s': %s".formatted(key, trouble));
    }

    private String state(HttpClient http, String method, String key) throws IOException, InterruptedException {
        List<URI> gateways = cluster.slots(Tier.GATEWAY).stream()
                .filter(slot -> !slot.spare())
                .map(slot -> slot.url())
                .toList();
        String token = new TokenMint(cluster.tokenKey())
                .mint("operator:drill-rendezvous", Instant.now().plus(Duration.ofDays(1)));
        HttpRequest request = HttpRequest.newBuilder(
                        gateways.get(turn++ % gateways.size()).resolve("/v1/keys/" + key))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Authorization", "Bearer " + token)
                .timeout(REQUEST_LIMIT)
                .build();
        HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException("status " + response.statusCode());
        }
        return Json.MAPPER.readTree(response.body()).path("state").asText();
    }
}
