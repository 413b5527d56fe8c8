package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http1Wire;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.kit.Wire;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LingerTest {
    private final CountDownLatch paid = new CountDownLatch(1);

    @AutoClose
    private final TestGateway gateway = new TestGateway((attempt, done) -> {
        done.accept(TestGateway.receipt(attempt));
        paid.countDown();
    });

    /** A small receive buffer stands for a slow link: it leaves the answers with the gateway's kernel. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowCallerWhoGoesOnSendingGetsItsAnswersFromAStoppingGateway(boolean http2) throws Exception {
        Socket slow = new Socket();
        slow.setReceiveBufferSize(2_048);
        slow.connect(gateway.address());
        CompletableFuture<Void> stopped;
        try (Wire wire = http2 ? new Http2Wire(slow, true) : new Http1Wire(slow)) {
            wire.send(Call.of("GET", "/openapi.json"));
            wire.send(Call.checkout("k"));
            paid.await();
            stopped = gateway.stop();
            Thread.sleep(2_500);
            wire.send(Call.checkout("late"));

            assertThat(wire.read().status()).isEqualTo(200);
            assertThat(wire.read().status()).isEqualTo(201);
        }
        stopped.get();
    }

    @Test
    void theLastAnswerOverTlsLeavesBeforeTheAlert() throws Exception {
        Tls tls = new Tls();
        HeldEdge edge = new HeldEdge();
        try (TestGateway secure = new TestGateway(edge, HttpLimits.DEFAULT, tls.server());
                Http2Wire wire = new Http2Wire(tls.over(secure.socket()), true)) {
            wire.send(Call.checkout("k"));
            HeldEdge.Held held = edge.next();
            secure.stop();
            while (wire.goAways.size() < 2) {
                wire.readFrame();
            }
            held.apply(secure);

            assertThat(wire.read().status()).isEqualTo(201);
            wire.awaitClose();
        }
    }
}
