package dev.tallowpay.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tallowpay.files.Folders;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shipped nginx configuration, in front of stand-ins that fail on cue. */
class BalancerRulesTest {
    private static final int KEYS = 40;

    @AutoClose
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final List<HttpServer> servers = new ArrayList<>();

    private final List<Closeable> sockets = new ArrayList<>();

    @TempDir
    Path dir;

    @AfterEach
    void stop() throws IOException {
        servers.forEach(server -> server.stop(0));
        for (Closeable socket : sockets) {
            socket.close();
        }
    }

    @Test
    void aRefusalIsUnknownExactlyIfAnEarlierCopyReachedAGateway() throws Exception {
        Set<String> swallowed = ConcurrentHashMap.newKeySet();
        String dying = gateway(exchange -> {
            swallowed.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
            exchange.close();
        });
        try (Nginx nginx = Nginx.start(dir, List.of(dying, dead(2), gateway(answering(503, "refused"))))) {
            for (int key = 0; key < KEYS; key++) {
                assertThat(outcomes(nginx.url(), "k" + key))
                        .containsExactly(swallowed.contains("k" + key) ? "unknown" : "refused");
            }
            assertThat(swallowed).hasSizeBetween(1, KEYS - 1);
        }
    }

    @Test
    void aCopyThatIsSentLateIsTheSameRequestAndSaysHowLate() throws Exception {
        var copies = new CopyOnWriteArrayList<String>();
        var spent = new CopyOnWriteArrayList<Double>();
        HttpHandler dyingOnce = exchange -> {
            copies.add(exchange.getRequestMethod() + " " + exchange.getRequestURI() + " "
                    + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            spent.add(Double.valueOf(
                    Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Spent-Seconds"), "0")));
            if (copies.size() == 1) {
                LockSupport.parkNanos(300_000_000);
                exchange.close();
            } else {
                answering(429, "refused").handle(exchange);
            }
        };
        // Too large for nginx to keep in memory.
        String body = "b".repeat(30_000);
        try (Nginx nginx = Nginx.start(dir, List.of(gateway(dyingOnce), gateway(dyingOnce)))) {
            HttpResponse<Void> answer = http.send(
                    HttpRequest.newBuilder(nginx.url().resolve("/v1/products/a%2Fb%20c"))
                            .PUT(HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.discarding());

            assertThat(answer.statusCode()).isEqualTo(429);
            assertThat(answer.headers().allValues("Outcome")).containsExactly("unknown");
            assertThat(copies).hasSize(2).containsOnly("PUT /v1/products/a%2Fb%20c " + body);
            assertThat(spent.getLast()).isGreaterThan(0.25);
        }
    }

    @Test
    void whatAnOuterBalancerHasSpentIsPassedOn() throws Exception {
        var spent = new CopyOnWriteArrayList<String>();
        HttpHandler noting = exchange -> {
            spent.add(exchange.getRequestHeaders().getFirst("Spent-Seconds"));
            answering(200, "applied").handle(exchange);
        };
        try (Nginx nginx = Nginx.start(dir, List.of(gateway(noting)))) {
            http.send(
                    HttpRequest.newBuilder(nginx.url().resolve("/v1/account"))
                            .header("Spent-Seconds", "5.000+0.100")
                            .build(),
                    HttpResponse.BodyHandlers.discarding());

            assertThat(spent).singleElement().asString().matches("5\\.000\\+0\\.100\\+\\d+\\.\\d{3}");
            JsonNode api = new ObjectMapper()
                    .readTree(Shell.ROOT
                            .resolve("platform/gateway/src/main/resources/dev/tallowpay/gateway/api/openapi.json")
                            .toFile());
            assertThat(spent.getFirst())
                    .matches(api.at("/components/parameters/Spent/schema/pattern")
                            .asText());
        }
    }

    @Test
    void withNoGatewayAtAllTheCallerIsToldToComeBack() throws Exception {
        try (Nginx nginx = Nginx.start(dir, List.of(gateway(HttpExchange::close), dead(2)))) {
            assertThat(outcomes(nginx.url(), "k")).containsExactly("unknown");
        }
    }

    @Test
    void everyKeyFindsTheOneGatewayThatLives() throws Exception {
        List<String> gateways = new ArrayList<>(List.of(gateway(answering(201, "applied"))));
        for (int host = 2; host < 41; host++) {
            gateways.add(dead(host));
        }
        try (Nginx nginx = Nginx.start(dir, gateways)) {
            for (int key = 0; key < KEYS; key++) {
                assertThat(outcomes(nginx.url(), "k" + key)).containsExactly("applied");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0.100", "3, 0.550"})
    void afterSilentMachinesARoundGoesOnToAnotherAndCountsTheWait(int machines, String ahead) throws Exception {
        var spent = new CopyOnWriteArrayList<String>();
        List<String> gateways = new ArrayList<>(List.of(gateway(exchange -> {
            spent.add(exchange.getRequestHeaders().getFirst("Spent-Seconds"));
            answering(201, "applied").handle(exchange);
        })));
        for (int i = 0; i < machines; i++) {
            gateways.add(silent());
        }
        try (Nginx nginx = Nginx.start(
                dir,
                gateways,
                "log_format tries $upstream_addr; access_log tries.log tries;",
                BalancerRulesTest::shunningNone)) {
            // The copy of a key that draws a silent machine again comes late, with the headers of its round's start.
            boolean walkedOn = false;
            for (int key = 0; key < 3 * KEYS && !walkedOn; key++) {
                long start = System.nanoTime();
                List<String> outcomes = outcomes(nginx.url(), "k" + key);
                double took = (System.nanoTime() - start) / 1e9;
                List<String> rounds = roundsOfRequest(key);
                boolean ranOut =
                        machines > 1 && rounds.size() == 9 && !rounds.getLast().endsWith(gateways.getFirst());
                assertThat(outcomes).containsExactly(ranOut ? "unknown" : "applied");
                walkedOn = !ranOut
                        && rounds.getLast().contains(",")
                        && spent.getLast().matches("0\\.\\d+\\+" + ahead)
                        // What is counted ahead was really waited, but for the last try's 50 ms.
                        && took > sumOf(spent.getLast()) - 0.055;
            }

            assertThat(walkedOn).isTrue();
        }
    }

    @Test
    void everyKeyFindsTheOneMachineThatLives() throws Exception {
        List<String> gateways = new ArrayList<>(List.of(gateway(answering(201, "applied"))));
        for (int i = 0; i < 5; i++) {
            gateways.add(silent());
        }
        try (Nginx nginx = Nginx.start(dir, gateways);
                var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<List<String>>> answers = new ArrayList<>();
            for (int i = 0; i < 5 * KEYS; i++) {
                String key = "k" + i;
                answers.add(callers.submit(() -> outcomes(nginx.url(), key)));
                // All at once would fill the living stand-in's queue of connections.
                Thread.sleep(20);
            }

            for (Future<List<String>> answer : answers) {
                assertThat(answer.get()).containsExactly("applied");
            }
        }
    }

    @Test
    void everyKeyFindsTheOneGatewayThatLivesThoughEachFailureOutlastsARound() throws Exception {
        List<String> gateways = new ArrayList<>(List.of(gateway(exchange -> {
            boolean whole = exchange.getRequestMethod().equals("POST");
            answering(201, whole ? "applied" : "changed").handle(exchange);
        })));
        for (int i = 0; i < 3; i++) {
            gateways.add(gateway(exchange -> {
                LockSupport.parkNanos(10_000_000);
                exchange.close();
            }));
        }
        try (Nginx nginx = Nginx.start(dir, gateways)) {
            for (int key = 0; key < 2 * KEYS; key++) {
                assertThat(outcomes(nginx.url(), "k" + key)).containsExactly("applied");
            }
        }
    }

    /** No request waits long enough for nginx to give up on it, so only a probe can tell. */
    @Test
    void aFrozenGatewayIsShunnedThoughItsCallersHadLeft() throws Exception {
        var frozen = new ServerSocket(0, 4 * KEYS, InetAddress.getLoopbackAddress());
        sockets.add(frozen);
        String address = "127.0.0.1:" + frozen.getLocalPort();
        try (Nginx nginx = Nginx.start(
                dir,
                List.of(gateway(answering(201, "applied")), address),
                "access_log off;",
                text -> text.replace("read_timeout 32s", "read_timeout 1h")
                        .replace("fail_timeout=1s", "fail_timeout=1h"))) {
            Eventually.until("a probe to time out", () -> {
                leaveAtOnce(nginx.url());
                return contentOf(dir.resolve("nginx.out").toFile()).contains("upstream timed out");
            });

            for (int key = 0; key < KEYS; key++) {
                assertThat(outcomes(nginx.url(), "k" + key)).containsExactly("applied");
            }
        }
    }

    @Test
    void noRoundFollowsTheLongestDeadline() throws Exception {
        var frozen = new ServerSocket(0, 4 * KEYS, InetAddress.getLoopbackAddress());
        sockets.add(frozen);
        String address = "127.0.0.1:" + frozen.getLocalPort();
        try (Nginx nginx = Nginx.start(
                dir,
                List.of(gateway(answering(201, "applied")), address),
                "log_format tries $upstream_addr; access_log tries.log tries;",
                text -> text.replace("read_timeout 32s", "read_timeout 5s")
                        .replace("connect_timeout 500ms", "connect_timeout 5s")
                        .replace("~^[12]?[0-9][.]", "~^[0-3][.]")
                        .replace("mirror /.probe;", "")
                        .replace("fail_timeout=1s", "fail_timeout=1h"))) {
            for (int i = 0; i < KEYS; i++) {
                leaveAtOnce(nginx.url());
            }

            for (int i = 0; i < KEYS; i++) {
                assertThat(roundsOfRequest(i)).hasSize(1);
            }
            assertThat(Files.readAllLines(dir.resolve("tries.log"))).contains(address);
        }
    }

    @Test
    void aGatewayThatIsFoundUnfitLosesItsShareUnlessAllAre() throws Exception {
        Set<String> unfit = ConcurrentHashMap.newKeySet();
        var probes = new CopyOnWriteArrayList<String>();
        List<String> gateways = new ArrayList<>();
        for (String name : List.of("one", "two", "three")) {
            gateways.add(gateway(answering(201, name), probe -> {
                boolean fails = unfit.contains(name);
                answering(fails ? 503 : 200, name).handle(probe);
                probes.add(probe.getRequestMethod() + " " + probe.getRequestURI() + (fails ? " " + name : ""));
            }));
        }
        try (Nginx nginx = Nginx.start(
                dir, gateways, "access_log off;", text -> text.replace("fail_timeout=1s", "fail_timeout=1h"))) {
            unfit.add("two");
            callUntil(nginx.url(), () -> probes.contains("GET /fitz two"));
            assertThat(servers(nginx.url())).containsExactlyInAnyOrder("one", "three");

            unfit.addAll(List.of("one", "three"));
            callUntil(nginx.url(), () -> probes.containsAll(List.of("GET /fitz one", "GET /fitz three")));
            assertThat(servers(nginx.url())).containsExactlyInAnyOrder("one", "two", "three");
        }
    }

    /** nginx treats a probe as it would the request that it follows. */
    @Test
    void aGatewayThatIsFoundUnfitLosesItsShareOfTrafficThatHasOnlyWrites() throws Exception {
        var probed = new AtomicBoolean();
        String unfit = gateway(answering(201, "unfit"), probe -> {
            answering(503, "unfit").handle(probe);
            probed.set(true);
        });
        try (Nginx nginx = Nginx.start(
                dir,
                List.of(gateway(answering(201, "fit")), unfit),
                "access_log off;",
                text -> text.replace("fail_timeout=1s", "fail_timeout=1h"))) {
            for (int round = 0; round < KEYS && !probed.get(); round++) {
                servers(nginx.url());
            }
            // nginx may have yet to read that answer.
            servers(nginx.url());

            assertThat(servers(nginx.url())).containsExactly("fit");
        }
    }

    private void callUntil(URI balancer, BooleanSupplier done) {
        Eventually.until("a probe", () -> {
            leaveAtOnce(balancer);
            return done.getAsBoolean();
        });
    }

    private Set<String> servers(URI balancer) throws IOException, InterruptedException {
        Set<String> seen = new HashSet<>();
        for (int key = 0; key < 2 * KEYS; key++) {
            seen.addAll(outcomes(balancer, "k" + key));
        }
        return seen;
    }

    private static void leaveAtOnce(URI balancer) {
        try (Socket hurried = new Socket(balancer.getHost(), balancer.getPort())) {
            hurried.getOutputStream().write("GET /v1/orders?limit=1 HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void anIdleConnectionToAGatewayIsSoonClosed() throws Exception {
        try (var gateway = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Nginx nginx = Nginx.start(dir, List.of("127.0.0.1:" + gateway.getLocalPort()))) {
            var answer =
                    http.sendAsync(HttpRequest.newBuilder(nginx.url()).build(), HttpResponse.BodyHandlers.discarding());
            try (Socket kept = gateway.accept()) {
                kept.setSoTimeout(30_000);
                // nginx takes an answer that comes before it has asked, and then never asks.
                assertThat(firstLineOfHead(kept)).isEqualTo("GET / HTTP/1.1");
                kept.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));

                assertThat(answer.get().statusCode()).isEqualTo(200);
                assertThat(kept.getInputStream().readAllBytes()).isEmpty();
            }
        }
    }

    @Test
    void aCallerWhoReconnectsIsNotTiedToOneGatewayAndOneWhoStaysIs() throws Exception {
        List<String> gateways = List.of(gateway(answering(201, "applied")), gateway(answering(429, "refused")));
        try (Nginx nginx = Nginx.start(dir, gateways)) {
            Set<String> reconnecting = new HashSet<>();
            Set<String> staying = new HashSet<>();
            try (Socket kept = new Socket(nginx.url().getHost(), nginx.url().getPort())) {
                for (int attempt = 0; attempt < KEYS; attempt++) {
                    staying.add(statusLine(kept));
                    try (Socket fresh =
                            new Socket(nginx.url().getHost(), nginx.url().getPort())) {
                        reconnecting.add(statusLine(fresh));
                    }
                }
            }

            assertThat(reconnecting).hasSize(2);
            assertThat(staying).hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "..%2F..%2F..%2Fx, 1, 1, 400, malformed_request",
        "..%2F..%2F.unreadable?, 1, 1, 400, malformed_request",
        "x, 9000, 1, 414, target_too_long",
        "x, 1, 9000, 431, headers_too_large"
    })
    void whatNginxItselfRefusesIsAProblemDocument(String key, int times, int headerBytes, int status, String code)
            throws Exception {
        try (Nginx nginx = Nginx.start(dir, List.of(gateway(answering(200, "applied"))))) {
            HttpResponse<String> answer = http.send(
                    HttpRequest.newBuilder(nginx.url().resolve("/v1/keys/" + key.repeat(times) + "/close"))
                            .header("X-Padding", "p".repeat(headerBytes))
                            .POST(HttpRequest.BodyPublishers.noBody())
                            .build(),
                    HttpResponse.BodyHandlers.ofString());

            assertThat(answer.statusCode()).isEqualTo(status);
            assertThat(answer.headers().allValues("Content-Type")).containsExactly("application/problem+json");
            assertThat(answer.headers().allValues("Outcome")).containsExactly("refused");
            assertThat(answer.headers().allValues("X-Request-Id")).hasSize(1);
            JsonNode problem = new ObjectMapper().readTree(answer.body());
            assertThat(problem.path("code").asText()).isEqualTo(code);
            assertThat(problem.path("status").asInt()).isEqualTo(status);
            assertThat(problem.path("detail").asText()).isNotEmpty();
        }
    }

    @Test
    void aBodyThatIsTooLargeGetsItsProblemOverHttp2Too() throws Exception {
        try (Nginx nginx = Nginx.start(
                dir,
                List.of(gateway(answering(200, "applied"))),
                "access_log off;",
                text -> text.replaceFirst("(listen \\S+);", "$1 http2;"))) {
            FullHttpResponse answer = Http2Head.send(nginx.url(), 2_000_000);

            assertThat(answer.status().code()).isEqualTo(413);
            assertThat(answer.headers().get("Outcome")).isEqualTo("refused");
            assertThat(answer.content().toString(UTF_8)).contains("\"code\":\"body_too_large\"");
            answer.release();
        }
    }

    @Test
    void whatNginxCannotServeOrStoreHasAnOutcomeToo() throws Exception {
        try (Nginx nginx = Nginx.start(dir, List.of(gateway(answering(200, "applied"))))) {
            Folders.delete(dir.resolve("body"));
            Files.createFile(dir.resolve("body"));
            HttpRequest.Builder request =
                    HttpRequest.newBuilder(nginx.url().resolve("/v1/checkouts")).header("X-Request-Id", "mine");

            HttpResponse<Void> trace = http.send(
                    request.method("TRACE", HttpRequest.BodyPublishers.noBody()).build(),
                    HttpResponse.BodyHandlers.discarding());
            HttpResponse<Void> large = http.send(
                    request.POST(HttpRequest.BodyPublishers.ofString("b".repeat(30_000)))
                            .build(),
                    HttpResponse.BodyHandlers.discarding());

            assertThat(List.of(trace, large))
                    .flatMap(answer -> answer.headers().allValues("X-Request-Id"))
                    .containsExactly("mine", "mine");
            assertThat(trace.statusCode()).isEqualTo(405);
            assertThat(trace.headers().allValues("Outcome")).containsExactly("refused");
            assertThat(large.statusCode()).isEqualTo(503);
            assertThat(large.headers().allValues("Outcome")).containsExactly("unknown");
        }
    }

    /** Every request then fares as one does that is the first to meet a failure. */
    private static String shunningNone(String shipped) {
        return shipped.replace("fail_timeout=1s", "max_fails=0");
    }

    private static String statusLine(Socket socket) throws IOException {
        socket.getOutputStream().write("HEAD /v1/keys/k HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(UTF_8));
        return firstLineOfHead(socket);
    }

    /** Reads the whole of a message that has no body. */
    private static String firstLineOfHead(Socket socket) throws IOException {
        List<String> head = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
        return head.getFirst();
    }

    private List<String> outcomes(URI balancer, String key) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(balancer.resolve("/v1/checkouts"))
                .header("Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        return http.send(request, HttpResponse.BodyHandlers.discarding())
                .headers()
                .allValues("Outcome");
    }

    private static HttpHandler answering(int status, String outcome) {
        return exchange -> {
            exchange.getResponseHeaders().add("Outcome", outcome);
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        };
    }

    private String gateway(HttpHandler handler) throws IOException {
        return gateway(handler, answering(200, "fit"));
    }

    private String gateway(HttpHandler handler, HttpHandler probes) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.createContext("/fitz", probes);
        servers.add(server);
        server.start();
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private static double sumOf(String spentSeconds) {
        return Stream.of(spentSeconds.split("\\+", -1))
                .mapToDouble(Double::parseDouble)
                .sum();
    }

    /** The addresses that nginx tried in each round, with commas between. */
    private List<String> roundsOfRequest(int number) throws IOException {
        Path log = dir.resolve("tries.log");
        Eventually.until("the log", () -> contentOf(log.toFile()).lines().count() > number);
        return List.of(Files.readAllLines(log).get(number).split(" : ", -1));
    }

    private String silent() throws IOException {
        SilentMachine machine = SilentMachine.start();
        sockets.add(machine);
        return machine.address();
    }

    /** A port that this test holds, so that nobody else can listen on all its addresses. */
    private String dead(int host) {
        return "127.0.0." + host + ":" + servers.getFirst().getAddress().getPort();
    }
}
