package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.DismissingEdge;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CorsTest {
    private static final String SHOP = "https://shop.example";
    private static final String ALLOW_ORIGIN = "access-control-allow-origin";
    private static final Call PREFLIGHT =
            Call.of("OPTIONS", "/v1/checkouts").set("access-control-request-method", "POST");

    private final Edge edge = new DismissingEdge(TestGateway::receipt);

    @AutoClose
    private final TestGateway gateway = new TestGateway(edge, _ -> null, List.of(SHOP));

    @ParameterizedTest
    @EnumSource
    void aPreflightNeedsNoToken(Protocol protocol) throws IOException {
        Answer answer = send(gateway, protocol, PREFLIGHT.set("origin", SHOP));

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.headers()).containsEntry(ALLOW_ORIGIN, SHOP).doesNotContainKey("outcome");
        assertThat(answer.headers().get("access-control-allow-methods")).contains("PUT", "DELETE");
        assertThat(answer.headers().get("access-control-allow-headers"))
                .contains("Authorization", "Idempotency-Key", "Content-Type", "Retry-Ticket");
    }

    @ParameterizedTest
    @EnumSource
    void aPageCanReadEveryKindOfAnswer(Protocol protocol) throws IOException {
        Call good = Call.checkout("k");
        for (Call call : List.of(
                good, good.without("authorization"), good.body("{"), good.set("attempt", "1"), Call.of("GET", "/x"))) {
            Answer answer = send(gateway, protocol, call.set("origin", SHOP));

            assertThat(answer.headers()).containsEntry(ALLOW_ORIGIN, SHOP).containsEntry("vary", "Origin");
            assertThat(answer.headers().get("access-control-expose-headers"))
                    .contains("Outcome", "Retry-After,", "Retry-After-Ms", "Retry-Ticket", "Idempotent-Replayed");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aBrowserMayKeepNoKindOfAnswer(Protocol protocol) throws IOException {
        Call read = Call.of("GET", "/v1/account").as("shopper:ann");
        for (Call call : List.of(
                read,
                read.without("authorization"),
                read.set("attempt", "1"),
                Call.checkout("k"),
                Call.of("GET", "/x"))) {
            assertThat(send(gateway, protocol, call).headers()).containsEntry("cache-control", "no-store");
        }
    }

    @ParameterizedTest
    @EnumSource
    void otherOriginsGetNothing(Protocol protocol) throws IOException {
        for (String origin : List.of("null", SHOP + ".other.example", SHOP + ":8443", "http://shop.example", "")) {
            for (Call call : List.of(PREFLIGHT, Call.checkout("k"))) {
                assertThat(send(gateway, protocol, call.set("origin", origin))
                                .headers()
                                .keySet())
                        .contains("vary")
                        .noneMatch(name -> name.startsWith("access-control"));
            }
        }
    }

    @Test
    void aRefusalIsNotRepeatedForAnotherOrigin() throws IOException {
        List<String> origins = List.of(SHOP, SHOP, "https://other.example", SHOP);
        try (Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            ByteArrayOutputStream all = new ByteArrayOutputStream();
            for (String origin : origins) {
                all.write(wire.encode(Call.checkout("k")
                        .set("attempt", "1")
                        .set("origin", origin)
                        .set("x-request-id", origin)));
            }
            wire.write(all.toByteArray());

            for (int i = 0; i < origins.size(); i++) {
                Answer answer = wire.read();
                assertThat(answer.headers().containsKey(ALLOW_ORIGIN))
                        .isEqualTo(SHOP.equals(answer.headers().get("x-request-id")));
            }
        }
    }

    @Test
    void withoutOriginsAnswersHaveNoneOfIt() throws IOException {
        try (TestGateway plain = new TestGateway(edge)) {
            Answer answer = send(plain, Protocol.HTTP_1, PREFLIGHT.set("origin", SHOP));

            assertThat(answer.status()).isEqualTo(405);
            assertThat(answer.headers()).doesNotContainKeys("vary", ALLOW_ORIGIN);
        }
    }

    private static Answer send(TestGateway to, Protocol protocol, Call call) throws IOException {
        try (Wire wire = protocol.over(to.socket())) {
            return wire.call(call);
        }
    }
}
