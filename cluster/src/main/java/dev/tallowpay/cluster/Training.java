package dev.tallowpay.cluster;

import dev.tallowpay.node.AllInOne;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.net.Proxy;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Makes the AOT cache that all nodes start from. One JVM runs a whole tiny cluster while this one sends it each kind of
 * request, so the cache holds what any tier needs and nothing of the client's.
 */
public final class Training {
    private static final int ROUNDS = 20;
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final String BASKET = "\"merchant\": \"m\", \"items\": [{\"sku\": \"a\", \"quantity\": 2}]";

    private Training() {}

    /** Takes the path of the cache to make. */
    public static void main(String[] args) throws IOException, InterruptedException {
        Path cache = Path.of(args[0]);
        Path draft = Path.of(args[0] + ".draft");
        Path dir = Files.createTempDirectory("tallowpay-training");
        try {
            run(Cluster.init(dir, Topology.load("tiny")), draft);
            Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new ClusterException(
                    "the training run failed, having logged:\n" + Files.readString(dir.resolve("logs/gateway-0.log")),
                    e);
        } finally {
            try (Stream<Path> files = Files.walk(dir)) {
                files.sorted(Comparator.reverseOrder())
                        .forEach(file -> file.toFile().delete());
            }
        }
    }

    private static void run(Cluster cluster, Path cache) throws IOException, InterruptedException {
        Folder folder = new Folder(cluster.dir());
        Topology topology = cluster.topology();
        List<Slot> slots = cluster.slots();
        NodeConfigs.write(folder, topology, new Layout(topology, folder.basePort()), slots);
        Launch launch =
                new Launch(AllInOne.class.getName(), List.of("-XX:AOTCacheOutput=" + cache), Map.of(), List.of());
        ProcessBuilder command = new JvmCommand(folder, topology).of(slots.getFirst(), launch);
        slots.stream()
                .skip(1)
                .forEach(slot ->
                        command.command().add(NodeConfigs.file(folder, slot).toString()));
        Process jvm = new Processes(folder).launch(slots, command);
        Runtime.getRuntime().addShutdownHook(new Thread(jvm::destroyForcibly));

        cluster.awaitReady(LIMIT);
        for (HttpClient.Version version : HttpClient.Version.values()) {
            try (ApiClient api = new ApiClient(cluster, version)) {
                for (int round = 0; round < ROUNDS; round++) {
                    exercise(api, cluster.slots(Tier.GATEWAY).getFirst(), version + "-" + round);
                }
            }
        }
        slots.getFirst()
                .adminUrl()
                .resolve("/metrics")
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()
                .close();

        // The JVM writes the cache as it exits.
        jvm.destroy();
        if (!jvm.waitFor(LIMIT) || !Files.exists(cache)) {
            throw new IOException("the JVM made no cache");
        }
    }

    private static void exercise(ApiClient api, Slot gateway, String round) throws IOException {
        record Step(String subject, String request, String body) {}
        String shopper = "shopper:" + round;
        List<Step> steps = List.of(
                new Step("merchant:m", "PUT /v1/products/a", "{\"price\": 5}"),
                new Step(shopper, "POST /v1/quotes", "{" + BASKET + "}"),
                new Step(shopper, "POST /v1/cart/items", "{\"merchant\": \"m\", \"sku\": \"a\", \"quantity\": 1}"),
                new Step(shopper, "GET /v1/cart", ""),
                new Step(shopper, "POST /v1/checkouts", "{" + BASKET + ", \"expected_total\": 10}"),
                new Step(shopper, "POST /v1/checkouts", "{" + BASKET + ", \"expected_total\": 11}"),
                new Step(shopper, "POST /v1/checkouts", "{}"),
                new Step(shopper, "GET /v1/account", ""),
                new Step("merchant:m", "GET /v1/orders", ""),
                new Step("merchant:m", "GET /v1/events", ""));
        for (Step step : steps) {
            api.send(
                    gateway,
                    step.subject(),
                    step.request(),
                    step.body(),
                    "Idempotency-Key",
                    round + "-" + steps.indexOf(step));
        }
    }
}
