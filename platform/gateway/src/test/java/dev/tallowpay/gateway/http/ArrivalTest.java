package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Triage;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Tls;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.rpc.Loop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever waited through a freeze, wherever it waited, counts from before the freeze; nothing else does. */
class ArrivalTest {
    private static final long FREEZE_MILLIS = 500;

    private final Map<String, Long> arrivals = new ConcurrentHashMap<>();

    private final Map<String, Long> deadlines = new ConcurrentHashMap<>();
    private final List<Loop> readers = new CopyOnWriteArrayList<>();
    private final Edge edge = new Edge() {
        @Override
        public void submit(Attempt attempt, Consumer<Verdict> done) {
            deadlines.put(attempt.request().getKey(), attempt.head().deadline().nanos());
            arrivals.put(attempt.request().getKey(), attempt.head().arrivedAt());
            done.accept(TestGateway.receipt(attempt));
        }

        @Override
        public Triage triage(Loop reader) {
            readers.add(reader);
            return Edge.super.triage(reader);
        }
    };

    @AutoClose
    private final TestGateway gateway = new TestGateway(edge);

    private Wire warm(Protocol protocol, Socket socket) throws IOException {
        Wire wire = protocol.over(socket);
        wire.call(Call.checkout("warm"));
        arrivals.clear();
        return wire;
    }

    @ParameterizedTest
    @EnumSource
    void inTheAcceptQueue(Protocol protocol) throws Exception {
        Runnable thaw = gateway.freeze();
        long frozenAt = System.nanoTime();
        List<Wire> wires = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            wires.add(protocol.over(gateway.socket()));
            wires.getLast().send(Call.checkout("k" + i));
        }
        Thread.sleep(FREEZE_MILLIS);
        thaw.run();
        for (Wire wire : wires) {
            try (wire) {
                wire.read();
            }
        }

