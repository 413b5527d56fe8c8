package dev.tallowpay.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Hmac;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests as stock tools really send them, to a cluster of real processes. */
@SuppressWarnings("NullAway.Init") // Set before the first test.
class HttpEdgeTest {
    private static final String BODY = """
            {"merchant":"m","items":[{"sku":"a","quantity":1}],"expected_total":7}""";
    private static final String HTTP_1 = "--http1.1";
    private static final String HTTP_2 = "--http2-prior-knowledge";
    private static final long OPENING_CREDIT = 100_000_000;

    private static TestCluster cluster;

    @BeforeAll
    static void up(@TempDir Path dir) {
        Shell.require("curl");
        cluster = TestCluster.up(dir, "tiny");
        cluster.write("merchant:m", "PUT /v1/products/a", "price", "{\"price\":7}");
        cluster.write("shopper:first", "POST /v1/checkouts", "first", BODY);
    }

    @AfterAll
    static void down() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void aPaddedKeyPaysOnceWhicheverProtocolComesFirst() {
        assertThat(pay("shopper:ann", HTTP_1, "order-7 ")).isEqualTo("201");
        assertThat(pay("shopper:ann", HTTP_2, "order-7 ")).isEqualTo("201 true");
        assertThat(pay("shopper:ann", HTTP_2, "order-8 ")).isEqualTo("201");
        assertThat(pay("shopper:ann", HTTP_1, "order-8 ")).isEqualTo("201 true");

        assertThat(cluster.balance("shopper:ann")).isEqualTo(OPENING_CREDIT - 14);
        assertThat(close("shopper:ann", "order-8").body().path("state").asText())
                .isEqualTo("applied");
        assertThat(close("shopper:ann", "order-8%20").status()).isEqualTo(400);
    }

    /** In quotes, the key is stored just as 0.3.0 stored a padded one that came over HTTP/2. */
    @Test
    void aKeyThatWasStoredWithItsPaddingStillReplays() {
        assertThat(pay("shopper:bob", HTTP_2, "\"order-7 \"")).isEqualTo("201");

        assertThat(pay("shopper:bob", HTTP_2, "order-7 ")).isEqualTo("201 true");
        assertThat(cluster.balance("shopper:bob")).isEqualTo(OPENING_CREDIT - 7);
        assertThat(close("shopper:bob", "%22order-7%20%22").body().path("state").asText())
                .isEqualTo("applied");
    }

    @Test
    void aTokenForAnotherServiceIsRefused() throws IOException {
        assertThat(curl(tokenFor("tallowpay"), "/v1/account")).isEqualTo("200");
        assertThat(curl(tokenFor("mail"), "/v1/account")).isEqualTo("401");
    }

    @Test
    void aRequestWithoutAHostIsRefused() {
        assertThat(curl(token("shopper:ann"), "/v1/account", HTTP_1, "-H", "Host:"))
                .isEqualTo("400");
    }

    /** It judges single attempts, which a pause of any node may refuse, so it needs a drill's cores. */
    @Tag("drill")
    @Test
    void anIdleGatewayServesCheckoutsWhoseBodiesFollowTheirHeadersLate() throws Exception {
        List<Future<String>> answers = new ArrayList<>();
        try (ExecutorService callers = Executors.newCachedThreadPool()) {
            for (int i = 0; i < 150; i++) {
                String token = token("shopper:slow" + i);
                answers.add(callers.submit(() -> paySlowly(token)));
                Thread.sleep(20);
            }
        }

        assertThat(answers).map(Future::resultNow).containsOnly("HTTP/1.1 201");
    }

    private static String paySlowly(String token) throws IOException, InterruptedException {
        URI url = cluster.gateway(0).url();
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.setTcpNoDelay(true);
            String head = "POST /v1/checkouts HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + token
                    + "\r\nIdempotency-Key: k\r\nDeadline-Ms: 10000\r\nContent-Length: " + BODY.length() + "\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(US_ASCII));
            Thread.sleep(200);
            socket.getOutputStream().write(BODY.getBytes(US_ASCII));
            return new String(socket.getInputStream().readNBytes("HTTP/1.1 201".length()), US_ASCII);
        }
    }

    /** The status, and "true" after it for a replay. */
    private static String pay(String subject, String protocol, String key) {
        return curl(token(subject), "/v1/checkouts", protocol, "-H", "Idempotency-Key: " + key, "-d", BODY);
    }

    private static TestCluster.Answer close(String subject, String key) {
        return cluster.write(subject, "POST /v1/keys/" + key + "/close", "", "");
    }

    private static String curl(String token, String path, String... options) {
        Stream<String> always = Stream.of(
                "curl",
                "-s",
                "--noproxy",
                "*",
                "-o",
                "/dev/null",
                "-w",
                "%{http_code} %header{idempotent-replayed}",
                "-H",
                "Authorization: Bearer " + token,
                "-H",
                "Deadline-Ms: 10000",
                cluster.gateway(0).url() + path);
        return Shell.run(Stream.concat(always, Stream.of(options)).toArray()).ok();
    }

    private static String token(String subject) {
        return cluster.control().token(subject, Duration.ofHours(1));
    }

    private static String tokenFor(String audience) throws IOException {
        Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
        String claims = "{\"sub\":\"shopper:ann\",\"exp\":9999999999,\"aud\":\"" + audience + "\"}";
        String signed = base64.encodeToString("{\"alg\":\"HS256\"}".getBytes(US_ASCII)) + "."
                + base64.encodeToString(claims.getBytes(US_ASCII));
        byte[] key = Files.readAllBytes(cluster.control().dir().resolve("token.key"));
        return signed + "." + base64.encodeToString(Hmac.sha256(key).doFinal(signed.getBytes(US_ASCII)));
    }
}
