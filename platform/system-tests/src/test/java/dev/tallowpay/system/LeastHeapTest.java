package dev.tallowpay.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes with the least heap that a topology can give them. */
class LeastHeapTest extends CommandTest {
    private static final String MERCHANT = "merchant:m";

    /** They fill five segments. */
    private static final int ORDERS = 3_600;

    @Test
    void longBasketsAreSoldArchivedAndReadBack() throws IOException {
        Path topology =
                Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: {nodes: 3, heap_mib: 96}, opening_credit: 1000000,
                 standbys: never, archive: {url: '%s', keep_local_mib: 0}}
                """.formatted(Files.createDirectory(dir.resolve("archive"))));
        List<String> skus =
                IntStream.range(0, 100).mapToObj(i -> "x".repeat(120) + i).toList();
        String basket = skus.stream()
                .map("{\"sku\": \"%s\", \"quantity\": 1}"::formatted)
                .collect(joining(",", "{\"merchant\": \"m\", \"expected_total\": 100, \"items\": [", "]}"));
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), topology.toString())) {
            List<Long> pids = pidsOf(cluster.control(), Tier.STORE);
            for (String sku : skus) {
                cluster.write(MERCHANT, "PUT /v1/products/" + sku, sku, "{\"price\": 1}");
            }

            inParallel(ORDERS, order -> {
                assertThat(cluster.write("shopper:s" + order, "POST /v1/checkouts", "k", basket)
                                .status())
                        .isEqualTo(201);
                if (order % 8 == 0) {
                    assertPageAfter(order / 2, cluster);
                }
            });
            inParallel(ORDERS / 8, page -> assertPageAfter(5 * page, cluster));

            assertThat(cluster.balance(MERCHANT)).isEqualTo(100L * ORDERS);
            assertThat(pidsOf(cluster.control(), Tier.STORE)).isEqualTo(pids);
        }
    }

    /** Each comes once to a healthy cluster, and once to a tier that stands still, so that it waits. */
    @Test
    void burstsOfTheLongestRequestsEndNoNodeAndAllStartAgain() throws Exception {
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: {nodes: 1, heap_mib: 32}, pricing: {nodes: 1, heap_mib: 32}, ledger: {nodes: 1, heap_mib: 32},
                 store: {nodes: 3, heap_mib: 96}, opening_credit: 1000000, standbys: never}
                """);
        String merchant = longest(0);
        String items = IntStream.range(0, 100)
                .mapToObj(n -> "{\"sku\": \"%s\", \"quantity\": 1}".formatted(longest(n)))
                .collect(joining(",", "\"merchant\": \"" + merchant + "\", \"items\": [", "]"));
        String basket = "{" + items + ", \"expected_total\": 100}";
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), topology.toString())) {
            Tier[] tiers = {Tier.GATEWAY, Tier.PRICING, Tier.LEDGER, Tier.STORE};
            List<Long> pids = pidsOf(cluster.control(), tiers);
            inParallel(100, 4, n -> {
                String line = "/" + longest(n);
                cluster.write("merchant:" + merchant, "PUT /v1/products" + line, line, "{\"price\": 1}");
                cluster.write(
                        "shopper:" + longest(0), "PUT /v1/cart/items/" + merchant + line, line, "{\"quantity\": 1}");
            });
            inParallel(100, 4, n -> cluster.write("shopper:" + longest(n % 10), "POST /v1/checkouts", "k" + n, basket));
            IntFunction<String> shopper = n -> "shopper:" + longest(n);
            List<Callable<Burst>> bursts = List.of(
                    () -> new Burst(
                            cluster,
                            _ -> "operator:" + longest(0),
                            "POST /v1/offers",
                            n -> "{" + items + ", \"shopper\": \"" + longest(n) + "\"}"),
                    () -> new Burst(cluster, shopper, "POST /v1/checkouts", _ -> basket),
                    () -> new Burst(cluster, n -> shopper.apply(n % 10), "GET /v1/events?wait_ms=1000", _ -> ""),
                    () -> new Burst(
                            cluster, _ -> shopper.apply(0), "DELETE /v1/cart/items/" + merchant + "/none", _ -> ""));

            for (Callable<Burst> requests : bursts) {
                List<Integer> statuses = new ArrayList<>(requests.call().statuses());
                Burst waiting;
                try (var _ = Freeze.of(cluster.control(), "pricing-0")) {
                    waiting = requests.call();
                    cluster.attempt(cluster.gateway(0), MERCHANT, "GET /readyz", "", "");
                }
                statuses.addAll(waiting.statuses());
                assertThat(pidsOf(cluster.control(), tiers)).isEqualTo(pids);
                assertThat(statuses).isSubsetOf(0, 200, 201, 429, 503, 504).containsAnyOf(200, 201);
            }

            cluster.control().down();
            new Startup(cluster.control()).up();
            assertThat(cluster.balance("merchant:" + merchant)).isGreaterThanOrEqualTo(100 * 100);
            assertThat(cluster.read("shopper:" + longest(0), "/v1/cart").body().required("items"))
                    .hasSize(100);
        }
    }

    private static String longest(int number) {
        return String.format(Locale.ROOT, "%0128d", number);
    }

    private static void assertPageAfter(int sequence, TestCluster cluster) {
        Eventually.until(
                "a page after " + sequence,
                () -> cluster.read(MERCHANT, "/v1/events?limit=500&after=" + sequence)
                                .body()
                                .at("/events/0/sequence")
                                .asInt()
                        == sequence + 1);
    }

    private static List<Long> pidsOf(Cluster cluster, Tier... tiers) {
        return Stream.of(tiers)
                .flatMap(tier -> cluster.slots(tier).stream())
                .map(node -> cluster.pid(node).orElseThrow(() -> new AssertionError(node.name() + " has ended")))
                .toList();
    }

    private static void inParallel(int times, IntConsumer work) {
        inParallel(times, 32, work);
    }

    private static void inParallel(int times, int callers, IntConsumer work) {
        AtomicInteger begun = new AtomicInteger();
        Runnable caller = () -> {
            for (int next = begun.getAndIncrement(); next < times; next = begun.getAndIncrement()) {
                work.accept(next);
            }
        };
        try (var threads = Executors.newCachedThreadPool()) {
            IntStream.range(0, callers)
                    .mapToObj(_ -> CompletableFuture.runAsync(caller, threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
