package dev.tallowpay.adapters.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpClient.Redirect;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class RedirectTest {
    private final HttpClient http = guard();

    @ParameterizedTest
    @CsvSource({"false, 20", "true, 20", "false, 90", "true, 90"})
    void eachHopClaimsOnlyTheTimeThatIsLeft(boolean async, int ownTimeoutSeconds) throws Exception {
        List<Long> claimed = new CopyOnWriteArrayList<>();
        Request incoming = Request.of(Map.of("Deadline-Ms", "30000")::get, System.nanoTime());
        var stay = (Stay.Admitted) new Door(Position.INNER, Clock.SYSTEM).enter(incoming, 0);
        var binding = stay.errand().bind();
        try (binding;
                var peer = new Peer(slowlyRedirectingOnce(claimed))) {
            HttpRequest request = HttpRequest.newBuilder(peer.get().uri())
                    .timeout(Duration.ofSeconds(ownTimeoutSeconds))
                    .build();

            var response = async
                    ? http.sendAsync(request, BodyHandlers.discarding()).get()
                    : http.send(request, BodyHandlers.discarding());

            assertThat(response.uri()).hasPath("/new");
            assertThat(claimed.get(1)).isLessThan(claimed.get(0) - 90);
        }
    }

    /** Expected to fail: see journal/bugs/api-redirect-repeats-deadline.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aClientThatWasWrappedReadyBuiltStillRepeatsTheFirstClaim() throws Exception {
        List<Long> claimed = new CopyOnWriteArrayList<>();
        try (var peer = new Peer(slowlyRedirectingOnce(claimed))) {
            Process caller = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.httpclient.redirects.retrylimit=5",
                            "--class-path=" + System.getProperty("java.class.path"),
                            ReadyBuiltCaller.class.getName(),
                            peer.get().uri().toString())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(caller.getInputStream().readAllBytes(), UTF_8);

            assertThat(caller.waitFor()).as(output).isZero();
            assertThat(claimed)
                    .as("this known issue seems cured: expect the second hop to claim less")
                    .containsExactly(claimed.get(0), claimed.get(0));
        }
    }

    @ParameterizedTest
    @CsvSource({"302, POST, GET:", "302, PUT, PUT:text", "303, PUT, GET:", "307, POST, POST:text"})
    void anotherOriginGetsTheRequestWithoutItsCredentials(int status, String method, String arrived) throws Exception {
        List<String> seen = new CopyOnWriteArrayList<>();
        try (var second = new Peer(exchange -> {
                    seen.add(exchange.getRequestMethod() + ":"
                            + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                    seen.addAll(exchange.getRequestHeaders().keySet());
                    pointingTo("/", 200).handle(exchange);
                });
                var first = new Peer(pointingTo(second.get().uri().toString(), status))) {
            http.send(
                    HttpRequest.newBuilder(first.get().uri())
                            .headers("Authorization", "secret", "Cookie", "secret", "Accept", "text/plain")
                            .method(method, BodyPublishers.ofString("text"))
                            .build(),
                    BodyHandlers.discarding());

            assertThat(seen).contains(arrived, "Accept").doesNotContain("Authorization", "Cookie");
        }
    }

    @ParameterizedTest
    @CsvSource({"/again, 5", "not a url, 1", "ftp://127.0.0.1/, 1"})
    void aChainThatLeadsNowhereEndsWithItsLastResponse(String location, int requests) throws Exception {
        try (var peer = new Peer(pointingTo(location, 302))) {
            assertThat(http.send(peer.get(), BodyHandlers.ofString()).body()).isEmpty();
            assertThat(peer.requests).hasValue(requests);
        }
    }

    @Test
    void onlyThePolicyAlwaysLeavesTls() {
        HttpRequest secure =
                HttpRequest.newBuilder(URI.create("https://shop.test/")).build();
        HttpHeaders toPlain = HttpHeaders.of(Map.of("Location", List.of("http://shop.test/")), (name, value) -> true);

        assertThat(new Hop(secure, Redirect.NORMAL).next(302, toPlain)).isEmpty();
        assertThat(new Hop(secure, Redirect.ALWAYS).next(302, toPlain)).isPresent();
    }

    private static HttpHandler slowlyRedirectingOnce(List<Long> claimed) {
        return exchange -> {
            claimed.add(Long.valueOf(exchange.getRequestHeaders().getFirst("Deadline-Ms")));
            int status = new CompletableFuture<Integer>()
                    .completeOnTimeout(claimed.size() == 1 ? 302 : 200, 100, TimeUnit.MILLISECONDS)
                    .join();
            pointingTo("/new", status).handle(exchange);
        };
    }

    private static HttpHandler pointingTo(String location, int status) {
        return exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().add("Location", location);
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        };
    }

    private static HttpClient guard() {
        GuardedHttpClient.turnOffHiddenRetries();
        return GuardedHttpClient.wrap(HttpClient.newBuilder().followRedirects(Redirect.NORMAL));
    }

    /** Needs a process of its own, since the JDK follows no redirects where hidden retries are off. */
    static final class ReadyBuiltCaller {
        private ReadyBuiltCaller() {}

        public static void main(String[] args) throws Exception {
            HttpClient built =
                    HttpClient.newBuilder().followRedirects(Redirect.NORMAL).build();
            HttpRequest request = HttpRequest.newBuilder(URI.create(args[0]))
                    .timeout(Duration.ofSeconds(30))
                    .build();
            GuardedHttpClient.wrap(built).send(request, BodyHandlers.discarding());
        }
    }
}
