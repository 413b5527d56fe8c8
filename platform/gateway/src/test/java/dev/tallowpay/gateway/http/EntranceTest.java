package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.kit.Wire;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EntranceTest {
    @Test
    void noHandshakeIsBegunWithCallersWhoLeftWhileTheyWaited() throws Exception {
        Tls tls = new Tls();
        try (TestGateway gateway = new TestGateway(new HeldEdge(), HttpLimits.DEFAULT, tls.server())) {
            Runnable thaw = gateway.freeze();
            List<Socket> left = new ArrayList<>();
            for (int i = 0; i < 40; i++) {
                left.add(hello(gateway));
                left.getLast().shutdownOutput();
            }
            Socket stayed = hello(gateway);
            thaw.run();

            assertThat(isAnswered(stayed)).isTrue();
            for (Socket socket : left) {
                assertThat(isAnswered(socket)).isFalse();
            }
            try (Wire wire = Protocol.HTTP_1.over(tls.over(gateway.socket()))) {
                assertThat(wire.call(Call.of("GET", "/nowhere")).status()).isEqualTo(404);
            }
        }
    }

    @Test
    void aHandshakeGoesOnWhileTheNodesLoopIsBusy() throws Exception {
        Tls tls = new Tls();
        try (TestGateway gateway = new TestGateway(new HeldEdge(), HttpLimits.DEFAULT, tls.server())) {
            SSLSocket accepted = tls.over(gateway.socket());
            // Connections are accepted in order.
            tls.over(gateway.socket()).startHandshake();
            Runnable thaw = gateway.freeze();
            try {
                accepted.startHandshake();
            } finally {
                thaw.run();
            }

            assertThat(Protocol.HTTP_1
                            .over(accepted)
                            .call(Call.of("GET", "/nowhere"))
                            .status())
                    .isEqualTo(404);
        }
    }

    @Test
    void theNewestCallersAreLetInFirst() throws Exception {
        HeldEdge edge = new HeldEdge();
        try (TestGateway gateway = new TestGateway(edge)) {
            Runnable thaw = gateway.freeze();
            List<Wire> wires = new ArrayList<>();
            for (int i = 0; i < 64; i++) {
                wires.add(Protocol.HTTP_1.over(gateway.socket()));
                wires.getLast().send(Call.checkout("k" + i));
            }
            Thread.sleep(2 * Intake.PAUSE_NANOS / 1_000_000);
            thaw.run();

            assertThat(Integer.parseInt(edge.next().attempt().request().getKey().substring(1)))
                    .isGreaterThanOrEqualTo(48);
            for (Wire wire : wires) {
                wire.close();
            }
        }
    }

    private static Socket hello(TestGateway gateway) throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), hello);
        Socket socket = gateway.socket();
        socket.getOutputStream().write(hello.array(), 0, hello.position());
        return socket;
    }

    private static boolean isAnswered(Socket socket) throws IOException {
        try (socket) {
            return socket.getInputStream().read() >= 0;
        } catch (SocketException reset) {
            return false;
        }
    }
}