        assertThat(arrivals.values()).hasSize(100).allMatch(at -> at <= frozenAt);
    }

    /** A busy machine can hold up any one of them. */
    @Test
    void aGatewayThatNapsForLackOfConnectionsDatesTheFirstByTheKernel() throws Exception {
        long[] earlyMillis = new long[7];
        for (int i = 0; i < earlyMillis.length; i++) {
            Thread.sleep(120);
            long dialledAt = System.nanoTime();
            try (Wire wire = Protocol.HTTP_1.over(gateway.socket())) {
                wire.send(Call.checkout("k"));
                long sentAt = System.nanoTime();
                wire.read();
                assertThat(arrivals.get("k")).isLessThanOrEqualTo(sentAt);
                earlyMillis[i] = (dialledAt - arrivals.getOrDefault("k", 0L)) / 1_000_000;
            }
        }

        assertThat(Arrays.stream(earlyMillis).min().orElseThrow()).isLessThan(40);
    }

    /** As a caller on a real link would, it sends its request some turns after our last step of the handshake. */
    @ParameterizedTest
    @EnumSource
    void behindATlsHandshake(Protocol protocol) throws Exception {
        Tls tls = new Tls();
        readers.clear();
        try (TestGateway secure = new TestGateway(edge, HttpLimits.DEFAULT, tls.server())) {
            warm(protocol, tls.over(secure.socket())).close();
            Runnable thaw = secure.freeze();
            SSLSocket socket = tls.over(secure.socket());
            CompletableFuture.delayedExecutor(2 * FREEZE_MILLIS, TimeUnit.MILLISECONDS)
                    .execute(thaw);
            socket.startHandshake();
            letTurnsPass(secure);
            try (Wire wire = protocol.over(socket)) {
                wire.call(Call.checkout("old"));
                assertThat(arrivals.get("old")).isLessThan(System.nanoTime() - FREEZE_MILLIS * 1_000_000);

                long answeredAt = System.nanoTime();
                // The connection may still be on the loop that shook hands, or on its way from there.
                readers.forEach(ArrivalTest::letTurnsPass);
                letTurnsPass(secure);
                wire.call(Call.checkout("new"));
                assertThat(arrivals.get("new")).isGreaterThanOrEqualTo(answeredAt);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSlowBodySpendsItsDeadlineButIsNoSignOfAQueue(Protocol protocol) throws Exception {
        try (Wire wire = warm(protocol, gateway.socket())) {
            byte[] request = wire.encode(Call.checkout("k"));
            wire.write(Arrays.copyOf(request, request.length - 5));
            Thread.sleep(FREEZE_MILLIS);
            long finishedAt = System.nanoTime();
            letTurnsPass(gateway);
            wire.write(Arrays.copyOfRange(request, request.length - 5, request.length));
            wire.read();

            assertThat(deadlines.get("k")).isLessThan(finishedAt + (2_000 - FREEZE_MILLIS) * 1_000_000);
            assertThat(arrivals.get("k")).isGreaterThanOrEqualTo(finishedAt);
        }
    }

    /**
     * The sender trickles its backlog out, as it would over a real link, so our socket keeps running dry. A starved sender
     * could miss the second that HTTP/1.1 has for that, so there only the backlog of one window has the usual limit.
     */
    @ParameterizedTest
    @CsvSource({"HTTP_1,1000,false", "HTTP_1,100,true", "HTTP_2,1000,true"})
    void behindAFullWindow(Protocol protocol, int count, boolean usualLimit) throws Exception {
        HttpLimits usual = HttpLimits.DEFAULT;
        assertThat(usual.backlog()).hasSeconds(1);
        var patient = new HttpLimits(
                usual.connections(),
                usual.streams(),
                usual.heldBytes(),
                usual.idle(),
                usual.slow(),
                Duration.ofHours(1));
        try (TestGateway paused = new TestGateway(edge, usualLimit ? usual : patient, null);
                Wire wire = warm(protocol, paused.socket())) {
            ByteArrayOutputStream backlog = new ByteArrayOutputStream();
            for (int i = 0; i < count; i++) {
                backlog.write(wire.encode(Call.checkout("k" + i).body(Call.CHECKOUT + " ".repeat(200))));
            }
            byte[] bytes = backlog.toByteArray();
            int window = Math.min(60_000, bytes.length);
            Runnable thaw = paused.freeze();
            long frozenAt = System.nanoTime();
            wire.write(Arrays.copyOf(bytes, window));
            Thread.sleep(FREEZE_MILLIS);
            // Holding the wire's lock keeps its reply to a PING behind the backlog, as TCP would.
            FutureTask<Void> sender = new FutureTask<>(() -> {
                synchronized (wire) {
                    thaw.run();
                    for (int at = window; at < bytes.length; at += window) {
                        Thread.sleep(25);
                        wire.write(Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + window)));
                    }
                }
                return null;
            });
            Thread.ofPlatform().start(sender);
            for (int i = 0; i < count; i++) {
                wire.read();
            }
            sender.get();

            assertThat(arrivals.values()).hasSize(count).allMatch(at -> at <= frozenAt);
            Thread.sleep(protocol == Protocol.HTTP_1 ? 1_100 : 0);
            wire.call(Call.checkout("fresh"));
            assertThat(arrivals.get("fresh"))
                    .matches(at -> usualLimit ? at > frozenAt + FREEZE_MILLIS * 1_000_000 : at <= frozenAt);
        }
    }

    @ParameterizedTest
    @EnumSource
    void theRequestAfterAnOldOneIsNew(Protocol protocol) throws Exception {
        try (Wire wire = warm(protocol, gateway.socket())) {
            Runnable thaw = gateway.freeze();
            long frozenAt = System.nanoTime();
            wire.send(Call.checkout("old"));
            Thread.sleep(FREEZE_MILLIS);
            thaw.run();
            wire.read();
            letTurnsPass(gateway);
            wire.call(Call.checkout("new"));

            assertThat(arrivals.get("old")).isLessThanOrEqualTo(frozenAt);
            assertThat(arrivals.get("new")).isGreaterThan(frozenAt + FREEZE_MILLIS * 1_000_000);
        }
    }

    @ParameterizedTest
    @EnumSource
    void neitherAnIdleNorABusyConnectionAgesItsRequests(Protocol protocol) throws Exception {
        try (Wire wire = protocol.over(gateway.socket())) {
            Thread.sleep(FREEZE_MILLIS);
            long idleUntil = System.nanoTime();
            letTurnsPass(gateway);
            long[] sentAt = new long[500];
            for (int i = 0; i < sentAt.length; i++) {
                sentAt[i] = System.nanoTime();
                wire.call(Call.checkout("k" + i));
            }

            assertThat(arrivals.get("k0")).isBetween(idleUntil, sentAt[0]);
            for (int i = 10; i < sentAt.length; i++) {
                assertThat(arrivals.get("k" + i)).isBetween(sentAt[i - 10], System.nanoTime());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "HTTP_2,1,64,true",
        "HTTP_2,20,64,false",
        "HTTP_1,200,1,false",
        "HTTP_1,200,1,true",
        "HTTP_2,200,1,false",
        "HTTP_2,200,1,true"
    })
    void everyCallerWhoStillWaitsIsAnsweredHoweverTheBacklogIsSpread(
            Protocol protocol, int connections, int requestsEach, boolean connectedBefore) throws Exception {
        List<Wire> crowd = new ArrayList<>();
        while (connectedBefore && crowd.size() < connections) {
            crowd.add(warm(protocol, gateway.socket()));
        }
        Runnable thaw = gateway.freeze();
        long frozenAt = System.nanoTime();
        while (crowd.size() < connections) {
            crowd.add(protocol.over(gateway.socket()));
        }
        for (int i = 0; i < connections * requestsEach; i++) {
            crowd.get(i % connections).send(Call.checkout("k" + i));
        }
        Thread.sleep(2_100);
        thaw.run();

        for (Wire wire : crowd) {
            try (wire) {
                for (int i = 0; i < requestsEach; i++) {
                    assertThat(wire.read().status()).isEqualTo(201);
                }
            }
        }
        assertThat(arrivals.values()).hasSize(connections * requestsEach).allMatch(at -> at <= frozenAt);
    }

    @Test
    void aRequestThatWasCancelledWhileItWaitedIsNotEvenDecoded() throws Exception {
        Runnable thaw = gateway.freeze();
        try (Http2Wire wire = new Http2Wire(gateway.socket(), true)) {
            for (int i = 0; i < 100; i++) {
                wire.send(Call.checkout("gone" + i));
                wire.cancelLast();
            }
            wire.send(Call.checkout("lone"));
            Thread.sleep(FREEZE_MILLIS);
            thaw.run();

            assertThat(wire.read().status()).isEqualTo(201);
            assertThat(arrivals).containsOnlyKeys("lone");
        }
    }

    @Test
    void ofThoseWhoConnectedDuringAPauseTheNewestAreServedFirstAndAFreshCallerDoesNotWaitForTheRest() throws Exception {
        List<String> served = new CopyOnWriteArrayList<>();
        List<Wire> crowd = new ArrayList<>();
        CompletableFuture<Wire> fresh = new CompletableFuture<>();
        try (TestGateway busy = new TestGateway((attempt, done) -> {
            String key = attempt.request().getKey();
            if (!key.equals("warm") && served.add(key) && served.size() == 1) {
                sendUnchecked(fresh.join(), Call.checkout("fresh"));
            }
            done.accept(TestGateway.receipt(attempt));
        })) {
            fresh.complete(warm(Protocol.HTTP_1, busy.socket()));
            Runnable thaw = busy.freeze();
            for (int i = 0; i < 200; i++) {
                crowd.add(Protocol.HTTP_1.over(busy.socket()));
                crowd.getLast().send(Call.checkout("k" + i));
            }
            Thread.sleep(FREEZE_MILLIS);
            thaw.run();
            crowd.add(fresh.join());
            for (Wire wire : crowd) {
                try (wire) {
                    wire.read();
                }
            }
        }

        assertThat(served.subList(0, 50)).contains("k199", "fresh");
        assertThat(served.subList(150, 201)).contains("k0");
    }

    private static void sendUnchecked(Wire wire, Call call) {
        try {
            wire.send(call);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void letTurnsPass(TestGateway gateway) {
        letTurnsPass(gateway.loop());
    }

    private static void letTurnsPass(Loop loop) {
        long from = System.nanoTime();
        while (CompletableFuture.supplyAsync(loop::previousPoll, loop).join() < from) {
            Thread.onSpinWait();
        }
    }
}
