package dev.tallowpay.client;

import static dev.tallowpay.client.ScriptedGateway.SAY_NOTHING;
import static dev.tallowpay.client.ScriptedGateway.answer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Item;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call ends when its caller cancels it or runs out of patience, whatever it is waiting for. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GivingUpTest {
    private static final Basket BASKET = new Basket("m1", List.of(new Item("a", 2)));
    private static final String BOOKED =
            answer(503, "{\"code\":\"stalled\"}", "Outcome: refused", "Retry-After-Ms: 1", "Retry-Ticket: t");
    private static final String PAID =
            answer(201, "{\"order_id\":\"o\",\"total\":1,\"request_id\":\"r\"}", "Outcome: applied");

    @Test
    void aCancelledCloseStops() throws Exception {
        assertCancelHangsUp(SAY_NOTHING, PAID);
    }

    @Test
    void alsoWhileItFetchesTheFirstAnswer() throws Exception {
        assertCancelHangsUp(
                answer(200, "{\"key\":\"k\",\"state\":\"applied\"}", "Outcome: applied"), SAY_NOTHING, PAID);
    }

    /** The gateway takes one connection at a time, so it gives its last answer only once the close has hung up. */
    private static void assertCancelHangsUp(String... script) throws Exception {
        try (var gateway = new ScriptedGateway(script)) {
            var settings = ClientSettings.of(List.of(gateway.url()), () -> "token");
            var closing = new TallowpayClient(settings).checkout(BASKET, 1).closeAsync();
            while (gateway.requests.size() < script.length - 1) {
                Thread.sleep(5);
            }

            closing.cancel(true);

            var next = new TallowpayClient(settings).checkout(BASKET, 1).sendAsync();
            assertThat(next.get(25, TimeUnit.SECONDS).outcome()).isEqualTo(Outcome.APPLIED);
            assertThat(gateway.requests).hasSameSizeAs(script);
        }
    }

    @Test
    void theSupplierOfARetryIsInterruptedWhenItsCallEnds() throws Exception {
        try (var gateway = new ScriptedGateway(BOOKED)) {
            var asked = new CountDownLatch(1);
            var interrupted = new CompletableFuture<Boolean>();
            var call = clientWhoseRetriesAsk(gateway, () -> {
                        asked.countDown();
                        return awaitProvider(interrupted);
                    })
                    .checkout(BASKET, 1)
                    .sendAsync();
            asked.await();

            call.cancel(true);

            assertThat(interrupted.get()).isTrue();
        }
    }

    @Test
    void onceSixtyFourSuppliersHangARetryGoesWithTheTokenThatItHas() throws Exception {
        var provider = new CompletableFuture<String>();
        var hung = new Semaphore(0);
        var threads = new CopyOnWriteArrayList<Thread>();
        String[] script = Collections.nCopies(66, BOOKED).toArray(String[]::new);
        script[65] = PAID;
        try (var gateway = new ScriptedGateway(script)) {
            TallowpayClient client = clientWhoseRetriesAsk(gateway, () -> {
                threads.add(Thread.currentThread());
                hung.release();
                return provider.join();
            });
            for (int i = 0; i < 64; i++) {
                var call = client.checkout(BASKET, 1).sendAsync();
                hung.acquire();
                call.cancel(true);
            }

            assertThat(client.checkout(BASKET, 1).send().outcome()).isEqualTo(Outcome.APPLIED);
            assertThat(threads).hasSize(64);
        } finally {
            provider.complete("token");
        }
        for (Thread thread : threads) {
            thread.join();
        }
    }

    private static TallowpayClient clientWhoseRetriesAsk(ScriptedGateway gateway, Supplier<String> provider) {
        Thread caller = Thread.currentThread();
        return new TallowpayClient(ClientSettings.of(
                List.of(gateway.url()), () -> Thread.currentThread().equals(caller) ? "token" : provider.get()));
    }

    private static String awaitProvider(CompletableFuture<Boolean> interrupted) {
        try {
            Thread.sleep(20_000);
            interrupted.complete(false);
            return "token";
        } catch (InterruptedException e) {
            interrupted.complete(true);
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    /** Expected to fail: see journal/bugs/clients-slow-token-outlasts-patience.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aSlowFirstTokenStillHoldsItsCallerPastThePatience() throws Exception {
        var token = new CompletableFuture<String>();
        try (var gateway = new ScriptedGateway()) {
            var settings = ClientSettings.of(
                    List.of(gateway.url()),
                    () -> token.completeOnTimeout("token", 500, TimeUnit.MILLISECONDS)
                            .join());

            var call = new TallowpayClient(settings.withPatience(Duration.ofMillis(50)))
                    .checkout(BASKET, 1)
                    .sendAsync();

            assertThat(token)
                    .as("this known issue seems cured: expect not done")
                    .isDone();
            assertThat(call.get().outcome()).isEqualTo(Outcome.REFUSED);
        }
    }
}
