package dev.tallowpay.adapters.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SilentNetworkTest {
    private static final Duration BRIEF = Duration.ofMillis(200);
    private static final Duration AMPLE = Duration.ofSeconds(30);

    @Test
    void aDialThatTimesOutHasExpiredOnlyAtTheDeadline() throws Exception {
        try (var full = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            while (takesConnection(full)) {}
            URI uri = URI.create("http://127.0.0.1:" + full.getLocalPort());

            assertThat(troubleOf(guard(HttpClient.newBuilder().connectTimeout(BRIEF)), uri, AMPLE))
                    .isEqualTo(Trouble.UNAVAILABLE);
            assertThat(troubleOf(guard(HttpClient.newBuilder().connectTimeout(AMPLE)), uri, BRIEF))
                    .isEqualTo(Trouble.EXPIRED);
            assertThat(troubleOf(guard(HttpClient.newBuilder()), uri, BRIEF)).isEqualTo(Trouble.EXPIRED);
        }
    }

    @Test
    void timeoutsDoNotChangeTheProtocol() throws Exception {
        assertThat(statusesFromAForgetfulPeer(guard(HttpClient.newBuilder()), BRIEF))
                .containsOnly(200);
    }

    @Test
    void callsLeaveEachConnectionThatHasGoneSilent() throws Exception {
        assertThat(statusesFromAForgetfulPeer(guard(HttpClient.newBuilder()), AMPLE))
                .startsWith(200, 200, 200);
    }

    /** Expected to fail: see journal/bugs/public-guarded-client-keeps-dead-connection.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aClientThatWasWrappedReadyBuiltStillStays() throws Exception {
        GuardedHttpClient.turnOffHiddenRetries();

        assertThat(statusesFromAForgetfulPeer(GuardedHttpClient.wrap(HttpClient.newHttpClient()), BRIEF))
                .as("this known issue seems cured: expect more answers")
                .containsExactly(200);
    }

    /** Every fourth call follows three silent ones, and so may have to dial. */
    private static List<Integer> statusesFromAForgetfulPeer(HttpClient http, Duration ofEveryFourth) throws Exception {
        try (var peer = new ForgetfulPeer()) {
            HttpRequest.Builder get = HttpRequest.newBuilder(peer.uri());
            List<Integer> statuses = new ArrayList<>();
            statuses.add(http.send(get.build(), BodyHandlers.discarding()).statusCode());
            for (int i = 0; i < 10; i++) {
                try {
                    statuses.add(http.send(
                                    get.timeout(i % 4 == 3 ? ofEveryFourth : BRIEF)
                                            .build(),
                                    BodyHandlers.discarding())
                            .statusCode());
                } catch (UnansweredException silent) {
                    // Such a call has no status.
                }
            }
            return statuses;
        }
    }

    /** The process reads its host names from a pipe that nobody writes to. No interrupt ends that, as none ends a lookup. */
    @Test
    void aLookupThatHangsEndsAtTheDeadline(@TempDir Path folder) throws Exception {
        String hosts = folder.resolve("hosts").toString();
        assertThat(new ProcessBuilder("mkfifo", hosts).start().waitFor()).isZero();
        Process caller = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-Djdk.net.hosts.file=" + hosts,
                        "-cp",
                        System.getProperty("java.class.path"),
                        CallByName.class.getName())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(caller.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(new String(caller.getInputStream().readAllBytes(), UTF_8))
                    .contains("EXPIRED");
        } finally {
            caller.destroyForcibly();
        }
    }

    static final class CallByName {
        private CallByName() {}

        public static void main(String[] args) throws Exception {
            System.out.println(
                    troubleOf(guard(HttpClient.newBuilder()), URI.create("http://stock.test"), Duration.ofSeconds(2)));
        }
    }

    private static boolean takesConnection(ServerSocket listener) throws IOException {
        try (var socket = new Socket()) {
            socket.connect(listener.getLocalSocketAddress(), 500);
            return true;
        } catch (SocketTimeoutException full) {
            return false;
        }
    }

    private static HttpClient guard(HttpClient.Builder builder) {
        GuardedHttpClient.turnOffHiddenRetries();
        return GuardedHttpClient.wrap(builder);
    }

    private static @Nullable Trouble troubleOf(HttpClient http, URI uri, Duration timeout) throws Exception {
        try {
            http.send(HttpRequest.newBuilder(uri).timeout(timeout).build(), BodyHandlers.discarding());
            return null;
        } catch (UnansweredException unanswered) {
            return unanswered.trouble();
        }
    }
}
