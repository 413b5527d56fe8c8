package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http1Wire;
import dev.tallowpay.gateway.kit.TestGateway;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What RFCs 9110 and 9112 require of a server. In the cases, a bar stands for the end of a line. */
class Http1RulesTest {
    private static final String GET = "GET /openapi.json HTTP/1.1|";
    private static final String HOSTED = GET + "Host: a|";

    @AutoClose
    private static final TestGateway GATEWAY = new TestGateway(new HeldEdge());

    @AutoClose
    private final Http1Wire wire = new Http1Wire(GATEWAY.socket());

    Http1RulesTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                GET + "|",
                HOSTED + "Host: a||",
                GET + "Host: a b||",
                GET + "Host: user@a||",
                GET + "Host: a:http||",
                GET + "Host : a||",
                GET + " Host: a||",
                HOSTED + "X: a\rb||",
                HOSTED + "X: a\0b||",
                HOSTED + ": a||",
                HOSTED + "No colon||",
                HOSTED + "Content-Length: +1||x",
                HOSTED + "Content-Length: 1, 2||xx",
                HOSTED + "Content-Length: 99999999999999999999||",
                HOSTED + "Content-Length: 5|Transfer-Encoding: chunked||0||",
                HOSTED + "Transfer-Encoding: gzip||",
                HOSTED + "Transfer-Encoding: chunked, gzip||0||",
                HOSTED + "Transfer-Encoding: gzip, chunked||0||",
                HOSTED + "Transfer-Encoding: chunked|Transfer-Encoding: chunked||0||",
                HOSTED + "Transfer-Encoding: chunked||ffffffffffffffff1|x|0||",
                HOSTED + "Transfer-Encoding: chunked||1|xy|0||",
                "GET /openapi.json HTTP/1.0|Connection: keep-alive|Transfer-Encoding: chunked||0||",
                "GET /openapi.json HTTP/3.0|Host: a||",
                "GET /open api.json HTTP/1.1|Host: a||"
            })
    void refusesAndCloses(String request) throws IOException {
        Answer answer = send(request + HOSTED + "|");

        assertThat(answer.code()).isEqualTo("malformed_request");
        assertThat(answer.headers()).containsEntry("connection", "close");
        assertThat(wire.readUnlessAbandoned()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "|" + HOSTED + "|",
                GET + "Host:||",
                GET + "hOST:\t[::1]:80 ||",
                HOSTED + "X: folded| line||",
                HOSTED + "If-None-Match: \"a\"|If-None-Match: \"b\"|Range: bytes=0-1||",
                HOSTED + "Transfer-Encoding: Chunked||1;name=value|x|0|Host: trailer||",
                "GET HTTP://other/openapi.json HTTP/1.1|Host: a||",
                "GET /openapi.json HTTP/1.2|Host: a||",
                "GET /openapi.json HTTP/1.0||",
                "GET /openapi.json HTTP/1.0|Expect: 100-continue|Content-Length: 1||x",
                "GET /openapi.json HTTP/1.0|Connection: keep-alive, upgrade|Upgrade: h2c|HTTP2-Settings: ||"
            })
    void serves(String request) throws IOException {
        Answer answer = send(request);

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.headers()).containsKey("date");
    }

    @Test
    void hangsUpOnAnotherProtocol() throws IOException {
        wire.write("GET /openapi.json RTSP/1.0\r\nHost: a\r\n\r\n");

        assertThat(wire.readUnlessAbandoned()).isEmpty();
    }

    @Test
    void anAbsoluteTargetNeedsAHost() throws IOException {
        assertThat(send("GET http:///openapi.json HTTP/1.1|Host: a||").status()).isEqualTo(404);
    }

    @Test
    void aTargetBeyondEveryLimitGets414() throws IOException {
        assertThat(wire.call(Call.of("GET", "/" + "p".repeat(40_000))).status()).isEqualTo(414);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40_000})
    void aWriteWhoseRequestLineCannotBeReadIsToldThatItWasRefused(int padding) throws IOException {
        Answer answer = send("POST /v1/check outs" + "p".repeat(padding) + " HTTP/1.1|Host: a||");

        assertThat(answer.status()).isEqualTo(padding == 0 ? 400 : 414);
        assertThat(answer.headers()).containsEntry("outcome", "refused");
    }

    @Test
    void namesTheMethodsAndTheSchemeThatItTakes() throws IOException {
        assertThat(wire.call(Call.of("POST", "/v1/account")).headers()).containsEntry("allow", "GET, HEAD");
        assertThat(wire.call(Call.of("GET", "/v1/account")).headers()).containsEntry("www-authenticate", "Bearer");
    }

    @Test
    void theAnswerToHeadHasNoBody() throws IOException {
        wire.write("HEAD /openapi.json HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n");

        Answer answer = wire.read();

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.body()).isEmpty();
    }

    private Answer send(String request) throws IOException {
        wire.write(request.replace("|", "\r\n"));
        return wire.read();
    }
}
