package dev.tallowpay.client;

import static dev.tallowpay.gateway.kit.Call.TOKEN_KEY;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against a real gateway, which only this module can start. */
@Timeout(60)
class OverHttp2Test {
    private static final Basket BASKET = new Basket("m1", List.of(new Item("a", 2)));
    private static final String TOKEN =
            new TokenMint(TOKEN_KEY).mint("shopper:ann", Instant.parse("2100-01-01T00:00:00Z"));

    private final HeldEdge held = new HeldEdge();
    private final AtomicInteger asked = new AtomicInteger();
    private final Tls tls = new Tls();

    /** Has room for all but the first who asks. */
    private final Edge edge = new Edge() {
        @Override
        public void submit(Attempt attempt, Consumer<Verdict> done) {
            held.submit(attempt, done);
        }

        @Override
        public boolean promiseRoom(long source) {
            return source != 0 && asked.incrementAndGet() > 1;
        }
    };

    OverHttp2Test() throws Exception {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterATimeoutItAsksForRoomAndSendsAgainOnTheSameConnection(boolean secure) throws Exception {
        try (var gateway = new TestGateway(edge, HttpLimits.DEFAULT, secure ? tls.server() : null);
                var relay = new Relay(gateway, false)) {
            var payment = client(settings(secure, relay.port()).withBudget(Duration.ofSeconds(2)))
                    .checkout(BASKET, 1)
                    .sendAsync();
            held.next();
            held.next().apply(gateway);

            assertThat(payment.join().outcome()).isEqualTo(Outcome.APPLIED);
            assertThat(asked).hasValueGreaterThanOrEqualTo(2);
            assertThat(relay.callers).hasSize(1);
        }
    }

    @Test
    void aBusyClientLeavesAConnectionThatFellSilentThoughItHasOneUrl() throws Exception {
        try (var gateway = new TestGateway(edge);
                var relay = new Relay(gateway, false)) {
            TallowpayClient client = client(settings(false, relay.port()));
            var first = client.checkout(BASKET, 1).sendAsync();
            held.next().apply(gateway);
            first.join();

            relay.silenced = relay.callers.getFirst();
            var later = first;
            while (held.waiting() == 0) {
                later.cancel(true);
                later = client.checkout(BASKET, 1).sendAsync();
                Thread.sleep(100);
            }
            later.cancel(true);

            assertThat(relay.callers).hasSize(2);
        }
    }

    @Test
    void aTlsConnectionThatClosesLeavesTheWriteInDoubt() throws Exception {
        try (var gateway = new TestGateway(edge, HttpLimits.DEFAULT, tls.server())) {
            var relay = new Relay(gateway, false);
            var payment = client(settings(true, relay.port()).withPatience(Duration.ofSeconds(5)))
                    .checkout(BASKET, 1)
                    .sendAsync();
            held.next();
            relay.close();

            assertThat(payment.join().outcome()).isEqualTo(Outcome.UNKNOWN);
        }
    }

    @Test
    void anOversizedRequestIsRefusedForWhatItIs() throws Exception {
        try (var gateway = new TestGateway(edge)) {
            TallowpayClient client = client(settings(false, gateway.address().getPort()));
            String huge = "x".repeat(300_000);

            assertThat(client.setPrice(huge, 1).send().problem().orElseThrow().status())
                    .isIn(414, 431);
            assertThat(client.topUp(huge, 1).send().problem().orElseThrow().status())
                    .isEqualTo(413);
        }
    }

    @Test
    void cancellingACallTellsTheGateway() throws Exception {
        try (var gateway = new TestGateway(edge)) {
            var payment = client(settings(false, gateway.address().getPort()))
                    .checkout(BASKET, 1)
                    .sendAsync();
            Attempt attempt = held.next().attempt();
            var cancelled = new CountDownLatch(1);
            gateway.loop().execute(() -> attempt.cancellation().onInputEnd(cancelled::countDown));
            payment.cancel(true);

            assertThat(cancelled.await(20, TimeUnit.SECONDS)).isTrue();
            assertThat(gateway.onLoop(attempt.cancellation()::cancelled)).isTrue();
        }
    }

    @Test
    void callsBeyondThePeersLimitOfStreamsTakeAnotherConnection() throws Exception {
        var twoStreams = new HttpLimits(100, 2, 1 << 20, Duration.ofMinutes(2), Duration.ofSeconds(10));
        try (var gateway = new TestGateway(edge, twoStreams, null);
                var relay = new Relay(gateway, false)) {
            TallowpayClient client = client(settings(false, relay.port()));
            var payments = Stream.generate(() -> client.checkout(BASKET, 1).sendAsync())
                    .limit(5)
                    .toList();
            List<HeldEdge.Held> all = new ArrayList<>();
            while (all.size() < 5) {
                all.add(held.next());
            }
            all.forEach(each -> each.apply(gateway));

            assertThat(payments).allMatch(payment -> payment.join().outcome() == Outcome.APPLIED);
            assertThat(relay.callers).hasSize(3);
        }
    }

    @Test
    void itSendsNothingToAPeerWithAnotherNameOrAuthority() throws Exception {
        try (var gateway = new TestGateway(edge, HttpLimits.DEFAULT, tls.server())) {
            int port = gateway.address().getPort();
            ClientSettings otherName = ClientSettings.of(List.of(URI.create("https://127.0.0.1:" + port)), () -> "t")
                    .withTls(tls.client());
            for (ClientSettings wrong : List.of(otherName, settings(true, port).withTls(new Tls().client()))) {
                var result = client(wrong.withPatience(Duration.ofSeconds(2)))
                        .checkout(BASKET, 1)
                        .send();

                assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
                assertThat(result.problem().orElseThrow().code()).isEqualTo("no_answer");
            }
        }
    }

    @Test
    void itTunnelsThroughTheJvmsProxy() throws Exception {
        ProxySelector usual = ProxySelector.getDefault();
        try (var gateway = new TestGateway(edge, HttpLimits.DEFAULT, tls.server());
                var proxy = new Relay(gateway, true)) {
            ProxySelector.setDefault(ProxySelector.of(InetSocketAddress.createUnresolved("localhost", proxy.port())));
            var payment = client(settings(true, gateway.address().getPort()))
                    .checkout(BASKET, 1)
                    .sendAsync();
            held.next().apply(gateway);

            assertThat(payment.join().outcome()).isEqualTo(Outcome.APPLIED);
            assertThat(proxy.callers).hasSize(1);
        } finally {
            ProxySelector.setDefault(usual);
        }
    }

    private ClientSettings settings(boolean secure, int port) {
        URI url = URI.create((secure ? "https" : "http") + "://localhost:" + port);
        return ClientSettings.of(List.of(url), () -> TOKEN).withTls(tls.client());
    }

    /** Its random moments are all soon. */
    private static TallowpayClient client(ClientSettings settings) {
        return new TallowpayClient(new Gateways(settings, new Random(1) {
            @Override
            public long nextLong(long bound) {
                return Duration.ofMillis(100).toNanos();
            }
        }));
    }

    /** A TCP balancer, or a proxy's tunnel, in front of one gateway. */
    private static final class Relay implements AutoCloseable {
        final List<Socket> callers = new CopyOnWriteArrayList<>();

        /** What this caller sends is dropped. */
        volatile Socket silenced = new Socket();

        private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

        Relay(TestGateway gateway, boolean tunnel) throws IOException {
            Thread.startVirtualThread(() -> {
                try {
                    while (true) {
                        join(listener.accept(), gateway.socket(), tunnel);
                    }
                } catch (IOException closed) {
                    // The test is over.
                }
            });
        }

        int port() {
            return listener.getLocalPort();
        }

        private void join(Socket caller, Socket gateway, boolean tunnel) throws IOException {
            callers.add(caller);
            gateway.setSoTimeout(0);
            if (tunnel) {
                var head = new StringBuilder();
                while (head.indexOf("\r\n\r\n") < 0) {
                    head.append((char) caller.getInputStream().readNBytes(1)[0]);
                }
                caller.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
            }
            Thread.startVirtualThread(() -> pass(caller, gateway));
            Thread.startVirtualThread(() -> pass(gateway, caller));
        }

        private void pass(Socket from, Socket to) {
            byte[] bytes = new byte[16_384];
            try (to) {
                for (int n; (n = from.getInputStream().read(bytes)) >= 0; ) {
                    to.getOutputStream().write(bytes, 0, from.equals(silenced) ? 0 : n);
                }
            } catch (IOException closed) {
                // So is the other side now.
            }
        }

        @Override
        public void close() throws IOException {
            listener.close();
            for (Socket caller : callers) {
                caller.close();
            }
        }
    }
}
