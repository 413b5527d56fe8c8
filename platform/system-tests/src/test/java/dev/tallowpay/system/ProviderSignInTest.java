package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.sun.net.httpserver.HttpServer;
import dev.tallowpay.client.ClientSettings;
import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.TallowpayClient;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.gateway.auth.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** The steps of docs/sign-in.md, on real processes. */
class ProviderSignInTest extends CommandTest {
    private static final String SHAPE = "gateway: 1\npricing: 1\nledger: 1\nstore: 3\n";
    private static final String SHOP = "https://shop.example";

    @Test
    void aProviderThatIsAddedToARunningClusterServesAndOutlivesARestartAndARestore() throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).keyID("k").generate();
        HttpServer provider = publish(key);
        Path d = dir.resolve("d");
        Path file = Files.writeString(dir.resolve("t.yaml"), SHAPE);
        String first = token(key, 3_600);
        try (TestCluster cluster = TestCluster.up(d, file.toString())) {
            Files.writeString(file, SHAPE + issuers(provider) + "cors_origins: [%s]".formatted(SHOP));
            tallowpay("apply", "--dir", d, "--topology", file).ok();
            URI gateway = cluster.gateway(0).url();
            Eventually.until("the issuer to be accepted", () -> status(gateway, first) == 200);
            var token = new AtomicReference<>(first);
            var client = new TallowpayClient(ClientSettings.of(List.of(gateway), token::get));
            String id = client.accountId().send().orElseThrow().id();
            cluster.write("operator:o", "POST /v1/top-ups", "t", "{\"shopper\": \"" + id + "\", \"amount\": 500}");
            cluster.write("merchant:m1", "PUT /v1/products/a", "p", "{\"price\": 100}");

            provider.stop(0);
            restartGateway(d);
            var payment = client.checkout(new Basket("m1", List.of(new Item("a", 1))), 100);
            token.set(token(key, -1));
            assertThat(payment.send().problem().orElseThrow().code()).isEqualTo("expired_token");
            token.set(token(key, 7_200));
            assertThat(payment.send().outcome()).isEqualTo(Outcome.APPLIED);
            assertThat(client.account().send().orElseThrow().balance()).isEqualTo(400);

            try (Nginx nginx = Nginx.start(dir, List.of(gateway.getAuthority()))) {
                assertThat(allowedOrigins(nginx.url(), "OPTIONS")).containsExactly(SHOP);
                assertThat(allowedOrigins(nginx.url(), "POST")).containsExactly(SHOP);
            }
            tallowpay("backup", "--dir", d, "--out", dir.resolve("b")).ok();
            assertThat(tallowpay("restore", "--from", dir.resolve("b"), "--dir", dir.resolve("r"))
                            .ok())
                    .contains("left out", "{\"issuer\":\"login\",")
                    .doesNotContain("It accepts");
            assertThat(Cluster.open(dir.resolve("r")).topology().access())
                    .isEqualTo(new Access(List.of(), List.of(SHOP)));
            Path named = dir.resolve("named");
            tallowpay("init", "--dir", named, "--topology", file).ok();
            assertThat(tallowpay("restore", "--from", dir.resolve("b"), "--dir", named)
                            .ok())
                    .contains("It accepts the tokens of login for the audience shop, in the role shopper.")
                    .doesNotContain("left out");
            assertThat(Cluster.open(named).topology().access())
                    .isEqualTo(Cluster.open(d).topology().access());

            assertThat(status(gateway, first)).isEqualTo(200);
            tallowpay("apply", "--dir", d, "--topology", Files.writeString(file, SHAPE))
                    .ok();
            Eventually.until("the issuer to be refused", () -> status(gateway, first) == 401);
            assertThat(Cluster.open(d).view().getSpec().getIssuerRemovals()).isOne();
            assertThat(allowedOrigins(gateway, "POST")).isEmpty();
        } finally {
            provider.stop(0);
        }
    }

    @Test
    void aProvidersTokensCanBeRevokedOrReadOnly() throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).keyID("k").generate();
        HttpServer provider = publish(key);
        Path file = Files.writeString(dir.resolve("t.yaml"), SHAPE + issuers(provider));
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), file.toString())) {
            URI gateway = cluster.gateway(0).url();
            String undated = token(key, 3_600);
            String older = token(key, 3_600, Map.of("iat", Instant.now().getEpochSecond()));
            Eventually.until("the issuer to be accepted", () -> status(gateway, older) == 200);
            String id =
                    clientOf(gateway, undated).accountId().send().orElseThrow().id();

            clientOf(gateway, cluster.control().token("operator:o", Duration.ofHours(1)))
                    .revoke("shopper:" + id)
                    .send()
                    .orElseThrow();
            String newer = token(key, 3_600, Map.of("iat", Instant.now().getEpochSecond(), "scope", "read"));

            Eventually.until("the revocation to take hold", () -> status(gateway, older) == 401);
            assertThat(status(gateway, undated)).isEqualTo(401);
            var reader = clientOf(gateway, newer);
            assertThat(reader.account().send().outcome()).isEqualTo(Outcome.APPLIED);
            assertThat(reader.payout("o", 1, "").send().problem().orElseThrow().code())
                    .isEqualTo("forbidden");
        } finally {
            provider.stop(0);
        }
    }

    @Test
    void aTrustStoreThatCannotBeReadCostsOnlyTheProvidersTokens() throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).keyID("k").generate();
        HttpServer provider = publish(key);
        String gateways = "gateway: {nodes: 1, jvm_flags: [\"-Djavax.net.ssl.trustStore=%s\"]}"
                .formatted(Files.writeString(dir.resolve("trust"), "not a key store"));
        Path file = Files.writeString(dir.resolve("t.yaml"), SHAPE.replace("gateway: 1", gateways) + issuers(provider));
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), file.toString())) {
            assertThat(status(cluster.gateway(0).url(), token(key, 3_600))).isEqualTo(503);
            assertThat(cluster.balance("shopper:ada")).isZero();
        } finally {
            provider.stop(0);
        }
    }

    /** A gateway that wakes reads what has waited for it before it hears of the removal. */
    @Test
    void aGatewayThatWasFrozenWhileAnIssuerWasRemovedServesNoneOfItsTokens() throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).keyID("k").generate();
        HttpServer provider = publish(key);
        Path d = dir.resolve("d");
        Path file = Files.writeString(dir.resolve("t.yaml"), SHAPE + issuers(provider));
        String token = token(key, 3_600);
        try (TestCluster cluster = TestCluster.up(d, file.toString())) {
            URI gateway = cluster.gateway(0).url();
            Eventually.until("the issuer to be accepted", () -> status(gateway, token) == 200);
            var pid = cluster.control().pid(cluster.gateway(0));

            try (Socket socket = new Socket(InetAddress.ofLiteral(gateway.getHost()), gateway.getPort())) {
                try (var _ = Freeze.of(cluster.control(), "gateway-0")) {
                    tallowpay("apply", "--dir", d, "--topology", Files.writeString(file, SHAPE))
                            .ok();
                    String read = "GET /v1/account HTTP/1.0\r\nAuthorization: Bearer " + token
                            + "\r\nDeadline-Ms: 30000\r\n\r\n";
                    socket.getOutputStream().write(read.getBytes(UTF_8));
                }
                assertThat(answerOn(socket)).doesNotContain("balance");
            }
            Eventually.until("the issuer to be refused", () -> status(gateway, token) == 401);
            assertThat(cluster.control().pid(cluster.gateway(0))).isEqualTo(pid);
        } finally {
            provider.stop(0);
        }
    }

    @Test
    void anIssuerThatIsRemovedFromAStoppedClusterIsRefusedBeforeTheEditIsApplied() throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).keyID("k").generate();
        HttpServer provider = publish(key);
        Path d = dir.resolve("d");
        Path file = Files.writeString(dir.resolve("t.yaml"), SHAPE + issuers(provider));
        String token = token(key, 3_600);
        try (TestCluster cluster = TestCluster.up(d, file.toString())) {
            URI gateway = cluster.gateway(0).url();
            cluster.control().killAll();
            Files.writeString(d.resolve("topology.yaml"), SHAPE);
            tallowpay("init", "--dir", d).ok();
            Cluster edited = Cluster.open(d);
            new Startup(edited).start(edited.localDaemons());

            Eventually.until("the issuer to be refused", () -> refuses(gateway, token));

            tallowpay("apply", "--dir", d, "--topology", file).ok();
            Eventually.until("the issuer to be accepted again", () -> status(gateway, token) == 200);
        } finally {
            provider.stop(0);
        }
    }

    private static TallowpayClient clientOf(URI gateway, String token) {
        return new TallowpayClient(ClientSettings.of(List.of(gateway), () -> token));
    }

    private static boolean refuses(URI gateway, String token) {
        try {
            return status(gateway, token) == 401;
        } catch (CompletionException notListeningYet) {
            return false;
        }
    }

    /** After a pause, a request may end without one. */
    private static String answerOn(Socket socket) throws IOException {
        try {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (SocketException reset) {
            return "";
        }
    }

    private static String issuers(HttpServer provider) {
        return """
                issuers: [{issuer: login, jwks_url: "http://127.0.0.1:%s/", audience: shop, role: shopper}]
                """.formatted(provider.getAddress().getPort());
    }

    private static int status(URI gateway, String token) {
        HttpRequest read = HttpRequest.newBuilder(gateway.resolve("/v1/account"))
                .headers("Authorization", "Bearer " + token, "Deadline-Ms", "30000")
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.sendAsync(read, HttpResponse.BodyHandlers.discarding())
                    .join()
                    .statusCode();
        }
    }

    private static void restartGateway(Path cluster) {
        tallowpay("stop", "--dir", cluster, "gateway-0").ok();
        tallowpay("up", "--dir", cluster).ok();
    }

    private static List<String> allowedOrigins(URI base, String method) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(base.resolve("/v1/checkouts"))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Origin", SHOP)
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.discarding())
                    .headers()
                    .allValues("Access-Control-Allow-Origin");
        }
    }

    private static HttpServer publish(ECKey key) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(new JWKSet(key).toString().getBytes(UTF_8));
            }
        });
        server.start();
        return server;
    }

    private static String token(ECKey key, long seconds) throws JOSEException {
        return token(key, seconds, Map.of());
    }

    private static String token(ECKey key, long seconds, Map<String, Object> more) throws JOSEException {
        long expiry = Instant.now().getEpochSecond() + seconds;
        Map<String, Object> claims = new HashMap<>(more);
        claims.putAll(Map.of("iss", "login", "aud", "shop", "sub", "zoë@example.com", "exp", expiry));
        JWSObject token = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(), new Payload(claims));
        token.sign(new ECDSASigner(key));
        return token.serialize();
    }
}
