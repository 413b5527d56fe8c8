package dev.tallowpay.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.faults.SocketProbe.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class SocketProbeTest {
    @Test
    void countsTheBytesAtTheServersEndOfOneConnection() throws IOException {
        InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
        try (SocketProbe probe = new SocketProbe();
                ServerSocket listener = new ServerSocket(0, 1, loopback);
                Socket client = new Socket(loopback, listener.getLocalPort());
                Socket server = listener.accept()) {
            var serverAddress = (InetSocketAddress) client.getRemoteSocketAddress();
            var clientAddress = (InetSocketAddress) client.getLocalSocketAddress();
            assertThat(probe.serverEnd(serverAddress, clientAddress)).isEqualTo(new Bytes(0, 0));

            client.getOutputStream().write(new byte[7]);
            assertThat(server.getInputStream().read()).isZero();
            server.getOutputStream().write(new byte[3]);
            client.getInputStream().readNBytes(3);
            // This carries the acknowledgement, which would otherwise race with the probe.
            client.getOutputStream().write(1);
            server.getInputStream().readNBytes(7);
            assertThat(probe.serverEnd(serverAddress, clientAddress)).isEqualTo(new Bytes(8, 3));

            assertThat(probe.serverEnd(serverAddress, new InetSocketAddress(loopback, 1)))
                    .isNull();
        }
    }
}
