package dev.tallowpay.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.TestGateway;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UpgradeTest {
    /** What curl 7.88 can take along with the 101. */
    private static final int CURL_BUFFER_BYTES = 32_768;

    /** What java.net.http can take along with the 101. It may lose what it reads into a second buffer. */
    private static final int JDK_BUFFER_BYTES = 16_384;

    @AutoClose
    private final TestGateway gateway = new TestGateway(new HeldEdge());

    @Test
    void littleFollowsThe101UntilTheCallerHasSwitched() throws IOException {
        try (Socket socket = gateway.socket()) {
            String request = """
                    GET /openapi.json HTTP/1.1\r
                    Host: shop\r
                    Connection: Upgrade, HTTP2-Settings\r
                    Upgrade: h2c\r
                    HTTP2-Settings: AAMAAABk\r
                    \r
                    """;
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            var received = new ByteArrayOutputStream();
            received.write(socket.getInputStream().readNBytes(1_000));
            socket.setSoTimeout(500);

            assertThatThrownBy(() -> socket.getInputStream().transferTo(received))
                    .isInstanceOf(SocketTimeoutException.class);
            assertThat(received.toString(US_ASCII)).startsWith("HTTP/1.1 101");
            assertThat(received.size()).isLessThan(JDK_BUFFER_BYTES);
        }
    }

    @Test
    void aRequestThatCameThroughABalancerStaysInHttp1() throws IOException, InterruptedException {
        URI document = URI.create("http://127.0.0.1:" + gateway.address().getPort() + "/openapi.json");
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<Void> response = client.send(
                    HttpRequest.newBuilder(document)
                            .header("X-Forwarded-For", "127.0.0.9")
                            .build(),
                    HttpResponse.BodyHandlers.discarding());

            assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_1_1);
        }
    }

    @Test
    void theRestFollowsOnceItHas() throws IOException, InterruptedException {
        URI document = URI.create("http://127.0.0.1:" + gateway.address().getPort() + "/openapi.json");
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<byte[]> response =
                    client.send(HttpRequest.newBuilder(document).build(), HttpResponse.BodyHandlers.ofByteArray());

            assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
            assertThat(response.body()).hasSizeGreaterThan(CURL_BUFFER_BYTES);
        }
    }
}
