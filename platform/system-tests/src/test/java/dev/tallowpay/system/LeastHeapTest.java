package dev.tallowpay.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A store with the least heap that a topology can give it. */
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
            List<Long> pids = pidsOfStores(cluster.control());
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
            assertThat(pidsOfStores(cluster.control())).isEqualTo(pids);
        }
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

    private static List<Long> pidsOfStores(Cluster cluster) {
        return cluster.slots(Tier.STORE).stream()
                .map(cluster::pid)
                .map(pid -> pid.orElseThrow(() -> new AssertionError("a store has ended")))
                .toList();
    }

    private static void inParallel(int times, IntConsumer work) {
        AtomicInteger begun = new AtomicInteger();
        Runnable caller = () -> {
            for (int next = begun.getAndIncrement(); next < times; next = begun.getAndIncrement()) {
                work.accept(next);
            }
        };
        try (var threads = Executors.newCachedThreadPool()) {
            IntStream.range(0, 32)
                    .mapToObj(_ -> CompletableFuture.runAsync(caller, threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
