package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.kit.Wire;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A caller who has closed its half keeps its place in a queue, and one who has gone loses it. */
@Timeout(60)
class HalfCloseTest {
    private final HeldEdge edge = new HeldEdge();

    @ParameterizedTest
    @CsvSource({"HTTP_1,false", "HTTP_1,true", "HTTP_2,false", "HTTP_2,true"})
    void oneWhoWaitsIsNotTakenForGone(Protocol protocol, boolean secure) throws Exception {
        Tls tls = new Tls();
        try (var gateway = new TestGateway(edge, HttpLimits.DEFAULT, secure ? tls.server() : null);
                Wire wire = protocol.over(secure ? tls.over(gateway.socket()) : gateway.socket())) {
            HeldEdge.Held held = halfClosed(gateway, wire);
            // Long enough for several knocks.
            Thread.sleep(150);

            assertThat(gateway.onLoop(held.attempt().cancellation()::cancelled)).isFalse();
            held.apply(gateway);
            assertThat(wire.read().status()).isEqualTo(201);
        }
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1,false", "HTTP_1,true", "HTTP_2,false", "HTTP_2,true"})
    void oneWhoLeavesIsFoundOut(Protocol protocol, boolean secure) throws Exception {
        Tls tls = new Tls();
        try (var gateway = new TestGateway(edge, HttpLimits.DEFAULT, secure ? tls.server() : null)) {
            Cancellation cancellation;
            try (Wire wire = protocol.over(secure ? tls.over(gateway.socket()) : gateway.socket())) {
                cancellation = halfClosed(gateway, wire).attempt().cancellation();
                assertThat(gateway.onLoop(cancellation::cancelled)).isFalse();
            }

            while (!gateway.onLoop(cancellation::cancelled)) {
                Thread.sleep(5);
            }
        }
    }

    private HeldEdge.Held halfClosed(TestGateway gateway, Wire wire) throws Exception {
        wire.send(Call.checkout("k"));
        HeldEdge.Held held = edge.next();
        var heard = new CompletableFuture<Boolean>();
        gateway.loop().execute(() -> held.attempt().cancellation().onInputEnd(() -> heard.complete(true)));
        wire.socket.shutdownOutput();
        heard.get();
        return held;
    }
}
