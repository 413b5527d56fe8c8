package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tallowpay.rpc.ReservedPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shipped HAProxy configuration, between stock clients and stand-ins that fail on cue. */
class HaproxyRulesTest {
    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    private final List<HttpServer> servers = new ArrayList<>();

    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    /** The read makes the write a later request of its connection, on which HAProxy hangs up without a word. */
    @ParameterizedTest
    @ValueSource(strings = {"--http1.1", "--http2-prior-knowledge"})
    void aCopyThatCurlSendsByItselfIsNotCalledRefused(String protocol) throws IOException {
        Shell.require("curl");
        var copies = new AtomicInteger();
        String dyingOnce = gateway(exchange -> {
            if (exchange.getRequestMethod().equals("POST") && copies.incrementAndGet() == 1) {
                exchange.close();
            } else {
                refuse(exchange);
            }
        });
        try (Haproxy haproxy = Haproxy.start(dir, List.of(dyingOnce))) {
            // This curl cannot use a connection twice that began in HTTP/2, where any stream counts as a later one.
            String read = protocol.equals("--http1.1") ? "-so /dev/null --noproxy '*' $0/v1/account --next" : "";
            String write =
                    "-so /dev/null --noproxy '*' -w '%header{outcome}' -H 'Idempotency-Key: k' -d {} $0/v1/checkouts";
            Shell.run("curl", "-s", "--noproxy", "*", protocol, haproxy.url() + "/v1/account");

            assertThat(Shell.run("sh", "-c", String.join(" ", "curl", protocol, read, write), haproxy.url())
                            .ok())
                    .isEqualTo("unknown");
        }
    }

    @Test
    void aRefusalStandsWhileEveryCopyOfThatCallersWriteWasRefused() throws Exception {
        var copies = new AtomicInteger();
        String gateway = gateway(exchange -> {
            if (copies.incrementAndGet() == 3) {
                exchange.getResponseHeaders().add("Outcome", "unknown");
                exchange.sendResponseHeaders(504, -1);
                exchange.close();
            } else {
                refuse(exchange);
            }
        });
        try (Haproxy haproxy = Haproxy.start(dir, List.of(gateway))) {
            List<String> outcomes = new ArrayList<>();
            for (String caller : List.of("ann", "ann", "ann", "ann", "bob")) {
                outcomes.addAll(send(write(haproxy).header("Authorization", "Bearer " + caller))
                        .headers()
                        .allValues("Outcome"));
            }

            assertThat(outcomes).containsExactly("refused", "refused", "unknown", "unknown", "refused");
        }
    }

    @Test
    void noCallerGetsATunnelToOneGateway() throws Exception {
        var heads = new CopyOnWriteArrayList<Headers>();
        String gateway = gateway(exchange -> {
            heads.add(exchange.getRequestHeaders());
            refuse(exchange);
        });
        try (Haproxy haproxy = Haproxy.start(dir, List.of(gateway))) {
            send(HttpRequest.newBuilder(haproxy.url().resolve("/v1/account")));

            assertThat(heads).singleElement().matches(head -> !head.containsKey("Upgrade"));
        }
    }

    /** It would otherwise arrive when the cut ends, with its whole deadline. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestThatNoMachineTakesIsGivenUpAndNotKeptForLater(boolean tls) throws Exception {
        try (SilentMachine cutOff = SilentMachine.start();
                Haproxy haproxy = tls
                        ? Haproxy.startWithTls(dir, List.of(cutOff.address()), folderWithCertificates())
                        : Haproxy.start(dir, List.of(cutOff.address()))) {
            Eventually.until(
                    "the probe to fail",
                    () -> Shell.run("grep", "-q", "no server available", dir.resolve("haproxy.out"))
                                    .exitCode()
                            == 0);

            // Half of what it allows for a handshake.
            HttpResponse<String> answer = send(write(haproxy).timeout(Duration.ofSeconds(16)));

            assertThat(answer.headers().allValues("Outcome")).containsExactly("unknown");
        }
    }

    @Test
    void aHeadThatIsTooLargeIsLeftToTheGateway() throws Exception {
        try (Haproxy haproxy = Haproxy.start(dir, List.of(gateway(HaproxyRulesTest::refuse)))) {
            HttpResponse<String> answer = send(write(haproxy).header("Cookie", "c".repeat(20_000)));

            assertThat(answer.headers().allValues("Outcome")).containsExactly("refused");
        }
    }

    @ParameterizedTest
    @CsvSource({"gateway, 200", "node, 503"})
    void withTlsOnlyAGatewaysCertificateGetsRequests(String certificate, int status) throws Exception {
        Shell.require("openssl");
        Path d = folderWithCertificates();
        String address = "127.0.0.1:" + ReservedPorts.onLoopback().getPort();
        Process server = new ProcessBuilder(
                        "openssl",
                        "s_server",
                        "-www",
                        "-accept",
                        address,
                        "-cert",
                        certificate + ".pem",
                        "-key",
                        certificate + ".key")
                .directory(d.resolve("tls").toFile())
                .start();
        try {
            assertThat(server.inputReader().lines().anyMatch(line -> line.startsWith("ACCEPT")))
                    .isTrue();
            try (Haproxy haproxy = Haproxy.startWithTls(dir, List.of(address), d)) {
                assertThat(send(HttpRequest.newBuilder(haproxy.url())).statusCode())
                        .isEqualTo(status);
            }
        } finally {
            server.destroyForcibly();
        }
    }

    private Path folderWithCertificates() throws IOException {
        Path topology =
                Files.writeString(dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 1, store: 3, tls: true}");
        Shell.tallowpay("init", "--dir", dir.resolve("d"), "--topology", topology)
                .ok();
        return dir.resolve("d");
    }

    private static HttpRequest.Builder write(Haproxy haproxy) {
        return HttpRequest.newBuilder(haproxy.url().resolve("/v1/checkouts"))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Idempotency-Key", "k")
                .POST(HttpRequest.BodyPublishers.noBody());
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private static void refuse(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.getResponseHeaders().add("Outcome", "refused");
        exchange.sendResponseHeaders(503, -1);
        exchange.close();
    }

    private String gateway(HttpHandler handler) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.createContext("/fitz", probe -> {
            probe.sendResponseHeaders(200, -1);
            probe.close();
        });
        servers.add(server);
        server.start();
        return "127.0.0.1:" + server.getAddress().getPort();
    }
}
