package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.ClientSettings;
import dev.tallowpay.client.TallowpayClient;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Startup;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped nginx configuration, with callers who know nothing but {@code Retry-After}. */
class BalancerTest {
    private static final String BODY = """
            {"merchant":"m","items":[{"sku":"a","quantity":1}],"expected_total":7}""";
    private static final int ATTEMPTS = 20;
    private static final String CLIMBING_KEY = "../../../../../x";

    @AutoClose
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final List<Future<Integer>> checkouts = new CopyOnWriteArrayList<>();

    @TempDir
    Path dir;

    @Test
    void noCheckoutIsLostOrDoubledWhileGatewaysStopStartAndDie() throws Exception {
        Shell.require("nginx");
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "opening_credit: 1000000\ngateway: 2\npricing: 1\nledger: 1\nstore: 3\n");
        try (TestCluster running = TestCluster.up(dir.resolve("d"), topology.toString())) {
            Cluster control = running.control();
            running.write("merchant:m", "PUT /v1/products/a", "price", "{\"price\":7}");
            String token = control.token("shopper:ann", Duration.ofHours(1));
            List<String> gateways = List.of(
                    running.gateway(0).url().getAuthority(),
                    running.gateway(1).url().getAuthority());
            try (Nginx nginx = Nginx.start(dir, gateways);
                    ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor();
                    ScheduledExecutorService arrivals = Executors.newSingleThreadScheduledExecutor()) {
                URI balancer = nginx.url();
                Eventually.until("nginx", () -> ready(balancer));
                var _ = arrivals.scheduleAtFixedRate(
                        () -> {
                            String key = "k" + checkouts.size();
                            checkouts.add(callers.submit(() -> pay(balancer, token, key)));
                        },
                        0,
                        20,
                        TimeUnit.MILLISECONDS);

                letCheckoutsArrive();
                control.stop(List.of(running.gateway(0)));
                restart(running, 0);
                control.kill(List.of(running.gateway(1)));
                letCheckoutsArrive();
                control.kill(List.of(running.gateway(0)));
                restart(running, 0);
            }

            assertThat(checkouts).map(Future::resultNow).containsOnly(201);
            assertThat(running.balance("shopper:ann")).isEqualTo(1_000_000 - 7L * checkouts.size());
        }
    }

    @Test
    void theFileSaysAllThatGatewaysWithTlsNeedAndAnyKeyCanBeClosed() throws Exception {
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "opening_credit: 10\ngateway: 1\npricing: 1\nledger: 1\nstore: 3\ntls: true\n");
        Shell.require("nginx");
        try (TestCluster running = TestCluster.up(dir.resolve("d"), topology.toString());
                Nginx nginx =
                        Nginx.startWithTls(dir, List.of(running.gateway(0).url().getAuthority()), dir.resolve("d"))) {
            running.write("merchant:m", "PUT /v1/products/a", "price", "{\"price\":7}");

            assertThat(pay(nginx.url(), running.control().token("shopper:ann", Duration.ofHours(1)), CLIMBING_KEY))
                    .isEqualTo(201);
            var client = new TallowpayClient(ClientSettings.of(
                    List.of(nginx.url()), () -> running.control().token("shopper:ann", Duration.ofHours(1))));
            assertThat(client.lookUpKey(CLIMBING_KEY).send().orElseThrow().state())
                    .isEqualTo("applied");
            assertThat(client.closeKey(CLIMBING_KEY).send().orElseThrow().state())
                    .isEqualTo("applied");
        }
    }

    @Test
    void withTlsRequestsWaitOutAFreezeOnFewDialsPastADeadMachineAndKeepTheirDeadlines() throws Exception {
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "opening_credit: 10\ngateway: 1\npricing: 1\nledger: 1\nstore: 3\ntls: true\n");
        Shell.require("nginx");
        try (TestCluster running = TestCluster.up(dir.resolve("d"), topology.toString());
                SilentMachine dead = SilentMachine.start()) {
            running.write("merchant:m", "PUT /v1/products/a", "price", "{\"price\":7}");
            String token = running.control().token("shopper:ann", Duration.ofHours(1));
            String gateway = running.gateway(0).url().getAuthority();
            long pid = running.control().pid(running.gateway(0)).orElseThrow();
            try (Nginx nginx = Nginx.startWithTls(dir, List.of(gateway, dead.address()), dir.resolve("d"))) {
                Shell.run("kill", "-STOP", pid).ok();
                var hurried = status(checkout(nginx.url(), token, "k").header("Deadline-Ms", "4000"));
                var patient = Stream.generate(
                                () -> status(HttpRequest.newBuilder(nginx.url().resolve("/readyz"))
                                        .header("Deadline-Ms", "30000")))
                        .limit(20)
                        .toList();
                // Longer than all of nginx's rounds would last, if each gave up on its handshakes.
                TimeUnit.SECONDS.sleep(8);
                Shell.run("kill", "-CONT", pid).ok();

                assertThat(patient).map(CompletableFuture::join).containsOnly(200);
                assertThat(hurried.join()).isEqualTo(504);
                assertThat(running.balance("shopper:ann")).isEqualTo(10);
                assertThat(Files.readAllLines(dir.resolve("tries.log")))
                        .hasSizeGreaterThanOrEqualTo(patient.size())
                        .allSatisfy(dials -> assertThat(dials.split(",? ", -1))
                                .filteredOn(gateway::equals)
                                .hasSizeLessThanOrEqualTo(2));
            }
        }
    }

    private CompletableFuture<Integer> status(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                .thenApply(HttpResponse::statusCode);
    }

    private static HttpRequest.Builder checkout(URI balancer, String token, String key) {
        return HttpRequest.newBuilder(balancer.resolve("/v1/checkouts"))
                .headers("Authorization", "Bearer " + token, "Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.ofString(BODY));
    }

    private void restart(TestCluster running, int gateway) {
        new Startup(running.control()).start(List.of(running.gateway(gateway)));
        Eventually.until("the gateway", () -> ready(running.gateway(gateway).url()));
        letCheckoutsArrive();
    }

    private void letCheckoutsArrive() {
        int from = checkouts.size();
        Eventually.until("more checkouts", () -> checkouts.size() > from + 25);
    }

    private int pay(URI balancer, String token, String key) throws IOException, InterruptedException {
        HttpRequest request = checkout(balancer, token, key).build();
        for (int attempt = 1; ; attempt++) {
            HttpResponse<Void> answer = http.send(request, HttpResponse.BodyHandlers.discarding());
            long seconds = answer.headers().firstValueAsLong("Retry-After").orElse(0);
            if (seconds == 0 || attempt == ATTEMPTS) {
                return answer.statusCode();
            }
            TimeUnit.SECONDS.sleep(seconds);
        }
    }

    private boolean ready(URI server) {
        return http.sendAsync(
                        HttpRequest.newBuilder(server.resolve("/readyz")).build(),
                        HttpResponse.BodyHandlers.discarding())
                .handle((answer, _) -> answer != null && answer.statusCode() == 200)
                .join();
    }
}
