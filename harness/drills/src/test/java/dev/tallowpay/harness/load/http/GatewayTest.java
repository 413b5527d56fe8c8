package dev.tallowpay.harness.load.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test turns the loop itself, so a dial ends only when it says. */
class GatewayTest {
    private static final byte[] EMPTY_SETTINGS = {0, 0, 0, 4, 0, 0, 0, 0, 0};

    /** Seven fill a connection that has heard nothing. */
    private static final String BODY = "x".repeat(7_100);

    private final ManualIoEventLoop loop = new ManualIoEventLoop(Thread.currentThread(), EpollIoHandler.newFactory());
    private final List<Integer> leftFrom = new ArrayList<>();
    private int reads;
    private final Inbox inbox = new Inbox(_ -> reads++);
    private final ServerSocket server;
    private final Gateway gateway;
    private final long now;

    GatewayTest() throws IOException {
        server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        var address = Dialer.Address.of(URI.create("http://127.0.0.1:" + server.getLocalPort()));
        gateway = new Gateway(loop, inbox, new Dialer(false, null), address, 100);
        now = System.nanoTime();
    }

    @AfterEach
    void stop() throws IOException {
        server.close();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!loop.isTerminated()) {
            loop.runNow();
        }
    }

    @Test
    void aRequestThatWaitsForADialLeavesOnceAnOpenConnectionHasRoom() throws IOException {
        send(7);
        turnUntil(() -> !leftFrom.isEmpty());
        try (Socket first = server.accept()) {
            first.getOutputStream().write(EMPTY_SETTINGS);
            turnUntil(() -> reads > 0);
            send(1);
            assertThat(leftFrom).hasSize(7);

            inbox.work(System.nanoTime());
            tick(0);

            assertThat(leftFrom).hasSize(8).containsOnly(first.getPort());
        }
    }

    @Test
    void nobodyWaitsThroughALongRunOfShortDials() {
        send(70);
        tick(15);
        turnUntil(() -> !leftFrom.isEmpty());
        assertThat(leftFrom).hasSizeLessThan(70);

        tick(30);

        assertThat(leftFrom).hasSize(70);
    }

    private void send(int requests) {
        tick(0);
        for (int i = 0; i < requests; i++) {
            gateway.send(new Request());
        }
    }

    private void tick(int atMillis) {
        gateway.flush(now + TimeUnit.MILLISECONDS.toNanos(atMillis));
    }

    private void turnUntil(BooleanSupplier done) {
        for (int turns = 0; !done.getAsBoolean(); turns++) {
            assertThat(turns).isLessThan(10_000);
            loop.run(1_000_000);
        }
    }

    private final class Request implements Exchange {
        @Override
        public Outgoing depart(int port, Runnable abandon) {
            leftFrom.add(port);
            Outgoing request = new Outgoing();
            request.begin("POST", "/").add(BODY);
            return request;
        }

        @Override
        public void answered(Answer answer, Inbox.Reading reading) {}

        @Override
        public void lost() {}

        @Override
        public void unreachable() {}
    }
}
