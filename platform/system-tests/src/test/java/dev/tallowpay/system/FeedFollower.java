package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.system.TestCluster.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Reads the whole feed in some parts, and holds it against the merchants' own events. It can go on at another cluster. */
final class FeedFollower {
    interface Following extends AutoCloseable {
        @Override
        void close();
    }

    private final String[] cursors;
    private final Set<String> ids = new HashSet<>();
    private final Map<String, List<JsonNode>> byMerchant = new TreeMap<>();
    private volatile boolean following;

    FeedFollower(int parts) {
        cursors = Stream.generate(() -> "").limit(parts).toArray(String[]::new);
    }

    /** In the background, through all faults. */
    Following follow(TestCluster cluster) {
        following = true;
        CompletableFuture<Void> thread = CompletableFuture.runAsync(
                () -> {
                    for (int part = 0; following; part = (part + 1) % cursors.length) {
                        Answer answer = ask(cluster, part);
                        if (answer.definite()) {
                            take(answer, part);
                        }
                        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                    }
                },
                Thread::startVirtualThread);
        return () -> {
            following = false;
            thread.join();
        };
    }

    void readToTheEnd(TestCluster cluster) {
        for (int each = 0; each < cursors.length; each++) {
            int part = each;
            Eventually.until("the end of the feed", () -> {
                Answer answer = ask(cluster, part);
                return answer.definite() && !take(answer, part);
            });
        }
    }

    /** Of the first part's next page. */
    int status(TestCluster cluster) {
        return cluster.read("operator:feed", path(0)).status();
    }

    /** Nothing may be selling. Returns how many events that is. */
    int assertHasAllOf(TestCluster cluster, String... merchants) {
        readToTheEnd(cluster);
        Set<String> all = new HashSet<>(byMerchant.keySet());
        all.addAll(List.of(merchants));
        for (String merchant : all) {
            assertThat(byMerchant.getOrDefault(merchant, List.of()))
                    .as(merchant)
                    .isEqualTo(eventsOf(cluster, merchant));
        }
        return ids.size();
    }

    private String path(int part) {
        return "/v1/feed?wait_ms=100&part=%s&parts=%s&after=%s".formatted(part, cursors.length, cursors[part]);
    }

    private Answer ask(TestCluster cluster, int part) {
        return cluster.attempt(cluster.gateway(0), "operator:feed", "GET " + path(part), "", "");
    }

    /** Returns whether there is more. */
    private boolean take(Answer answer, int part) {
        assertThat(answer.status()).as("%s", answer).isEqualTo(200);
        for (JsonNode event : answer.body().required("events")) {
            if (ids.add(event.required("id").asText())) {
                byMerchant
                        .computeIfAbsent(event.required("merchant").asText(), _ -> new ArrayList<>())
                        .add(((ObjectNode) event).without(List.of("id", "merchant", "total", "items")));
            }
        }
        cursors[part] = answer.body().required("next").asText();
        return answer.body().required("more").asBoolean();
    }

    private static List<JsonNode> eventsOf(TestCluster cluster, String merchant) {
        List<JsonNode> events = new ArrayList<>();
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = cluster.read("merchant:" + merchant, "/v1/events?limit=500&after=" + after)
                    .body();
            page.required("events")
                    .valueStream()
                    .filter(event -> event.has("order_id"))
                    .forEach(events::add);
            after = page.required("next").asText();
            more = page.required("more").asBoolean();
        }
        return events;
    }
}
