package dev.tallowpay.node.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.node.tls.CertificateWatch;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminPortTest {
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.shutdownGracefully();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GET /livez HTTP/1.1\r\nHost:"})
    void idleConnectionsMakeWayForAProbe(String sentByTheIdle) throws IOException {
        InetSocketAddress port = open();
        for (int i = 0; i < 300; i++) {
            send(port, sentByTheIdle);
        }

        assertThat(readAll(send(port, "GET /livez HTTP/1.1\r\nHost: node\r\n\r\n")))
                .startsWith("HTTP/1.1 200");
    }

    private InetSocketAddress open() throws IOException {
        var registry = new PrometheusRegistry();
        var certificates = new CertificateWatch(null, false, InstantSource.system());
        var health = new Health("node", "", registry, certificates, () -> true, Map::of);
        return AdminPort.open(
                loop.next(), registry, health, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    private Socket send(InetSocketAddress port, String text) throws IOException {
        var socket = new Socket(port.getAddress(), port.getPort());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(text.getBytes(US_ASCII));
        return socket;
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
}
