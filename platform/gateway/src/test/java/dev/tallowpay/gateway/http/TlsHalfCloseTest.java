package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http1Wire;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.kit.Wire;
import io.netty.handler.ssl.OpenSslContext;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers who send {@code close_notify} before they read. */
class TlsHalfCloseTest {
    private final HeldEdge edge = new HeldEdge();
    private final Tls tls = new Tls();

    @AutoClose
    private final TestGateway gateway = new TestGateway(edge, HttpLimits.DEFAULT, tls.server());

    TlsHalfCloseTest() throws Exception {
        assertThat(tls.server()).as("the engine that gateways use").isInstanceOf(OpenSslContext.class);
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1,false", "HTTP_1,true", "HTTP_2,false", "HTTP_2,true"})
    void theCallerIsAnsweredAndThenTheConnectionCloses(Protocol protocol, boolean fin) throws Exception {
        try (Wire wire = protocol.over(tls.over(fin ? gateway.socket() : withoutFin()))) {
            wire.send(Call.checkout("k"));
            HeldEdge.Held held = edge.next();
            endOutputUnder(held, wire);
            held.apply(gateway);

            assertThat(wire.read().status()).isEqualTo(201);
            wire.awaitClose();
        }
    }

    @Test
    void aPipelineThatIsReadTogetherWithTheAlertIsAnsweredWhole() throws Exception {
        int depth = 2 * HttpLimits.PIPELINE;
        SSLSocket socket = tls.over(withoutFin());
        try (Wire wire = new Http1Wire(socket)) {
            socket.startHandshake();
            Runnable thaw = gateway.freeze();
            for (int i = 0; i < depth; i++) {
                wire.send(Call.of("GET", "/readyz"));
            }
            socket.shutdownOutput();
            thaw.run();

            for (int i = 0; i < depth; i++) {
                assertThat(wire.read().status()).isEqualTo(200);
            }
            wire.awaitClose();
        }
    }

    @Test
    void whatFollowsTheAlertIsIgnored() throws Exception {
        Socket plain = withoutFin();
        try (Wire wire = new Http1Wire(tls.over(plain))) {
            wire.send(Call.checkout("k"));
            HeldEdge.Held held = edge.next();
            endOutputUnder(held, wire);
            plain.getOutputStream().write(new byte[16 << 20]);
            held.apply(gateway);

            assertThat(wire.read().status()).isEqualTo(201);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void anIdleCallersAlertIsReturned(String version) throws Exception {
        SSLSocket socket = tls.over(withoutFin());
        socket.setEnabledProtocols(new String[] {version});
        try (Wire wire = new Http1Wire(socket)) {
            assertThat(wire.call(Call.of("GET", "/readyz")).status()).isEqualTo(200);
            socket.setSoTimeout(5_000);
            socket.shutdownOutput();

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    /** Returns when the gateway has taken it in. */
    private void endOutputUnder(HeldEdge.Held held, Wire wire) throws Exception {
        CompletableFuture<Boolean> heard = new CompletableFuture<>();
        gateway.loop().execute(() -> held.attempt().cancellation().onInputEnd(() -> heard.complete(true)));
        wire.socket.shutdownOutput();
        heard.get(10, TimeUnit.SECONDS);
    }

    private Socket withoutFin() throws IOException {
        return new Socket(gateway.address().getAddress(), gateway.address().getPort()) {
            private boolean shut;

            @Override
            public void shutdownOutput() {
                shut = true;
            }

            @Override
            public boolean isOutputShutdown() {
                return shut;
            }
        };
    }
}
