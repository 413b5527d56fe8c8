package dev.tallowpay.client;

import static dev.tallowpay.client.ScriptedGateway.answer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.overload.threads.OwnThreads;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A supplier that reads a thread-local gives its own caller's token, or none. */
@Timeout(60)
class CallersTokenTest {
    private static final ThreadLocal<String> SIGNED_IN = new InheritableThreadLocal<>();

    @AfterEach
    void signOut() {
        SIGNED_IN.remove();
    }

    @Test
    void eachCallerSendsItsOwn() throws Exception {
        for (String shopper : List.of("ann", "bob")) {
            try (var gateway =
                    new ScriptedGateway(answer(402, "{\"code\":\"insufficient_funds\"}", "Outcome: not_applied"))) {
                SIGNED_IN.set(shopper);
                var result = new TallowpayClient(ClientSettings.of(List.of(gateway.url()), SIGNED_IN::get))
                        .checkout(new Basket("m1", List.of(new Item("a", 2))), 1)
                        .send();

                assertThat(result.outcome()).isEqualTo(Outcome.NOT_APPLIED);
                assertThat(gateway.requests.get(0).headers()).containsValue("Bearer " + shopper);
            }
        }
    }

    @Test
    void soDoesOneWhoseThreadLocalNoOtherThreadInherits() throws Exception {
        ThreadLocal<String> shopper = ThreadLocal.withInitial(() -> "house");
        shopper.set("ann");
        try (var gateway =
                new ScriptedGateway(answer(402, "{\"code\":\"insufficient_funds\"}", "Outcome: not_applied"))) {
            new TallowpayClient(ClientSettings.of(List.of(gateway.url()), shopper::get))
                    .checkout(new Basket("m1", List.of(new Item("a", 2))), 1)
                    .send();

            assertThat(gateway.requests.get(0).headers()).containsValue("Bearer ann");
        }
    }

    @Test
    void soDoesTheReplayAfterAClose() throws Exception {
        try (var gateway = new ScriptedGateway(
                answer(200, "{\"key\":\"k\",\"state\":\"applied\"}", "Outcome: applied"),
                answer(201, "{\"order_id\":\"o\",\"total\":1,\"request_id\":\"r\"}", "Outcome: applied"))) {
            SIGNED_IN.set("ann");
            var settings = ClientSettings.of(
                    List.of(gateway.url()), () -> Objects.requireNonNullElse(SIGNED_IN.get(), "house"));

            new TallowpayClient(settings)
                    .checkout(new Basket("m1", List.of(new Item("a", 2))), 1)
                    .close();

            assertThat(gateway.requests)
                    .hasSize(2)
                    .allMatch(seen -> seen.headers().containsValue("Bearer ann"));
        }
    }

    @Test
    void theThreadsThatRunCallbacksInheritNobodys() {
        SIGNED_IN.set("ann");
        int moreThanAreIdle = Thread.getAllStackTraces().size();
        var together = new Phaser(moreThanAreIdle);

        var seen = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> {
                            together.arriveAndAwaitAdvance();
                            return SIGNED_IN.get() != null;
                        },
                        OwnThreads.WORKERS))
                .limit(moreThanAreIdle)
                .toList();

        assertThat(seen).noneMatch(CompletableFuture::join);
    }
}
