package dev.tallowpay.client;

import static dev.tallowpay.client.ScriptedGateway.HANG_UP;
import static dev.tallowpay.client.ScriptedGateway.answer;
import static dev.tallowpay.client.StagedHttpClient.leave;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Messages.KeyState;
import dev.tallowpay.client.StagedHttpClient.Stage;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A result is {@code REFUSED} only if nothing left that could take effect, and what leaves is what the caller wrote. */
@Timeout(60)
class WhatLeftTest {
    private static final Basket BASKET = new Basket("m1", List.of(new Item("a", 2)));
    private static final String PAID =
            answer(201, "{\"order_id\":\"o\",\"total\":1,\"request_id\":\"r\"}", "Outcome: applied");
    private static final String STALLED = "{\"status\":503,\"code\":\"stalled\",\"detail\":\"\"}";
    private static final String REFUSED = answer(503, STALLED, "Outcome: refused");
    private static final Stage AS_IT_IS = request -> completedFuture(true);

    /** It never waits for a random moment. Each of its {@code HttpClient}s gets a stage of its own. */
    private static TallowpayClient client(ClientSettings settings, Supplier<Stage> stages) {
        Random noWait = new Random(1) {
            @Override
            public long nextLong(long bound) {
                return 0;
            }
        };
        return new TallowpayClient(
                new Gateways(settings, () -> noWait, builder -> new StagedHttpClient(builder.build(), stages.get())));
    }

    private static TallowpayClient client(ScriptedGateway gateway, Stage stage) {
        return client(settings(gateway), () -> stage);
    }

    private static ClientSettings settings(ScriptedGateway gateway) {
        return ClientSettings.of(List.of(gateway.url()), () -> "token");
    }

    private static Stage failingOnce(boolean afterLeaving, IOException failure) {
        var first = new AtomicBoolean(true);
        return request -> {
            if (!first.getAndSet(false)) {
                return completedFuture(true);
            }
            if (afterLeaving) {
                leave(request);
            }
            return failedFuture(failure);
        };
    }

    @Test
    void noExceptionClearsTheDoubtAboutARequestThatLeft() throws Exception {
        for (IOException failure : List.of(
                new SSLHandshakeException("Remote host terminated the handshake"),
                new ConnectException(),
                new HttpConnectTimeoutException("HTTP connect timed out"))) {
            try (ScriptedGateway gateway = new ScriptedGateway(REFUSED)) {
                var payment = client(gateway, failingOnce(true, failure)).checkout(BASKET, 1);

                assertThat(payment.send().outcome()).as("%s", failure).isEqualTo(Outcome.UNKNOWN);
            }
        }
    }

