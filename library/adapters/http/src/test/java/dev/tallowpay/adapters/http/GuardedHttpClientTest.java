package dev.tallowpay.adapters.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class GuardedHttpClientTest {
    private final HttpClient http = GuardedHttpClient.wrap(HttpClient.newHttpClient());

    @BeforeAll
    static void decide() {
        GuardedHttpClient.turnOffHiddenRetries();
    }

    @Test
    void sendsAGetOnce() throws IOException {
        try (Peer peer = Peer.hangingUp()) {
            assertThatThrownBy(() -> http.send(peer.get(), BodyHandlers.discarding()))
                    .isInstanceOf(UnansweredException.class);
            assertThat(peer.requests).hasValue(1);
        }
    }

    /** Spring takes either for a sign that its own caller has gone, and answers 200. */
    @Test
    void aPeerThatHangsUpLeavesNoEndOfFileOrBrokenPipeAmongTheCauses() throws IOException {
        try (Peer peer = Peer.hangingUp()) {
            Throwable thrown = catchThrowable(() -> http.send(peer.get(), BodyHandlers.discarding()));

            assertThat(Stream.iterate(thrown, Objects::nonNull, Throwable::getCause))
                    .noneMatch(EOFException.class::isInstance);
            assertThat(thrown.getSuppressed()).hasSize(1);
        }
        var own = new UnansweredException(Trouble.UNAVAILABLE, "Broken pipe", new IOException("Broken pipe"));
        assertThat(own).rootCause().hasMessage("UNAVAILABLE");
    }

    @Test
    void chainedCallsCarryTheErrand() throws Exception {
        var seen = new CopyOnWriteArrayList<com.sun.net.httpserver.Headers>();
        try (var peer = new Peer(exchange -> {
            seen.add(exchange.getRequestHeaders());
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
        })) {
            var second = new CompletableFuture<CompletableFuture<HttpResponse<Void>>>();
            errand(Map.of("Attempt", "3", "Deadline-Ms", "30000"))
                    .run(() -> http.sendAsync(peer.get(), BodyHandlers.discarding())
                            .thenRun(() -> second.complete(http.sendAsync(peer.get(), BodyHandlers.discarding()))));
            second.get().get();
        }

        assertThat(seen).hasSize(2).allSatisfy(headers -> {
            assertThat(headers.getFirst("Attempt")).isEqualTo("2");
            assertThat(headers.getFirst("Began-Ms")).containsOnlyDigits();
            assertThat(Long.parseLong(headers.getFirst("Deadline-Ms"))).isBetween(1L, 29_999L);
        });
    }

    @Test
    void theErrandsDeadlineEndsACallAndForbidsTheNext() throws IOException {
        try (var silent = new Peer(exchange -> {})) {
            Errand errand = errand(Map.of("Deadline-Ms", "1000"));
            errand.run(() -> {
                assertThatThrownBy(() -> http.send(silent.get(), BodyHandlers.discarding()))
                        .isInstanceOfSatisfying(
                                UnansweredException.class,
                                e -> assertThat(e.trouble()).isEqualTo(Trouble.EXPIRED));
                while (!errand.timeLeft().orElseThrow().isZero()) {
                    Thread.onSpinWait();
                }
                assertThatThrownBy(() -> http.send(silent.get(), BodyHandlers.discarding()))
                        .hasMessageContaining("was not called");
            });
        }
    }

    @Test
    void aGuardedPeersRefusalIsThrownOnlyOnAnErrand() throws Exception {
        try (var peer = new Peer(exchange -> {
            exchange.getResponseHeaders().set("Retry-Share", "0.1");
            exchange.sendResponseHeaders(429, -1);
            exchange.close();
        })) {
            assertThat(http.send(peer.get(), BodyHandlers.discarding()).statusCode())
                    .isEqualTo(429);
            errand(Map.of())
                    .run(() -> assertThatThrownBy(() -> http.send(peer.get(), BodyHandlers.discarding()))
                            .isInstanceOf(UnansweredException.class)
                            .hasMessageEndingWith("replied 429"));
        }
    }

    @Test
    void theDeadlineEndsABodyThatStallsHoweverItIsRead() throws IOException {
        try (var peer = new Peer(exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write('a');
            exchange.getResponseBody().flush();
        })) {
            List<ThrowingCallable> reads = List.of(
                    () -> http.send(peer.get(), BodyHandlers.ofString()),
                    () -> http.sendAsync(peer.get(), BodyHandlers.discarding()).join(),
                    () -> http.send(peer.get(), BodyHandlers.ofInputStream())
                            .body()
                            .readAllBytes());
            for (ThrowingCallable read : reads) {
                errand(Map.of("Deadline-Ms", "500"))
                        .run(() -> assertThat(UnansweredException.troubleBehind(catchThrowable(read)))
                                .isEqualTo(Trouble.EXPIRED));
            }
        }
    }

    @Test
    void aBodyCutShortIsThePeersFaultAndOneThatCannotBeStoredIsNot(@TempDir Path folder) throws IOException {
        try (var cut = new Peer(exchange -> {
                    exchange.sendResponseHeaders(200, 2);
                    exchange.getResponseBody().write('a');
                    exchange.getResponseBody().flush();
                    // So that a stream has been handed out by then.
                    LockSupport.parkNanos(200_000_000);
                    throw new IOException("hanging up");
                });
                var whole = new Peer(exchange -> {
                    exchange.sendResponseHeaders(200, 1);
                    exchange.getResponseBody().write('a');
                    exchange.close();
                })) {
            assertThatThrownBy(() -> http.send(cut.get(), BodyHandlers.ofString()))
                    .isInstanceOf(UnansweredException.class);
            Throwable streamed = catchThrowable(() ->
                    http.send(cut.get(), BodyHandlers.ofInputStream()).body().readAllBytes());
            assertThat(UnansweredException.troubleBehind(streamed)).isEqualTo(Trouble.UNAVAILABLE);
            assertThatThrownBy(() -> http.send(whole.get(), BodyHandlers.ofFile(folder.resolve("no/such/folder"))))
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(UnansweredException.class);
        }
    }

    @Test
    void aHandlerOrParserThatThrowsNeverMakesThePeerStalled() throws Exception {
        List<BodyHandler<Integer>> faulty = List.of(
                head -> {
                    throw new IllegalStateException("no file name");
                },
                head -> BodySubscribers.mapping(BodySubscribers.ofString(UTF_8), Integer::valueOf));
        try (var peer = new Peer(exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        })) {
            for (BodyHandler<Integer> handler : faulty) {
                List<ThrowingCallable> ways = List.of(
                        () -> http.send(peer.get(), handler),
                        () -> http.sendAsync(peer.get(), handler).join());
                for (ThrowingCallable call : ways) {
                    for (int i = 0; i < 60; i++) {
                        assertThat(UnansweredException.troubleBehind(catchThrowable(call)))
                                .isNull();
                        Thread.sleep(10);
                    }
                }
            }
        }
    }

    @Test
    void aGuardedPeersOwnQuotaIsAnAnswer() throws Exception {
        try (var peer = new Peer(exchange -> {
            exchange.getResponseHeaders().set("Retry-Share", "0.1");
            exchange.getResponseHeaders().set("Retry-After", "3600");
            exchange.sendResponseHeaders(429, -1);
            exchange.close();
        })) {
            Errand.Binding binding = errand(Map.of()).bind();
            try (binding) {
                assertThat(http.send(peer.get(), BodyHandlers.discarding()).statusCode())
                        .isEqualTo(429);
            }
        }
    }

    @Test
    void aRequestBodyThatCannotBeReadIsNotThePeersFault() throws IOException {
        try (var peer = new Peer(exchange -> exchange.getRequestBody().readAllBytes())) {
            var unreadable = new InputStream() {
                @Override
                public int read() throws IOException {
                    throw new IOException("bad disk");
                }

                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    return read();
                }
            };
            HttpRequest upload = HttpRequest.newBuilder(peer.get().uri())
                    .version(HttpClient.Version.HTTP_1_1)
                    .POST(HttpRequest.BodyPublishers.ofInputStream(() -> unreadable))
                    .build();

            assertThatThrownBy(() -> http.send(upload, BodyHandlers.discarding()))
                    .hasMessageContaining("bad disk")
                    .isNotInstanceOf(UnansweredException.class);
        }
    }

    /** Spring's read timeout cancels the call, and throws an exception of its own with no cause. */
    @Test
    void aFrameworksTimeoutIsTroubleOnlyAfterItCancelledAGuardedCall() throws IOException {
        var door = new Door(Position.INNER, Clock.SYSTEM);
        var stay = (Stay.Admitted) door.enter(Request.of(name -> null, System.nanoTime()), 0);
        var timeout = new IllegalStateException(new HttpTimeoutException("Request cancelled"));
        Errand.Binding binding = stay.errand().bind();
        try (binding;
                var silent = new Peer(exchange -> {})) {
            CompletableFuture<?> call = http.sendAsync(silent.get(), BodyHandlers.discarding());
            assertThat(stay.troubleBehind(timeout)).isNull();

            call.cancel(true);

            assertThat(stay.troubleBehind(timeout)).isEqualTo(Trouble.EXPIRED);
            assertThat(stay.troubleBehind(new IllegalStateException("a bug"))).isNull();
        }
    }

    /** Once the response has begun, Spring's read timeout closes the stream under its reader. */
    @Test
    void aBodyThatIsClosedWhileItIsAwaitedHasExpired() throws Exception {
        try (var peer = new Peer(exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write('a');
            exchange.getResponseBody().flush();
        })) {
            InputStream body =
                    http.send(peer.get(), BodyHandlers.ofInputStream()).body();
            assertThat(body.read()).isEqualTo('a');
            var thrown = new CompletableFuture<Throwable>();
            var reader = new Thread(() -> thrown.complete(catchThrowable(body::read)));
            reader.start();
            while (reader.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }

            body.close();

            assertThat(UnansweredException.troubleBehind(thrown.get())).isEqualTo(Trouble.EXPIRED);
        }
    }

    @Test
    void aStreamThatBreaksOffIsTheErrandsLatestTrouble() throws Exception {
        var door = new Door(Position.INNER, Clock.SYSTEM);
        var stay = (Stay.Admitted) door.enter(Request.of(name -> null, System.nanoTime()), 0);
        var handedOut = new CompletableFuture<Boolean>();
        Errand.Binding binding = stay.errand().bind();
        try (binding;
                var cut = new Peer(exchange -> {
                    exchange.sendResponseHeaders(200, 2);
                    exchange.getResponseBody().flush();
                    handedOut.join();
                    throw new IOException("hanging up");
                })) {
            InputStream body =
                    http.send(cut.get(), BodyHandlers.ofInputStream()).body();
            Trouble before = stay.latestTrouble();
            handedOut.complete(true);

            assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
            assertThat(before).isNull();
            assertThat(stay.latestTrouble()).isEqualTo(Trouble.UNAVAILABLE);
        }
    }

    @Test
    void onlyAReplyThatIsThrownIsTheErrandsLatestTrouble() throws Exception {
        var door = new Door(Position.INNER, Clock.SYSTEM);
        var stay = (Stay.Admitted) door.enter(Request.of(name -> null, System.nanoTime()), 0);
        Errand.Binding binding = stay.errand().bind();
        try (binding;
                var stranger = new Peer(exchange -> exchange.sendResponseHeaders(429, -1));
                var guarded = new Peer(exchange -> {
                    exchange.getResponseHeaders().set(Fields.RETRY_SHARE, "1");
                    exchange.sendResponseHeaders(429, -1);
                })) {
            assertThat(http.send(stranger.get(), BodyHandlers.discarding()).statusCode())
                    .isEqualTo(429);
            assertThat(stay.latestTrouble()).isNull();

            assertThatThrownBy(() -> http.send(guarded.get(), BodyHandlers.discarding()))
                    .isInstanceOf(IOException.class);
            assertThat(stay.latestTrouble()).isEqualTo(Trouble.UNAVAILABLE);
        }
    }

    @Test
    void cancellingADerivedFutureEndsTheCall() throws IOException {
        try (var silent = new Peer(exchange -> {})) {
            CompletableFuture<HttpResponse<String>> call = http.sendAsync(silent.get(), BodyHandlers.ofString());
            call.thenApply(HttpResponse::statusCode).cancel(false);
            assertThat(call).isNotDone();
            CompletableFuture<Integer> derived =
                    call.thenApply(HttpResponse::body).thenApply(String::length);

            derived.cancel(true);

            assertThat(derived).isCancelled();
            assertThat(call).isCancelled();
        }
    }

    static Errand errand(Map<String, String> fields) {
        var door = new Door(Position.INNER, Clock.SYSTEM);
        return ((Stay.Admitted) door.enter(Request.of(fields::get, System.nanoTime()), 0)).errand();
    }
}
