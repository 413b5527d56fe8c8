package dev.tallowpay.harness.drill;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.ApiClient;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps the machines of a drill in step, so that none audits while another still writes, or stops
 * its nodes while another still reads. They have no channel but the cluster under test: a machine
 * that sends load closes a key when it reaches a point, and all machines poll for those keys.
 */
final class Rendezvous {
    private static final Duration POLL = Duration.ofMillis(500);

    /** Preloading and auditing can be slow, so the wait is long as long as the cluster answers. */
    private static final Duration WAIT_LIMIT = Duration.ofHours(2);

    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(90);

    /** Long enough for every other machine to have polled several times. */
    private static final Duration LINGER = Duration.ofSeconds(4);

    private static final String NAME = "drill-rendezvous";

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
        if (placing.sendsLoad()) {
            awaitClosed(
                    "POST /v1/keys/%s-%d/close".formatted(point, placing.part().index()));
        }
        for (int part = 0; part < placing.loadParts(); part++) {
            awaitClosed("GET /v1/keys/%s-%d".formatted(point, part));
        }
    }

    /** Returns the same time on every machine: the first one posts its proposal as a price, and all read it. */
    Instant agreeOn(Instant proposal) throws IOException, InterruptedException {
        if (placing.part().index() == 0) {
            String price = "{\"price\": %d}".formatted(proposal.getEpochSecond());
            await("merchant", "PUT /v1/products/start", price, _ -> true, "Idempotency-Key", "start");
        }
        String basket = "{\"merchant\": \"%s\", \"items\": [{\"sku\": \"start\", \"quantity\": 1}]}".formatted(NAME);
        return Instant.ofEpochSecond(await("shopper", "POST /v1/quotes", basket, _ -> true)
                .path("total")
                .asLong());
    }

    /** Returns when this machine's nodes are no longer needed. */
    void part() throws IOException, InterruptedException {
        if (placing.shared()) {
            meet("audited");
            Thread.sleep(LINGER);
        }
    }

    private void awaitClosed(String request) throws IOException, InterruptedException {
        await("operator", request, "", key -> key.path("state").asText().equals("not_applied"));
    }

    /** Asks one gateway after another until an answer is the wanted one. */
    private JsonNode await(String role, String request, String body, Predicate<JsonNode> wanted, String... headers)
            throws IOException, InterruptedException {
        List<Slot> gateways = cluster.slots(Tier.GATEWAY).stream()
                .filter(slot -> !slot.spare())
                .toList();
        Instant began = Instant.now();
        Instant answered = began;
        String trouble = "the key stayed open";
        try (ApiClient api = new ApiClient(cluster)) {
            while (Instant.now().isBefore(began.plus(WAIT_LIMIT))
                    && Instant.now().isBefore(answered.plus(SILENCE_LIMIT))) {
                try {
                    Slot gateway = gateways.get(turn++ % gateways.size());
                    JsonNode answer = parse(api.send(gateway, role + ":" + NAME, request, body, headers));
                    if (wanted.test(answer)) {
                        return answer;
                    }
                    answered = Instant.now();
                } catch (IOException e) {
                    trouble = e.toString();
                }
                Thread.sleep(POLL);
            }
        }
        throw new IOException("gave up waiting for the other machines at '%s': %s".formatted(request, trouble));
    }

    private static JsonNode parse(HttpResponse<String> response) throws IOException {
        if (response.statusCode() != 200) {
            throw new IOException("status " + response.statusCode());
        }
        return Json.MAPPER.readTree(response.body());
    }
}