    @Test
    void aRefusedConnectionIsNoAttemptUnderAnyException() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(REFUSED)) {
            var hidden = new IOException("Too many retries", new ConnectException());
            var payment = client(gateway, failingOnce(false, hidden)).checkout(BASKET, 1);

            assertThat(payment.send().outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(gateway.requests.get(0).headers()).containsEntry("Attempt", "1");
        }
    }

    @Test
    void aRefusalOfTheJdksSecondCopySaysNothingOfTheFirst() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(REFUSED)) {
            TallowpayClient client = client(gateway, request -> {
                leave(request);
                return completedFuture(true);
            });

            assertThat(client.checkout(BASKET, 1).send().outcome()).isEqualTo(Outcome.UNKNOWN);
        }
    }

    @Test
    void aCloseIsAWrite() throws Exception {
        String unknown = answer(503, STALLED, "Outcome: unknown");
        try (ScriptedGateway gateway = new ScriptedGateway(HANG_UP, REFUSED, REFUSED, unknown, REFUSED)) {
            TallowpayClient client = client(gateway, AS_IT_IS);
            assertThat(client.closeKey("lost").send().outcome()).isEqualTo(Outcome.UNKNOWN);

            Call<KeyState> close = client.closeKey("k");
            assertThat(close.send().outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(close.send().outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(close.send().outcome()).as("an earlier send is in doubt").isEqualTo(Outcome.UNKNOWN);
        }
    }

    @Test
    void textThatWouldLeaveAsAnotherIsRefusedUnsent() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(PAID)) {
            TallowpayClient client = client(gateway, AS_IT_IS);
            Write<?> payment = client.checkout(BASKET, 1);
            List<Call<?>> flawed = List.of(
                    payment.withKey("order-Ä"),
                    payment.withKey("order-€"),
                    payment.withKey("a\nb"),
                    payment.withKey(""),
                    payment.withKey("k".repeat(256)),
                    client.closeKey("a\ud800"),
                    client.lookUpKey("a\ud800"),
                    client.setPrice("a\ud800", 1),
                    client.removeFromCart("m", "\udc00"),
                    client.orders("\ud800", 1),
                    client.topUp("ann\ud800", 1),
                    new TallowpayClient(ClientSettings.of(List.of(gateway.url()), () -> "tokén")).account());

            for (Call<?> call : flawed) {
                Result<?> result = call.send();
                assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
                assertThat(result.problem().orElseThrow().detail()).startsWith("not sent: ");
            }
            assertThat(payment.withKey("order-Ä").close().outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(gateway.requests).isEmpty();

            assertThat(payment.withKey("Ä").withKey("~".repeat(255)).send().outcome())
                    .isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void aCopyThatTheJdkResentAndGarbledDoesNotEndTheCall() throws Exception {
        String garbled =
                answer(400, "{\"status\":400,\"code\":\"malformed_request\",\"detail\":\"\"}", "Outcome: refused");
        Stage twice = request -> {
            leave(request);
            return completedFuture(true);
        };
        try (ScriptedGateway gateway = new ScriptedGateway(garbled, PAID, garbled)) {
            assertThat(client(gateway, twice).checkout(BASKET, 1).send().outcome())
                    .isEqualTo(Outcome.APPLIED);
            assertThat(client(gateway, AS_IT_IS).checkout(BASKET, 1).send().outcome())
                    .as("the first copy is the caller's own")
                    .isEqualTo(Outcome.REFUSED);
        }
    }

    @Test
    void aTokenThatCannotBeHadEndsTheCallWithWhatIsKnown() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(HANG_UP)) {
            Queue<String> tokens = new ConcurrentLinkedQueue<>(List.of("the only one"));
            TallowpayClient client = client(ClientSettings.of(List.of(gateway.url()), tokens::remove), () -> AS_IT_IS);
            Write<?> payment = client.checkout(BASKET, 1);

            assertThat(payment.send().outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(payment.send().outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(payment.close().outcome()).isEqualTo(Outcome.UNKNOWN);
            Result<?> unsent = client.checkout(BASKET, 1).send();
            assertThat(unsent.outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(unsent.problem().orElseThrow().code()).isEqualTo("no_token");
        }
    }

    @Test
    void anErrorOfTheTokenSupplierOnALaterAttemptReachesTheCaller() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(HANG_UP)) {
            AtomicBoolean asked = new AtomicBoolean();
            ClientSettings settings = ClientSettings.of(List.of(gateway.url()), () -> {
                if (asked.getAndSet(true)) {
                    throw new NoClassDefFoundError("Signer");
                }
                return "token";
            });

            assertThat(client(settings, () -> AS_IT_IS).checkout(BASKET, 1).sendAsync())
                    .failsWithin(Duration.ofSeconds(40))
                    .withThrowableThat()
                    .withRootCauseInstanceOf(NoClassDefFoundError.class);
        }
    }

    @Test
    void aWaitForTheTokenIsNoLateConnectionButUsesUpPatience() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(PAID)) {
            var settings = ClientSettings.of(
                    List.of(gateway.url()),
                    () -> new CompletableFuture<String>()
                            .completeOnTimeout("token", 1, TimeUnit.SECONDS)
                            .join());

            assertThat(new TallowpayClient(settings.withPatience(Duration.ofMillis(500)))
                            .checkout(BASKET, 1)
                            .send()
                            .outcome())
                    .isEqualTo(Outcome.REFUSED);
            assertThat(new TallowpayClient(settings).checkout(BASKET, 1).send().outcome())
                    .isEqualTo(Outcome.APPLIED);
            assertThat(gateway.requests).hasSize(1);
            assertThat(gateway.requests.get(0).headers()).containsEntry("Attempt", "1");
        }
    }

    @Test
    void aBusyCommonPoolHidesNeitherAnAnswerNorAClosedPort() throws Exception {
        int threads = ForkJoinPool.getCommonPoolParallelism();
        var busy = new Semaphore(0);
        for (int i = 0; i < threads; i++) {
            ForkJoinPool.commonPool().execute(busy::acquireUninterruptibly);
        }
        try (ScriptedGateway live = new ScriptedGateway(PAID)) {
            ScriptedGateway dead = new ScriptedGateway();
            dead.close();
            var gateways = new Gateways(ClientSettings.of(List.of(dead.url(), live.url()), () -> "token"));
            gateways.home.moved(gateways.home.gateway(System.nanoTime()), 0);

            assertThat(new TallowpayClient(gateways)
                            .checkout(BASKET, 1)
                            .sendAsync()
                            .get(15, TimeUnit.SECONDS)
                            .outcome())
                    .isEqualTo(Outcome.APPLIED);
        } finally {
            busy.release(threads);
        }
    }

    /** The first {@code HttpClient} has a connection that takes everything and says nothing. */
    private static Supplier<Stage> silentAtFirst() {
        var first = new AtomicBoolean(true);
        return () -> !first.getAndSet(false)
                ? AS_IT_IS
                : request -> {
                    leave(request);
                    return new CompletableFuture<>();
                };
    }

    @Test
    void aConnectionThatFellSilentIsNotUsedAgain() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(PAID)) {
            ClientSettings settings =
                    settings(gateway).withBudget(Intention.CONNECT_TIMEOUT).withPatience(Duration.ofSeconds(8));

            assertThat(client(settings, silentAtFirst())
                            .checkout(BASKET, 1)
                            .send()
                            .outcome())
                    .isEqualTo(Outcome.APPLIED);
        }
    }
}
