package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Expiring;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.store.api.v4.Cart;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tokens that expire while their requests wait. */
@Timeout(120)
class TokenExpiryTest {
    private static final Verdict CART = TestGateway.answer(Response.newBuilder().setCart(Cart.getDefaultInstance()));

    private final HeldEdge edge = new HeldEdge();

    @AutoClose
    private final TestGateway gateway = new TestGateway(edge);

    @Test
    void aWaitForEventsEndsWithTheToken() throws Exception {
        try (var poll = Expiring.send(gateway, edge, Call.of("GET", "/v1/events?wait_ms=30000"))) {
            poll.held()
                    .answer(gateway, TestGateway.answer(Response.newBuilder().setEvents(Events.getDefaultInstance())));

            assertThat(poll.wire().read().status()).isIn(200, 401);
            assertThat(Instant.now()).isBefore(poll.expiry().plusSeconds(20));
        }
    }

    @Test
    void aReadIsShownNothing() throws Exception {
        Answer answer = answeredLate(Call.of("GET", "/v1/cart"), CART);

        assertThat(answer.code()).isEqualTo("expired_token");
        assertThat(answer.headers()).containsKey("www-authenticate").doesNotContainKey("outcome");
    }

    @Test
    void aRemovalIsNeitherShownTheCartNorDenied() throws Exception {
        Answer answer = answeredLate(Call.of("DELETE", "/v1/cart/items/m1/a").key("k"), CART);

        assertThat(answer.code()).isEqualTo("expired_token");
        assertThat(answer.headers()).containsEntry("outcome", "unknown");
    }

    @Test
    void aCheckoutIsToldThatItPaid() throws Exception {
        assertThat(answeredLate(Call.checkout("k"), TestGateway.receipt("o", 2598))
                        .headers())
                .containsEntry("outcome", "applied");
    }

    private Answer answeredLate(Call call, Verdict verdict) throws Exception {
        try (var waiting = Expiring.send(gateway, edge, call.set("deadline-ms", "30000"))) {
            waiting.awaitExpiry();
            waiting.held().answer(gateway, verdict);
            return waiting.wire().read();
        }
    }
}
