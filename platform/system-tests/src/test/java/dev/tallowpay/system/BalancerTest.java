package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped nginx configuration, with callers who know nothing but {@code Retry-After}. */
class BalancerTest {
    private static final String BODY = """
            {"merchant":"m","items":[{"sku":"a","quantity":1}],"expected_total":7}""";
    private static final int ATTEMPTS = 20;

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
            URI balancer = URI.create("http://127.0.0.1:" + freePort());
            Process nginx = nginx(running, balancer);
            try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor();
                    ScheduledExecutorService arrivals = Executors.newSingleThreadScheduledExecutor()) {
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
            } finally {
                nginx.destroyForcibly();
            }

            assertThat(checkouts).map(Future::resultNow).containsOnly(201);
            assertThat(running.balance("shopper:ann")).isEqualTo(1_000_000 - 7L * checkouts.size());
        }
    }

    private void restart(TestCluster running, int gateway) {
        running.control().start(List.of(running.gateway(gateway)));
        Eventually.until("the gateway", () -> ready(running.gateway(gateway).url()));
        letCheckoutsArrive();
    }

    private void letCheckoutsArrive() {
        int from = checkouts.size();
        Eventually.until("more checkouts", () -> checkouts.size() > from + 25);
    }

    private int pay(URI balancer, String token, String key) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(balancer.resolve("/v1/checkouts"))
                .headers("Authorization", "Bearer " + token, "Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.ofString(BODY))
                .build();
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

    private Process nginx(TestCluster running, URI listen) throws IOException {
        String shipped = Files.readString(Shell.ROOT.resolve("ops/nginx.conf"))
                .replace("127.0.0.1:8080", running.gateway(0).url().getAuthority())
                .replace("127.0.0.1:8081", running.gateway(1).url().getAuthority())
                .replace("127.0.0.1:8000", listen.getAuthority());
        Path config = Files.writeString(dir.resolve("nginx.conf"), """
                daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
                http {
                    access_log off; client_body_temp_path body; proxy_temp_path proxy;
                    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
                    %s
                }""".formatted(shipped));
        return new ProcessBuilder("nginx", "-e", "stderr", "-p", dir.toString(), "-c", config.toString())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("nginx.out").toFile())
                .start();
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
